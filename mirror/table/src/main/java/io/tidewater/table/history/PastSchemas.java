package io.tidewater.table.history;

import static io.tidewater.table.history.HistoryColumns.joined;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.FormerLabels;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.Predecessor;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.SchemaCodec;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Descent;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a table has been: the copies that it has replaced, and the names and columns that it has had.
 *
 * @param present as of the history's last commit
 * @param copies oldest first
 * @param shapes oldest first. The first holds for all earlier positions too.
 */
public record PastSchemas(TableSchema present, List<Copy> copies, List<Shape> shapes) {
    /** @param readAs how the next copy reads its files */
    public record Copy(TableSchema last, Predecessor readAs) {}

    public record Shape(Milestone since, TableSchema table) {}

    /** A column that has gone keeps its place under an id that no type change reaches. */
    private static final int GONE_IDS = 16_000 * Column.ID_STEP;

    /** Beyond PostgreSQL's most columns. */
    private static final int SPARE_PLACES = 2_000;

    static PastSchemas of(TableSchema table) {
        return new PastSchemas(table, List.of(), List.of(new Shape(Milestone.START, table)));
    }

    boolean hasCopy(int copyId) {
        return copyId == present.id() || !copiesFrom(copyId).isEmpty();
    }

    /** The last schema of one of its copies. */
    public TableSchema schemaOf(int copyId) {
        return copyId == present.id() ? present : copiesFrom(copyId).getFirst().last;
    }

    /** How the present columns are read from that copy's files. */
    public Descent descentOf(int copyId) {
        return copyId == present.id() ? Descent.NONE : new Descent(Lists.transform(copiesFrom(copyId), Copy::readAs));
    }

    private List<Copy> copiesFrom(int copyId) {
        return copies.stream().dropWhile(copy -> copy.last.id() != copyId).toList();
    }

    /** The columns of a copy's file that the table still has, and that copy's key, in the types that they are stored in. */
    public List<Column> keptColumns(int copyId, DataFile file) {
        TableSchema copy = schemaOf(copyId);
        Descent descent = descentOf(copyId);
        Set<Integer> kept = present.columns().stream()
                .flatMap(column -> idsOf(descent.resolve(column)))
                .collect(Collectors.toSet());
        return copy.columns().stream()
                .filter(column ->
                        kept.contains(column.id()) || copy.keyColumnIds().contains(column.id()))
                .map(file::asStored)
                .toList();
    }

    /** Its own id, and those that it had under earlier types. */
    private static Stream<Integer> idsOf(Column column) {
        return Stream.concat(
                Stream.of(column.id()), FormerColumn.of(column).stream().flatMap(former -> idsOf(former.column())));
    }

    /**
     * The table with the names and columns that it had at a position. All else is the present's, types and rules of access
     * included. A column that has gone since is there under an id that {@link #present} lacks.
     */
    public TableSchema at(long position) {
        TableSchema then = shapes.reversed().stream()
                .filter(shape -> shape.since.position() <= position)
                .findFirst()
                .orElse(shapes.getFirst())
                .table;
        Descent descent = descentOf(then.id());
        Map<Integer, Column> heirs = new HashMap<>();
        present.columns().forEach(column -> idsOf(descent.resolve(column)).forEach(id -> heirs.put(id, column)));
        // Their expressions use the present names.
        boolean keepsNames = !GeneratedColumn.of(present.attributes()).isEmpty();
        Map<Integer, Column> shown = new LinkedHashMap<>();
        for (Column column : then.columns()) {
            Column heir = heirs.get(column.id());
            shown.put(
                    column.id(),
                    heir == null ? gone(column) : keepsNames ? heir : relabelled(heir, heir.id(), column.name()));
        }
        return new TableSchema(
                present.id(),
                present.version(),
                then.namespace(),
                then.name(),
                List.copyOf(shown.values()),
                Lists.transform(
                        then.keyColumnIds(), id -> requireNonNull(shown.get(id)).id()),
                present.attributes());
    }

