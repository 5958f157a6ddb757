package io.tidewater.maintained;

import com.google.common.hash.Hashing;
import io.tidewater.dialect.plan.Evaluator;
import io.tidewater.dialect.shape.Shape;
import io.tidewater.dialect.shape.ShapeText;
import io.tidewater.follow.Database;
import io.tidewater.scan.run.TableRows;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.SchemaCodec;
import io.tidewater.table.schema.TableSchema;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * All that the states of a shape are computed from, besides the rows.
 *
 *
 * @param shape with nothing left to pin
 * @param read for each of its tables, the mirrored one
 * @param statement stays findable for as long as this is kept, also when no session has its plan
 */
record Recurring(Statement statement, Database database, Shape shape, List<TableSchema> read) {
    static final String INDEXED = "an index serves it";

    private static final double MOSTLY = 0.9;

    /** Of checkpoints, for builds that have no version. */
    private static final String FORM = "2";

    String sql() {
        return statement.sql;
    }

    boolean holdsAt(Snapshot snapshot) {
        return statement.definitions.holdAt(snapshot);
    }

    Keeper keeper(Allowance allowance) {
        List<TableReader> readers = readers();
        return switch (shape.content()) {
            case Shape.Totals totals -> new TotalsKeeper(shape, totals, readers, allowance);
            case Shape.Best best -> new BestKeeper(shape, best.order(), readers.getFirst(), allowance);
        };
    }

    /** About how many rows a build would read. */
    long rowsToBuild(Snapshot at, long floor, Policy.Builds builds) {
        List<TableReader> readers = readers();
        TableReader first = readers.getFirst();
        double rows = (double) rows(at, first, floor);
        if (shape.content() instanceof Shape.Best) {
            return shape.keys().isEmpty() ? 0 : Math.min((long) rows, builds.firstRowsRead());
        }
        for (TableReader partner : readers.subList(1, readers.size())) {
            rows *= partner.hasWindow() ? rows(at, partner, floor) / (rows(at, partner, Long.MIN_VALUE) + 1.0) : 1;
        }
        return (long) (rows * readers.size());
    }

    private static long rows(Snapshot at, TableReader table, long floor) {
        return at.plan(table.request(table.filter(floor))).rows();
    }

    /** Only totals over all history are worth storing. A window's rows are many, and soon out of date. */
    boolean canBeStored() {
        return shape.content() instanceof Shape.Totals && shape.window().isEmpty();
    }

    /**
     * Equal in any process only if the same states follow from the same log. DDL on other tables does not change it, and
     * the database's attributes only through what the query then means.
     */
    String digest() {
        var out = new ByteOutput();
        out.writeList(
                List.of(
                        String.valueOf(Recurring.class.getPackage().getImplementationVersion()),
                        FORM,
                        database.name(),
                        statement.meaning,
                        ShapeText.of(shape, (Shape.Totals) shape.content())),
                out::writeString);
        out.writeList(read, table -> SchemaCodec.write(out, table));
        return Hashing.sha256().hashBytes(out.array(), 0, out.size()).toString();
    }

    /** Whether an index on one of its keys exists, or is being built. */
    boolean hasIndex(Snapshot at) {
        return coverage(at).findAny().isPresent();
    }

    boolean awaitsIndex(Snapshot at) {
        return coverage(at).anyMatch(share -> share < MOSTLY);
    }

    /** For each such index, the share of the rows that it covers. */
    private DoubleStream coverage(Snapshot at) {
        return readers().stream().flatMapToDouble(reader -> {
            List<Integer> columns = shape.keys().stream()
                    .flatMap(key -> key.value().slots().stream())
                    .filter(reader.table.used()::contains)
                    .map(reader::columnId)
                    .toList();
            return at.target(reader.schema.id()).stream()
                    .flatMapToDouble(table -> table.indexes().values().stream()
                            .filter(index -> columns.contains(index.definition().columnId()))
                            .mapToDouble(index -> index.isBeingMerged()
                                    ? 0
                                    : (index.liveRows(table) + 1.0) / (table.liveRows() + 1)));
        });
    }

    /** Its tables' rows, as a build or the upkeep reads them. */
    List<TableRows> rows(Snapshot at, Allowance allowance) {
        return readers().stream()
                .map(table -> allowance.open(at.plan(table.request(table.filter(Long.MIN_VALUE)))))
                .toList();
    }

    boolean takesTooManyRows() {
        return shape.content() instanceof Shape.Best
                && shape.lastSteps().rowsNeeded(Evaluator.OF_CONSTANTS) > BestKeeper.MAX_LIMIT;
    }

    private List<TableReader> readers() {

        return IntStream.range(0, read.size())
                .mapToObj(i -> new TableReader(shape, shape.tables().get(i), read.get(i)))
                .toList();
    }
}
