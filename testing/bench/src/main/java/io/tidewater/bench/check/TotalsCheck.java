package io.tidewater.bench.check;

import com.google.common.collect.Iterables;
import io.tidewater.bench.Cluster;
import io.tidewater.bench.Sql;
import io.tidewater.bench.Threads;
import io.tidewater.bench.kestrel.Facts;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Shows that every commit is in the mirror once, as far as counts and sums can tell. It asks all query nodes, for a
 * range of keys at a time, so that no read outlasts a short retention. Nothing may be committed meanwhile.
 */
public final class TotalsCheck {
    /** With more, a range of a large history would fit the caches, and so be left to one node. */
    private static final int MOST_RANGES = 16;

    private static final int ATTEMPTS = 3;
    private static final String SNAPSHOT_TOO_OLD = "72000";
    private static final List<String> QUERIES = List.of(
            "SELECT count(*) FROM shipments",
            "SELECT count(*), sum(amount) FROM line_items",
            "SELECT count(*), sum(subtotal) FROM invoices");

    /** Of the blocks of {@link Sums}. */
    private record Range(int from, int to) {}

    private final Cluster cluster;
    private final Facts facts;
    private final int blocks;
    private final long position;
    private final Map<Range, List<Object>> answers = new ConcurrentHashMap<>();

    /** @param position the last commit's, or 0 if the mirror is known to have it */
    public TotalsCheck(Cluster cluster, Facts facts, int shipments, long position) {
        this.cluster = cluster;
        this.facts = facts;
        this.position = position;
        blocks = Math.ceilDiv(shipments, Sums.BLOCK);
    }

    public void askMirror() {
        int ranges = facts.keyType().equals("int8") ? Math.min(blocks, MOST_RANGES) : 1;
        Threads.forEach("check of totals", cluster.queryNodes(), ranges, index -> {
            var range = new Range(blocks * index / ranges, blocks * (index + 1) / ranges);
            List<Object> totals = new ArrayList<>();
            for (String query : QUERIES) {
                totals.addAll(Iterables.getOnlyElement(ask(query + " WHERE " + keys(range), index)));
            }
            answers.put(range, totals);
        });
    }

    /** Call it after {@link #askMirror}. */
    public void compareWith(Sums sums, Consumer<String> violations) {
        answers.forEach((range, totals) -> AnswerChecker.compare(
                "The totals where " + keys(range),
                List.of(totals),
                List.of(sums.totals(range.from, range.to)),
                violations));
    }

    /** The outer ranges are open, so that a stray row is counted too. */
    private String keys(Range range) {
        return (range.from == 0 ? "true" : "shipment_id >= " + facts.key(range.from * Sums.BLOCK))
                + (range.to == blocks ? "" : " AND shipment_id < " + facts.key(range.to * Sums.BLOCK));
    }

    private List<List<Object>> ask(String query, int node) throws SQLException {
        for (int attempt = 1; ; attempt++) {
            try (Connection live = cluster.mirror("live", node, new Properties())) {
                Sql.run(live, "SET statement_timeout = '10min'; SET tidewater.min_position = " + position);
                return Sql.rows(live, query);
            } catch (SQLException e) {
                if (attempt == ATTEMPTS
                        || !(SNAPSHOT_TOO_OLD.equals(e.getSQLState())
                                || Sql.isTheNodesFault(String.valueOf(e.getSQLState())))) {
                    throw e;
                }
            }
        }
    }
}
