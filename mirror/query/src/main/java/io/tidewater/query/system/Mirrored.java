package io.tidewater.query.system;

import static io.tidewater.table.history.HistoryColumns.joined;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.collation.CollationAttributes;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.access.Rights;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ExcludedColumn;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.GeneratedDoubts;
import io.tidewater.table.schema.Generation;
import io.tidewater.table.schema.NamingColumn;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.shard.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A mirrored table, its change feed, or its history. */
public record Mirrored(TableSchema schema, ScanRequest.Kind kind) {
    static final String HISTORY_SUFFIX = "$history";
    static final String FEED_SUFFIX = "$changes";

    public Mirrored(TableSchema schema, boolean feed) {
        this(schema, feed ? ScanRequest.Kind.FEED : ScanRequest.Kind.ROWS);
    }

    public boolean feed() {
        return kind == ScanRequest.Kind.FEED;
    }

    /** Whether it is the table itself. */
    public boolean isTable() {
        return kind == ScanRequest.Kind.ROWS;
    }

    public String name() {
        return switch (kind) {
            case ROWS -> schema.name();
            case FEED -> schema.name() + FEED_SUFFIX;
            case HISTORY -> schema.name() + HISTORY_SUFFIX;
        };
    }

    /** What a query of it takes. */
    Rights.Use use() {
        return switch (kind) {
            case ROWS -> Rights.Use.QUERY;
            case FEED -> Rights.Use.FEED;
            case HISTORY -> Rights.Use.HISTORY;
        };
    }

    List<Column> columns() {
        List<Column> own = schema.isSharded()
                ? joined(schema.sourceColumns(), List.of(TableSchema.SHARD))
                : schema.sourceColumns();
        return switch (kind) {
            case ROWS -> own;
            case FEED ->
                ChangeColumns.of(schema).stream()
                        .filter(column -> !column.isUnshared())
                        .toList();
            case HISTORY -> joined(own, HistoryColumns.ALL);
        };
    }

    /** Gives the error for rights that do not cover it. */
    Function<Rights, Optional<PgException>> rule() {
        Rights.Target target = Rights.Target.of(schema);
        return rights -> rights.denial(target, use()).map(denial -> Denials.of(denial, "table " + name()));
    }

    boolean isPartitioned() {
        return isTable() && schema.attributes().get("partitioned").isPresent();
    }

    /** A feed has no generated ones, since a delete lacks the values to compute them from. */
    List<Relation.Computed> computedColumns() {
        return Stream.concat(
                        unloggedGenerations().stream(),
                        NamingColumn.of(schema).stream()
                                .map(column -> new Relation.Computed(
                                        column.id(),
                                        column.name(),
                                        SqlType.parse(column.type()),
                                        null,
                                        List.of(),
                                        false,
                                        Relation.Computed.Standing.NAMING)))
                .toList();
    }

    List<Relation.Computed> unloggedGenerations() {
        return feed()
                ? List.of()
                : GeneratedColumn.of(schema.attributes()).stream()
                        .map(column -> new Relation.Computed(
                                column.id(),
                                column.name(),
                                SqlType.parse(column.type()),
                                column.expression().orElse(null),
                                column.calls(),
                                column.stored().isPresent(),
                                standing(column)))
                        .toList();
    }

    Set<String> generatedColumns() {
        Set<Integer> numbers = feed()
                ? Set.of()
                : Generation.of(schema).stream().map(Generation::id).collect(Collectors.toSet());
        return Stream.concat(
                        computedColumns().stream()
                                .filter(column -> column.standing() != Relation.Computed.Standing.NAMING
                                        || numbers.contains(column.id()))
                                .map(Relation.Computed::name),
                        columns().stream()
                                .filter(column -> numbers.contains(column.number()))
                                .map(Column::name))
                .collect(Collectors.toSet());
    }

    private Relation.Computed.Standing standing(GeneratedColumn column) {
        GeneratedDoubts doubts = GeneratedDoubts.of(schema);
        if (doubts.differing().contains(column.id())) {
            return Relation.Computed.Standing.DIFFERING;
        }
        return doubts.unchecked().contains(column.id())
                ? Relation.Computed.Standing.UNCHECKED
                : Relation.Computed.Standing.SOUND;
    }

    List<Relation.Excluded> excludedColumns() {
        if (schema.isSharded()) {
            List<Relation.Excluded> unshared = new ArrayList<>();
            Shards.unshared(schema)
                    .forEach((name, reason) -> unshared.add(
                            new Relation.Excluded(Column.ID_STEP + unshared.size(), name, Optional.of(reason))));
            return unshared;
        }
        return feed()
                ? List.of()
                : ExcludedColumn.of(schema).stream()
                        .map(column -> new Relation.Excluded(column.id(), column.name()))
                        .toList();
    }

    private static Relation.Attribute attribute(Column column) {
        SqlType type = SqlType.of(column.type());
        // It once had a value that its type cannot hold here.
        boolean heldAsText = column.type().kind() == ColumnType.Kind.OTHER && !type.travelsAsText();
        return new Relation.Attribute(
                column.id(),
                column.name(),
                heldAsText ? SqlType.TEXT : type,
                CollationAttributes.of(column).orElse(type.defaultCollation()),
                column.attributes().get("domain").isPresent(),
                type,
                column.number());
    }

    /** The columns that {@code *} stands for. */
    List<ResultColumn> rowType() {
        SortedMap<Integer, ResultColumn> all = new TreeMap<>();
        BiFunction<String, SqlType, ResultColumn> of =
                (name, type) -> new ResultColumn(name, type.plain(), type.modifier());
        relation().columns().stream()
                .filter(column -> column.id() != TableSchema.SHARD.id())
                .forEach(column -> all.put(
                        column.number(),
                        of.apply(column.name(), column.declared()).collated(column.collation())));
        computedColumns().forEach(column -> all.put(column.id(), of.apply(column.name(), column.type())));
        return List.copyOf(all.values());
    }

    Relation.Table relation() {
        return new Relation.Table(
                schema.namespace(),
                name(),
                columns().stream().map(Mirrored::attribute).toList(),
                !isTable() || schema.hasRowId() || schema.keyColumns().stream().anyMatch(Column::isUnshared)
                        ? List.of()
                        : schema.keyColumnIds());
    }
}