    /** The last position at which a present column's values came to be spelled otherwise. Versions that had ended by then were not. */
    public OptionalLong respelledAt(Column column) {
        for (int later = shapes.size() - 1; later > 0; later--) {
            Set<Object> known = respellings(column, shapes.get(later - 1));
            if (!known.containsAll(respellings(column, shapes.get(later)))) {
                return OptionalLong.of(shapes.get(later).since.position());
            }
        }
        return OptionalLong.empty();
    }

    private Set<Object> respellings(Column column, Shape shape) {
        return idsOf(descentOf(shape.table.id()).resolve(column))
                .flatMap(id -> shape.table.column(id).stream())
                .flatMap(then -> respellings(then).stream())
                .collect(Collectors.toSet());
    }

    /** A label that is renamed within a composite or a range shows only as a refill of a column of one of the source's own types. */
    private static Set<Object> respellings(Column column) {
        boolean isOwnType = column.type().kind() == ColumnType.Kind.OTHER
                && column.type().sourceName().contains(".");
        return Stream.<Object>concat(
                        FormerLabels.of(column).entrySet().stream(),
                        Refill.since(column).filter(_ -> isOwnType).stream())
                .collect(Collectors.toSet());
    }

    /** Privileges go by a column's place, which after a reload may be another column's. */
    private Column gone(Column column) {
        int place = Column.place(column.id());
        boolean isTaken = present.columns().stream().anyMatch(other -> Column.place(other.id()) == place);
        return column.equals(TableSchema.ROW_ID)
                ? column
                : relabelled(column, GONE_IDS + place + (isTaken ? SPARE_PLACES : 0), column.name());
    }

    private static Column relabelled(Column column, int id, String name) {
        return new Column(id, name, column.type(), column.nullable(), column.initialDefault(), column.attributes());
    }

    PastSchemas defined(TableSchema table, Milestone commit) {
        TableSchema last = shapes.getLast().table;
        return new PastSchemas(
                table,
                copies,
                outline(last).equals(outline(table)) ? shapes : joined(shapes, List.of(new Shape(commit, table))));
    }

    private static List<Object> outline(TableSchema table) {
        return List.of(
                table.id(),
                table.namespace(),
                table.name(),
                table.columns().stream()
                        .map(column -> List.of(column.id(), column.name(), respellings(column)))
                        .toList());
    }

    PastSchemas succeeded(TableSchema heir, Predecessor readAs, Milestone commit) {
        return new PastSchemas(present, joined(copies, List.of(new Copy(present, readAs))), shapes)
                .defined(heir, commit);
    }

    /** Without what only earlier positions need. */
    PastSchemas from(long position, Set<Integer> copiesWithRows) {
        int first = 0;
        while (first + 1 < shapes.size() && shapes.get(first + 1).since.position() <= position) {
            first++;
        }
        int firstCopy = shapes.get(first).table.id();
        return new PastSchemas(
                present,
                copies.stream()
                        .dropWhile(copy -> copy.last.id() != firstCopy && !copiesWithRows.contains(copy.last.id()))
                        .toList(),
                List.copyOf(shapes.subList(first, shapes.size())));
    }

    void writeTo(ByteOutput out) {
        SchemaCodec.write(out, present);
        out.writeList(copies, copy -> {
            SchemaCodec.write(out, copy.last);
            copy.readAs.writeTo(out);
        });
        out.writeList(shapes, shape -> {
            shape.since.writeTo(out);
            SchemaCodec.write(out, shape.table);
        });
    }

    static PastSchemas readFrom(ByteInput in) {
        return new PastSchemas(
                SchemaCodec.read(in),
                in.readList(() -> new Copy(SchemaCodec.read(in), Predecessor.readFrom(in))),
                in.readList(() -> new Shape(Milestone.readFrom(in), SchemaCodec.read(in))));
    }
}
