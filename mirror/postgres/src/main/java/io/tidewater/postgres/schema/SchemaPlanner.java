package io.tidewater.postgres.schema;

import com.google.common.collect.Sets;
import io.tidewater.pgsql.codec.ZoneDatabase;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.postgres.rows.RowIndex;
import io.tidewater.postgres.rows.UnfitValueException;
import io.tidewater.postgres.rows.ValueDecoder;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.FormerLabels;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans a schema change from a table's definitions before and after it. It reads and changes nothing else. */
final class SchemaPlanner {
    private static final int ALL_DIGITS_OF_A_SECOND = 6;
    private static final Set<ColumnType.Kind> STRINGS = EnumSet.of(ColumnType.Kind.TEXT, ColumnType.Kind.VARCHAR);
    private static final List<ColumnType.Kind> INTEGERS =
            List.of(ColumnType.Kind.SMALLINT, ColumnType.Kind.INTEGER, ColumnType.Kind.BIGINT);

    /**
     * What the two definitions do not say.
     *
     * @param closed whether the mirror's rows are behind the stream, as under a copy
     * @param indexed whether they are indexed by their content
     * @param moved the new leaves whose rows come from another table of the mirror
     * @param recomputed the names of the columns that a rewrite has computed
     */
    record Circumstances(boolean closed, boolean indexed, Set<Long> moved, Set<String> recomputed) {
        static final Circumstances PLAIN = new Circumstances(false, false, Set.of(), Set.of());
    }

    /** As it was, except for the columns that no longer need to be text. */
    private final MirroredTable table;

    private SchemaPlanner(MirroredTable known, SourceTable now) {
        table = new MirroredTable(
                known.source(),
                known.schema(),
                known.startedEmpty(),
                textColumns(known, now),
                known.labels(),
                known.lacking());
    }

    /** @param notice has the new definition */
    static SchemaPlan plan(
            MirroredTable known, Notice.Described notice, Circumstances circumstances, ZoneDatabase zones) {
        SourceTable before = known.source();
        SourceTable now = notice.table().orElseThrow();
        MirroredTable kept = known;
        if (!now.equals(before)) {
            Set<Long> accountedFor = Sets.union(notice.emptyLeaves(), circumstances.moved());
            Set<Long> filled = Set.copyOf(
                    Sets.difference(Set.copyOf(now.leaves()), Sets.union(Set.copyOf(before.leaves()), accountedFor)));
            Optional<String> otherRows =
                    whyOtherRows(known, now, filled, !circumstances.closed() && notice.restampsMaterializedView());
            if (otherRows.isPresent()) {
                return new SchemaPlan.Replace(otherRows.get());
            }
            kept = new SchemaPlanner(known, now)
                    .altered(notice, zones, filled, accountedFor.containsAll(now.leaves()))
                    .orElse(null);
            if (kept == null) {
                return new SchemaPlan.Replace("a column has values that the mirror can neither work out nor refill");
            }
            boolean sameShape = shape(kept).equals(shape(known));
            if (!kept.lacking().isEmpty() && !(sameShape && kept.lastRewritten() == 0)) {
                return new SchemaPlan.Replace("its columns changed before an attached partition was copied");
            }
            if (circumstances.closed() && (!sameShape || kept.isPartial())) {
                return new SchemaPlan.Replace("DDL changed it before its rows had arrived");
            }
            if (circumstances.indexed() && kept.isPartial()) {
                return new SchemaPlan.Replace(RowIndex.WHY_COPIED);
            }
        }
        boolean isEmpty = !circumstances.closed() && notice.emptyLeaves().containsAll(now.leaves());
        return new SchemaPlan.Keep(
                kept,
                now.columns().stream()
                        .filter(it -> !isEmpty && circumstances.recomputed().contains(it.name()))
                        .collect(Collectors.toSet()),
                known.labels().affected(before, now),
                isEmpty ? Set.of() : StoredGenerations.doubtedAfter(before, now, circumstances.recomputed()));
    }

