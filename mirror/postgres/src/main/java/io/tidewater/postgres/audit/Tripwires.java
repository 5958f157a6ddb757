package io.tidewater.postgres.audit;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import com.google.common.primitives.Ints;
import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import io.tidewater.postgres.connection.SourceConnection;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells what has changed in the source's catalog, without reading the definitions of tables that no DDL has touched. See
 * {@code lay_tripwires} in {@code outline.sql}. It must always be given the same connection.
 */
final class Tripwires {
    /** In place of a table's oid, all that values print by. */
    static final long SPELLINGS = 0;

    static final long VIEWS = 3;

    private static final RetryPolicy UNTIL_ENDED = RetryPolicy.doubling(Duration.ofMillis(1), Duration.ofMillis(100));

    private record Others(String labels, String claims, String routines) {}

    private final Environment environment;

    /** By wire, its plan when it was last pulled. */
    private final Map<Integer, String> plans = new HashMap<>();

    /** By wire and table. */
    private final Table<Integer, Long, Long> versions = HashBasedTable.create();

    private Others others = new Others("", "", "");

    Tripwires(Environment environment) {
        this.environment = environment;
    }

    /**
     * The tables that have changed since the last call, and what stands for other objects.
     *
     * @param expectsNew whether a relation may have been created that matters; none trips a wire before it is on one
     */
    Set<Long> changes(SourceConnection link, boolean expectsNew) {
        awaitEndingDdl(link);
        Others before = others;
        others = link.one(
                "SELECT * FROM @mirror@.other_versions()",
                row -> new Others(row.getString(1), row.getString(2), row.getString(3)));
        Set<Long> changed = new HashSet<>();
        if (!others.labels().equals(before.labels())) {
            changed.add(SPELLINGS);
        }
        if (!others.routines().equals(before.routines())) {
            changed.add(UnseenRoutines.KEY);
        }
        Set<Integer> tripped = pull(link);
        if (!others.claims().equals(before.claims())) {
            tripped.addAll(plans.keySet());
        }
        if (expectsNew || !tripped.isEmpty()) {
            for (int wire : link.query("SELECT @mirror@.lay_tripwires()", row -> row.getInt(1))) {
                plans.put(wire, ""); // It counts as tripped once more, for what happened while it was laid.
                tripped.add(wire);
            }
        }
        if (!tripped.isEmpty()) {
            changed.addAll(compare(link, tripped));
        }
        return changed;
    }

    /** Waits until all DDL that is visible now has tripped its wires. */
    private void awaitEndingDdl(SourceConnection link) {
        Set<String> ending = new HashSet<>(endingDdl(link));
        if (!ending.isEmpty()) {
            var _ = UNTIL_ENDED.poll(environment, () -> endingDdl(link), now -> Collections.disjoint(ending, now));
        }
    }

    private static List<String> endingDdl(SourceConnection link) {
        return link.query("SELECT @mirror@.ending_ddl(pg_current_snapshot())::text", row -> row.getString(1));
    }

    /** Returns the wires that had tripped. All are taut again afterwards. */
    private Set<Integer> pull(SourceConnection link) {
        Set<Integer> tripped = new HashSet<>();
        for (Map.Entry<Integer, String> plan : link.query(
                "SELECT wire, @mirror@.tripwire(wire) FROM unnest(?::int[]) wire",
                row -> Map.entry(row.getInt(1), row.getString(2)),
                Ints.toArray(plans.keySet()))) {
            if (!plan.getValue().equals(plans.put(plan.getKey(), plan.getValue()))) {
                tripped.add(plan.getKey());
            }
        }
        return tripped;
    }

    private Set<Long> compare(SourceConnection link, Set<Integer> wires) {
        Table<Integer, Long, Long> now = HashBasedTable.create();
        link.query(
                        "SELECT wire, root, version FROM @mirror@.table_versions(?::int[])",
                        row -> Tables.immutableCell(row.getInt(1), row.getLong(2), row.getLong(3)),
                        Ints.toArray(wires))
                .forEach(cell -> now.put(cell.getRowKey(), cell.getColumnKey(), cell.getValue()));
        Set<Long> changed = new HashSet<>();
        for (int wire : wires) {
            Sets.symmetricDifference(
                            versions.row(wire).entrySet(), now.row(wire).entrySet())
                    .forEach(version -> changed.add(version.getKey()));
            versions.row(wire).clear();
        }
        versions.putAll(now);
        return changed;
    }
}
