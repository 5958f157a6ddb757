package io.tidewater.simulation.check;

import com.google.common.collect.Lists;
import io.tidewater.follow.Database;
import io.tidewater.follow.Mirror;
import io.tidewater.follow.Read;
import io.tidewater.follow.ReadOptions;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.simulation.model.Row;
import io.tidewater.simulation.model.Source;
import io.tidewater.simulation.model.Table;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.pcollections.HashTreePMap;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;

/** Reads through query nodes, and checks each answer against the model and against all reads that came before. */
public final class Analysts {
    private final Source source;
    private final RandomGenerator random;
    private final Map<Database, Long> newestSeen = new EnumMap<>(Database.class);
    private long answers;
    private long indexedScans;
    private long childrenFound;
    private long historiesChecked;

    public Analysts(Source source, RandomGenerator random) {
        this.source = source;
        this.random = random;
    }

    /** How many reads were answered and checked. */
    public long answers() {
        return answers;
    }

    /** How many rows of child tables with runs were found under their tenants. */
    public long childrenFound() {
        return childrenFound;
    }

    public long indexedScans() {
        return indexedScans;
    }

    /**
     * Reads every table in some way. Empty if the read fails clearly, which it may under faults.
     *
     * @param meanwhile runs between fixing the position and scanning
     */
    public OptionalLong read(Mirror mirror, Database database, Runnable meanwhile) {
        long seenBefore = newestSeen.getOrDefault(database, 0L);
        try {
            Read read = begin(mirror, database);
            meanwhile.run();
            Snapshot snapshot = read.snapshot();
            // Until the read is confirmed, its snapshot may come from a stale writer's entries.
            List<Runnable> checks = new ArrayList<>();
            try {
                snapshot.tables().forEach(table -> checks.add(query(snapshot, table, database)));
                snapshot.tables()
                        .forEach(table -> snapshot.target(table.id()).stream()
                                .flatMap(target -> target.indexes().values().stream())
                                .filter(index -> index.definition().isChild()
                                        && !index.runs().isEmpty())
                                .findFirst()
                                .flatMap(index -> TenantJoin.draw(
                                        random,
                                        source.at(snapshot.position().value()).orElse(TreePMap.empty()),
                                        table.id(),
                                        index.definition()))
                                .ifPresent(join -> checks.add(query(snapshot, join))));
            } catch (RuntimeException e) {
                checks.add(() -> {
                    throw e;
                });
            }
            if (!read.confirm()) {
                return OptionalLong.empty();
            }
            long position = snapshot.position().value();
            requireOrder(database, seenBefore, position);
            Promise.PREFIX.require(
                    source.at(position).isPresent(), "%s shows position %d, which no commit has", database, position);
            Promise.requireSameRows(
                    snapshot.tables(),
                    source.at(position).orElseThrow().values().stream()
                            .map(Table::schema)
                            .toList(),
                    "the catalog at " + position);
            checks.forEach(Runnable::run);
            answers++;
            return OptionalLong.of(position);
        } catch (ReadException e) {
            if (e.reason() == ReadException.Reason.DAMAGED) {
                throw e;
            }
            return OptionalLong.empty();
        }
    }

    /** Checks the tables' histories, which all of them must keep. False if a read fails clearly. */
    public boolean readHistory(Mirror mirror, Database database) {
        try {
            if (mirror.latest(database).orElse(null) instanceof MirrorSnapshot present) {
                new Historians(source, random).check(present);
                historiesChecked++;
                return true;
            }
        } catch (ReadException e) {
            if (e.reason() == ReadException.Reason.DAMAGED) {
                throw e;
            }
        }
        return false;
    }

    public long historiesChecked() {
        return historiesChecked;
    }

    /** The position of a read that scans nothing. */
    public OptionalLong position(Mirror mirror, Database database) {
        long seenBefore = newestSeen.getOrDefault(database, 0L);
        try {
            Read read = begin(mirror, database);
            while (!read.confirm()) {
                read = read.successor().orElseGet(() -> mirror.begin(database, ReadOptions.DEFAULT));
            }
            long position = read.snapshot().position().value();
            requireOrder(database, seenBefore, position);
            return OptionalLong.of(position);
        } catch (ReadException _) {
            return OptionalLong.empty();
        }
    }