    /** Why the stored rows cannot be told to be the table's, if they cannot. */
    private static Optional<String> whyOtherRows(
            MirroredTable known, SourceTable now, Set<Long> filled, boolean explainsTies) {
        SourceTable before = known.source();
        if (!now.key().equals(before.key())) {
            return Optional.of("its primary key changed");
        } else if (!now.leaves().containsAll(before.leaves())) {
            return Optional.of("a description lacks one of its partitions");
        } else if (!explainsTies && !now.ties().continues(before.ties())) {
            return Optional.of(
                    now.isMaterializedView()
                            ? MirrorCatalog.MAY_BE_REFRESHED
                            : "the log may have lacked its changes for a while");
        } else if (!filled.isEmpty() && known.schema().hasRowId()) {
            return Optional.of("a partition with rows was attached, and it has no key");
        }
        return Optional.of("a type of its columns changed").filter(_ -> EnumLabels.isRespelledAnywhere(before, now));
    }

    /** Empty if some column cannot go on. */
    private Optional<MirroredTable> altered(
            Notice.Described notice, ZoneDatabase zones, Set<Long> filled, boolean isEmpty) {
        SourceTable now = notice.table().orElseThrow();
        List<Column> columns = now.columns().stream()
                .flatMap(column -> alteredColumn(
                        column, notice.defaults().get(column.name()), EnumLabels.renames(column, table.source(), now))
                        .filter(_ -> !table.source().losesFieldOf(column.number(), now))
                        .or(() -> retyped(now, column, notice.zoneOf(column.name(), zones), isEmpty))
                        .stream())
                .toList();
        if (columns.size() < now.columns().size()) {
            return Optional.empty();
        }
        List<Set<Long>> lacking = filled.isEmpty()
                ? table.lacking()
                : Stream.concat(table.lacking().stream(), Stream.of(filled)).toList();
        return Optional.of(
                table.with(now, columns, table.labels().after(table.source(), now), lacking, table.doubts()));
    }

