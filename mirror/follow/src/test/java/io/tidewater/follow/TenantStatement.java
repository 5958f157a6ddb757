package io.tidewater.follow;

import static io.tidewater.follow.TenantTables.CODE;
import static io.tidewater.follow.TenantTables.ID;
import static io.tidewater.follow.TenantTables.NOTE;
import static io.tidewater.follow.TenantTables.OWNER;
import static io.tidewater.follow.TenantTables.TIME;
import static io.tidewater.follow.TenantTables.TIMES;
import static io.tidewater.follow.TenantTables.ancestorsOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.run.PageScan;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.share.ScanSizes;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.filter.TopN;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A random statement of a tenant's on the {@link TenantTables}, and what the model says that its scans may yield. */
record TenantStatement(Snapshot snapshot, List<ScanRequest> requests, List<Expected> expected) {
    /** A scan yields each of the required rows once, and may add any others that pass its filter. */
    record Expected(Set<List<Value>> required, Set<List<Value>> passing) {}

    /** Which orders it reads beside those of its own search. */
    enum Others {
        NONE,
        OF_NOBODY_OR_SEARCHED,
        FLAGGED
    }

    /** @param rows of each table at the snapshot's position */
    static TenantStatement draw(
            Random random,
            TenantTables tables,
            Snapshot snapshot,
            Map<Integer, List<Model.Event>> rows,
            Others others) {
        var statement = new TenantStatement(snapshot, new ArrayList<>(), new ArrayList<>());
        List<List<Model.Event>> joined = new ArrayList<>();
        Map<Integer, Integer> places = new HashMap<>();
        for (TableSchema table : snapshot.tables()) {
            Ancestor parent = ancestorsOf(table.id()).stream().findFirst().orElse(null);
            if (parent != null && (!places.containsKey(parent.tableId()) || random.nextInt(3) == 0)) {
                continue;
            }
            Filter own = Filter.and(
                    parent == null ? search(random, tables, table) : Filter.TRUE, condition(random, tables, table));
            Filter filter = switch (parent == null ? others : Others.NONE) {
                case NONE -> own;
                case OF_NOBODY_OR_SEARCHED -> orOthers(own, random, tables, table);
                case FLAGGED -> orFlagged(own, random, tables, table);
            };
            List<Column> output = table.columns().stream()
                    .filter(column -> table.keyColumnIds().contains(column.id()) || random.nextInt(3) == 0)
                    .toList();
            TopN topN = parent == null && random.nextInt(4) == 0
                    ? new TopN(
                            random.nextBoolean() ? TIME : CODE,
                            random.nextBoolean(),
                            random.nextBoolean(),
                            1 + random.nextInt(9))
                    : null;
            List<Model.Event> passing = rows.get(table.id()).stream()
                    .filter(row -> Model.passes(
                            filter, row::value, id -> table.column(id).orElseThrow()))
                    .toList();
            List<SemiJoin> joins = parent == null
                    ? List.of()
                    : List.of(new SemiJoin(OWNER, places.get(parent.tableId()), parent.joinColumnId()));
            joined.add(
                    parent == null
                            ? best(passing, table, topN)
                            : children(passing, joined.get(places.get(parent.tableId())), parent));
            places.put(table.id(), places.size());
            statement.requests.add(new ScanRequest(table.id(), false, Scans.ids(output), filter, topN, joins));
            statement.expected.add(new Expected(values(joined.getLast(), output), values(passing, output)));
        }
        return statement;
    }