    private Read begin(Mirror mirror, Database database) {
        return random.nextBoolean()
                ? mirror.begin(database, ReadOptions.DEFAULT)
                : mirror.beginEarly(database, ReadOptions.DEFAULT);
    }

    private void requireOrder(Database database, long seenBefore, long position) {
        Promise.FRESH.require(position >= seenBefore, "%s moves back from %d to %d", database, seenBefore, position);
        newestSeen.merge(database, position, Math::max);
        newestSeen.merge(Database.LIVE, position, Math::max);
    }

    /** Scans now, and returns the check of what it found. */
    private Runnable query(Snapshot snapshot, TableSchema table, Database database) {
        Table model = source.at(snapshot.position().value())
                .map(tables -> tables.get(table.id()))
                .orElse(new Table(table, HashTreePMap.empty(), TreePVector.empty()));
        boolean feed = random.nextInt(4) == 0;
        List<Column> columns = feed ? ChangeColumns.of(table) : table.columns();
        List<List<Optional<Value>>> all = feed
                ? model.feedFrom(snapshot.summary(table.id()).feedAfter().value() + 1, source::commitTime)
                : model.values();
        Condition condition = Condition.draw(random, columns, all);
        ScanRequest request = new ScanRequest(
                table.id(), feed, Lists.transform(columns, Column::id), condition.filter(), null, List.of());
        Scan scan = snapshot.scan(List.of(request), Cancellation.NONE).getFirst();
        String route = scan.counts().index().orElse("");
        indexedScans += route.contains("index on") ? 1 : 0;
        List<List<Optional<Value>>> rows = rowsOf(scan);
        return () -> Promise.requireSameRows(
                rows,
                all.stream().filter(condition.test()).toList(),
                "%s%s in %s at position %d where %s"
                        .formatted(
                                table.name(),
                                feed ? "$changes" : "",
                                database,
                                snapshot.position().value(),
                                condition.filter()));
    }

    private Runnable query(Snapshot snapshot, TenantJoin join) {
        List<List<Optional<Value>>> rows =
                rowsOf(snapshot.scan(join.requests(), Cancellation.NONE).getLast());
        return () -> {
            join.check(rows, snapshot.position().value());
            childrenFound += join.children().size();
        };
    }

    public static List<List<Optional<Value>>> rowsOf(Scan scan) {
        Scan.Cursor cursor = scan.open().cursor();
        List<List<Optional<Value>>> rows = new ArrayList<>();
        for (Batch batch; (batch = cursor.next()) != null; ) {
            rows.addAll(
                    Row.allOf(batch.columns(), IntStream.range(0, batch.size()).toArray()));
        }
        return rows;
    }

    /** A filter on any column, which must neither lose a row nor bring back a replaced one. */
    record Condition(Filter filter, Predicate<List<Optional<Value>>> test) {
        static Condition draw(RandomGenerator random, List<Column> columns, List<List<Optional<Value>>> rows) {
            if (rows.isEmpty() || random.nextBoolean()) {
                return new Condition(Filter.TRUE, _ -> true);
            }
            int index = random.nextInt(columns.size());
            Column column = columns.get(index);
            Optional<Value> drawn = rows.get(random.nextInt(rows.size())).get(index);
            if (drawn.isEmpty()) {
                return new Condition(
                        new Filter.IsNull(column.id()), row -> row.get(index).isEmpty());
            }
            Value value = drawn.get();
            int sign = random.nextInt(-1, 2);
            Filter filter = sign == 0
                    ? Filter.equal(column.id(), value)
                    : sign < 0 ? Filter.below(column.id(), value, false) : Filter.above(column.id(), value, false);
            return new Condition(
                    filter,
                    row -> row.get(index)
                            .filter(found ->
                                    Integer.signum(ValueOrder.of(column.type()).compare(found, value)) == sign)
                            .isPresent());
        }
    }
}
