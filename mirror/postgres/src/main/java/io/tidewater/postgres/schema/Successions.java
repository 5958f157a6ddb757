package io.tidewater.postgres.schema;

import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.table.access.Grants;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Conversion;
import io.tidewater.table.schema.DroppedFields;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.FormerLabels;
import io.tidewater.table.schema.PgTypes;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.TableSchema;
import java.time.ZoneId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Pairs each new copy with the table whose feed it goes on with, and their columns with each other. */
final class Successions {
    /** What shows a column of the new copy to be one of the earlier table. */
    enum Match {
        NUMBER,
        /** A dump numbers them anew. */
        NAME,
        /** After a failover a name may have moved, and after a restore a number may have been given again. */
        NUMBER_AND_NAME
    }

    /**
     * @param zones by a column's name, the time zone that its change of type went by
     */
    record Earlier(MirroredTable table, Match match, Function<String, Optional<ZoneId>> zones) {
        Earlier(MirroredTable table, Match match) {
            this(table, match, _ -> Optional.empty());
        }

        /** The new copy, which knows the labels that old entries show. */
        MirroredTable keepingLabels(MirroredTable now) {
            return now.withColumns(now.source().columns().stream()
                    .map(source -> {
                        Column column = now.columnOf(source);
                        return find(column)
                                .filter(_ -> table.source()
                                        .column(source.number())
                                        .filter(old -> old.type() == source.type())
                                        .isPresent())
                                .map(old -> new Column(
                                        column.id(),
                                        column.name(),
                                        column.type(),
                                        column.nullable(),
                                        column.initialDefault(),
                                        FormerLabels.listedIn(
                                                column.attributes(),
                                                old,
                                                EnumLabels.renames(source, table.source(), now.source()))))
                                .orElse(column);
                    })
                    .toList());
        }

        Predecessor of(MirroredTable now) {
            Map<Integer, Column> columns = new TreeMap<>();
            for (SourceColumn source : now.source().columns()) {
                Column column = now.columnOf(source);
                find(column)
                        .map(old -> DroppedFields.isMarked(column) && !DroppedFields.isMarked(old)
                                ? DroppedFields.marked(old, DroppedFields.ALWAYS)
                                : old)
                        .map(old -> (old.type().equals(column.type())
                                                || SchemaPlanner.widens(old.type(), column.type()))
                                        && !table.source().losesFieldOf(Column.place(old.id()), now.source())
                                ? old
                                : converted(table, old, now.source(), source, column, zones.apply(source.name()))
                                        .succeededAs(Predecessor.unstoredId(column)))
                        .or(() -> Optional.of(Predecessor.unknown(column))
                                .filter(_ -> source.number() <= table.source().lastColumnNumber()))
                        .ifPresent(old -> columns.put(column.id(), old));
            }
            if (table.schema().hasRowId() && now.schema().hasRowId()) {
                columns.put(TableSchema.ROW_ID.id(), TableSchema.ROW_ID);
            }
            return new Predecessor(columns, table.schema().keyColumnIds());
        }

        private Optional<Column> find(Column column) {
            return table.schema().sourceColumns().stream()
                    .filter(old -> match == Match.NAME || Column.place(old.id()) == column.id())
                    .filter(old -> match == Match.NUMBER || old.name().equals(column.name()))
                    .findFirst();
        }
    }

    /** During a new copy of everything, the tables that have no successor yet. */
    private final Map<Integer, Earlier> byFirstId = new HashMap<>();

    private final Map<String, Earlier> byName = new HashMap<>();

    /** The ids of the tables whose feeds end with them. */
    private final Set<Integer> forbidden = new HashSet<>();

    /** The values of {@code old}, a column of {@code table}, as those of its successor. */
    static FormerColumn converted(
            MirroredTable table,
            Column old,
            SourceTable now,
            SourceColumn source,
            Column successor,
            Optional<ZoneId> zone) {
        if (table.source().losesFieldOf(Column.place(old.id()), now)) {
            // The text of such a value still has the field, in the place of the next.
            return new FormerColumn(old, Conversion.NONE, successor);
        }
        DataType from = old.type().kind() == ColumnType.Kind.OTHER
                ? table.source()
                        .column(Column.place(old.id()))
                        .map(Successions::withCodec)
                        .orElse(DataType.of(PgType.TEXT))
                : PgTypes.of(old.type());
        boolean hasNoFields = old.type().kind() == ColumnType.Kind.OTHER
                && table.source()
                        .column(Column.place(old.id()))
                        .filter(it -> !it.holdsComposite())
                        .isPresent();
        return new FormerColumn(
                hasNoFields ? DroppedFields.marked(old, DroppedFields.NEVER) : old,
                new Conversion(from, withCodec(source), zone),
                successor);
    }

    private static DataType withCodec(SourceColumn column) {
        return column.dataType().base() == PgType.UNKNOWN ? DataType.of(PgType.TEXT) : column.dataType();
    }

    void await(Collection<MirroredTable> dropped, boolean sameHistory, boolean sameDatabase) {
        for (MirroredTable table : dropped) {
            byFirstId.put(
                    Grants.firstId(table.schema()),
                    new Earlier(table, sameHistory ? Match.NUMBER : Match.NUMBER_AND_NAME));
            // In the same database a namesake is another table. And it may be open to more readers.
            if (!sameDatabase && Grants.restriction(table.schema()).isEmpty()) {
                byName.put(table.source().toString(), new Earlier(table, Match.NAME));
            }
        }
    }

    /** The same table, or else the one that had its name, as before a dump was restored. */
    Optional<Earlier> claim(SourceTable source, Optional<Integer> firstId) {
        Optional<Earlier> found =
                firstId.map(byFirstId::get).or(() -> Optional.ofNullable(byName.get(source.toString())));
        found.map(Earlier::table).ifPresent(table -> {
            byFirstId.remove(Grants.firstId(table.schema()));
            byName.remove(table.source().toString());
        });
        return found;
    }

    void forbid(MirroredTable table) {
        forbidden.add(table.id());
    }

    boolean mayPassOn(Earlier earlier) {
        return !forbidden.contains(earlier.table().id());
    }

    /** A feed passes on only within the commit that drops its table. */
    void forget() {
        byFirstId.clear();
        byName.clear();
    }
}