    /** Returns for each scan its table, and what it was read through. */
    List<String> check() {
        // Spreading asks this of any statement first.
        snapshot.sizes(requests, Cancellation.NONE).ifPresent(ScanSizes::isTenantKept);
        List<Scan> scans = snapshot.scan(requests, Cancellation.NONE);
        List<String> ways = new ArrayList<>();
        for (int i = 0; i < scans.size(); i++) {
            Scan scan = scans.get(i);
            List<List<Value>> rows = Scans.rows(scan);
            Set<List<Value>> distinct = new HashSet<>(rows);
            assertThat(Scans.tally(Scans.transientRows(scan, 1 + 37 * rows.size() % 100)))
                    .as("the same rows in batches that are overwritten")
                    .isEqualTo(Scans.tally(rows));
            String way = scan.counts().index().orElse("files");
            Supplier<String> about = () -> "scan %d of %s at %s, through %s"
                    .formatted(scans.indexOf(scan), requests, snapshot.position(), way);
            assertThat(distinct.size())
                    .as(() -> "distinct rows of " + about.get())
                    .isEqualTo(rows.size());
            assertThat(Sets.difference(expected.get(i).required, distinct))
                    .as(() -> "missing from " + about.get())
                    .isEmpty();
            assertThat(Sets.difference(distinct, expected.get(i).passing))
                    .as(() -> "wrongly in " + about.get())
                    .isEmpty();
            if (scan.isExact()) {
                assertThat(scan.estimatedRows())
                        .as(() -> "count of " + about.get())
                        .isEqualTo(rows.size());
            }
            ways.add(requests.get(i).tableId() + " " + way.replaceAll(", in \\d+ runs, for \\d+ files", ""));
        }
        return ways;
    }

    void checkPlainScans(TableCaches caches) {
        for (int i = 0; i < requests.size(); i++) {
            Scan plain = PageScan.scanOf(
                    snapshot.plan(requests.get(i)), caches, new Reading(caches.storage(), Cancellation.NONE));
            assertThat(Sets.symmetricDifference(new HashSet<>(Scans.rows(plain)), expected.get(i).passing))
                    .isEmpty();
        }
    }

    /** Mostly for one tenant; else for several, or for an order by its key or its code. */
    private static Filter search(Random random, TenantTables tables, TableSchema orders) {
        int kind = random.nextInt(10);
        Column column = orders.column(kind == 0 ? ID : kind == 1 ? CODE : OWNER).orElseThrow();
        return new Filter.In(
                column.id(),
                Stream.generate(() -> tables.draw(orders, column))
                        .limit(kind > 7 ? 4 : 1)
                        .toList());
    }

    private static Filter orOthers(Filter own, Random random, TenantTables tables, TableSchema orders) {
        Filter ofNobody = Filter.and(new Filter.IsNull(OWNER), condition(random, tables, orders));
        return switch (random.nextInt(3)) {
            case 0 -> Filter.or(own, ofNobody);
            case 1 -> Filter.or(own, otherSearch(random, tables, orders));
            default -> Filter.or(ofNobody, otherSearch(random, tables, orders), own);
        };
    }

    private static Filter orFlagged(Filter own, Random random, TenantTables tables, TableSchema orders) {
        Filter flagged = Filter.and(
                Filter.equal(NOTE, tables.draw(orders, orders.column(NOTE).orElseThrow())),
                condition(random, tables, orders));
        return random.nextBoolean()
                ? Filter.or(flagged, own)
                : Filter.or(orOthers(own, random, tables, orders), flagged);
    }

    /** By another column than the tenant's, so that it may find the same rows. */
    private static Filter otherSearch(Random random, TenantTables tables, TableSchema orders) {
        Column column = orders.column(random.nextInt(4) == 0 ? ID : CODE).orElseThrow();
        return new Filter.In(
                column.id(),
                Stream.generate(() -> tables.draw(orders, column)).limit(8).toList());
    }

    private static Filter condition(Random random, TenantTables tables, TableSchema table) {
        return switch (random.nextInt(6)) {
            case 0, 1 -> Filter.above(TIME, new Value.OfLong(random.nextInt(TIMES)), random.nextBoolean());
            case 2 ->
                Filter.or(
                        new Filter.IsNull(TIME),
                        Filter.equal(NOTE, tables.draw(table, table.column(NOTE).orElseThrow())));
            default -> Filter.TRUE;
        };
    }

    private static List<Model.Event> best(List<Model.Event> rows, TableSchema table, TopN topN) {
        return topN == null
                ? rows
                : Model.best(rows, table.column(topN.columnId()).orElseThrow(), topN);
    }

    private static List<Model.Event> children(List<Model.Event> rows, List<Model.Event> parents, Ancestor parent) {
        Set<Value> keys = parents.stream()
                .map(row -> row.row().get(parent.joinColumnId()))
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        return rows.stream().filter(row -> keys.contains(row.row().get(OWNER))).toList();
    }

    private static Set<List<Value>> values(List<Model.Event> rows, List<Column> columns) {
        return rows.stream().map(row -> row.values(columns)).collect(Collectors.toSet());
    }
}