    /** The numbers of the columns that are still held as text after DDL. */
    static Set<Integer> textColumns(MirroredTable known, SourceTable now) {
        return known.textColumns().stream()
                .filter(number -> known.source()
                        .column(number)
                        .flatMap(before -> now.column(number).filter(before::losesUnfitValuesAs))
                        .isEmpty())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** By the id of a column of text, the length that it is now limited to, if that is less than before. */
    static Map<Integer, Integer> newLengthLimits(MirroredTable known, SourceTable now) {
        return now.columns().stream()
                .filter(column -> known.source()
                        .column(column.number())
                        .map(SourceColumn::mirrorType)
                        .filter(old -> STRINGS.contains(old.kind()) && lengthOf(column.mirrorType()) < lengthOf(old))
                        .isPresent())
                .collect(Collectors.toMap(
                        column -> known.columnOf(column).id(), column -> lengthOf(column.mirrorType())));
    }

    /** Without attributes and the names of types, which hold the labels of enums. */
    private static TableSchema shape(MirroredTable table) {
        TableSchema schema = table.schema();
        return new TableSchema(
                schema.id(),
                0,
                schema.namespace(),
                schema.name(),
                schema.sourceColumns().stream()
                        .map(it -> new Column(
                                it.id(),
                                it.name(),
                                it.type().kind() == ColumnType.Kind.OTHER ? ColumnType.other("") : it.type(),
                                it.nullable(),
                                it.initialDefault()))
                        .toList(),
                schema.keyColumnIds());
    }

    private Optional<Column> alteredColumn(
            SourceColumn now, @Nullable String defaultText, Map<String, String> renames) {
        Column fresh = MirroredTable.column(now, table.textColumns());
        Optional<SourceColumn> before = table.source().column(now.number());
        if (before.isEmpty()) {
            // A column that existed unmirrored has values that the mirror never saw.
            return now.number() <= table.source().lastColumnNumber()
                    ? Optional.empty()
                    : added(now, fresh, defaultText);
        }
        Column old = table.columnOf(now);
        boolean sameType = before.get().type() == now.type() && before.get().typmod() == now.typmod();
        if (!sameType
                && !(old.type().equals(fresh.type())
                        ? keepsDigits(before.get(), now)
                        : widens(old.type(), fresh.type()))) {
            return Optional.empty();
        }
        // The same type may have a new name, or new labels.
        ColumnType type = fresh.type();
        var kept = new Column(
                old.id(),
                now.name(),
                type,
                fresh.nullable(),
                old.initialDefault().map(value -> Values.widen(value, type)),
                FormerColumn.keptIn(FormerLabels.listedIn(fresh.attributes(), old, renames), old));
        return Optional.of(
                Refill.since(old).map(since -> Refill.marked(kept, since)).orElse(kept));
    }

    /** Stored values cannot be read as they are under the new type, so the column goes on under another id. */
    private Optional<Column> retyped(SourceTable described, SourceColumn now, @Nullable ZoneId zone, boolean isEmpty) {
        return table.source()
                .column(now.number())
                .filter(_ -> table.canRefill(Set.of(now.number())))
                .map(before -> successor(before, described, now, zone))
                .map(column -> isEmpty && !table.isPartial()
                        ? Refill.cleared(column, !now.notNull())
                        : Refill.marked(column, table.schema().version() + 1));
    }

    private Column successor(SourceColumn before, SourceTable described, SourceColumn now, @Nullable ZoneId zone) {
        Column old = table.columnOf(before);
        Column fresh = MirroredTable.column(now, table.textColumns());
        return Successions.converted(table, old, described, now, fresh, Optional.ofNullable(zone))
                .succeededAs(old.id() + Column.ID_STEP);
    }

    private static Optional<Column> added(SourceColumn source, Column column, @Nullable String defaultText) {
        try {
            Optional<Value> value =
                    Optional.ofNullable(defaultText).map(new ValueDecoder(source, column.type())::valueOf);
            return Optional.of(new Column(
                    column.id(), column.name(), column.type(), column.nullable(), value, column.attributes()));
        } catch (UnfitValueException _) {
            return Optional.empty(); // The copy meets the value again, and then changes the column's type.
        }
    }

    private static int lengthOf(ColumnType type) {
        return type.kind() == ColumnType.Kind.VARCHAR && type.precision() > 0 ? type.precision() : Integer.MAX_VALUE;
    }

    /** For two types that are one to the mirror, such as timestamps of different precision. A cast may round. */
    private static boolean keepsDigits(SourceColumn from, SourceColumn to) {
        DataType before = from.dataType();
        return from.type() == to.type()
                && (to.typmod() < 0
                        || (from.isTimestamp()
                                && to.typmod() >= (from.typmod() < 0 ? ALL_DIGITS_OF_A_SECOND : from.typmod()))
                        || (from.typmod() >= 0
                                && to.typmod() > from.typmod()
                                && (before.base() != PgType.NUMERIC
                                        || before.scale() == to.dataType().scale())));
    }

    /** Whether a cast leaves each value as the mirror has it. For text that holds within {@link #newLengthLimits}. */
    static boolean widens(ColumnType from, ColumnType to) {
        return (STRINGS.contains(from.kind()) && STRINGS.contains(to.kind()))
                || (INTEGERS.contains(from.kind()) && INTEGERS.indexOf(to.kind()) > INTEGERS.indexOf(from.kind()))
                || (from.kind() == ColumnType.Kind.REAL && to.kind() == ColumnType.Kind.DOUBLE)
                || (from.kind() == ColumnType.Kind.NUMERIC
                        && to.kind() == from.kind()
                        && to.scale() == from.scale()
                        && to.precision() > from.precision());
    }
}
