package io.tidewater.dialect.pushdown;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.CommonTable;
import io.tidewater.dialect.plan.Plan;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a scan behind a {@link Barrier} from narrowing one outside it. Its hidden rows would decide which rows of the other
 * are read, and so whether an expression fails on one of those.
 */
final class HiddenRows {
    /** By scan, the numbers of the barriers around it. */
    private final SetMultimap<Plan, Integer> around = HashMultimap.create();

    /** By the scan of a secured table, the scans that its policies read. Only those policies see what they let through. */
    private final SetMultimap<Plan, Plan> readByPolicies = HashMultimap.create();

    private int barriers;

    HiddenRows(Plan plan) {
        Barrier.allIn(plan).forEach(this::note);
    }

    boolean mayNarrow(Plan.Scan source, Plan.Scan target) {
        return around.get(target).containsAll(around.get(source)) || readByPolicies.containsEntry(target, source);
    }

    private void note(Plan.Select barrier) {
        Set<Plan> scans = new HashSet<>();
        Stream.concat(Stream.of(barrier), barrier.commonTables().stream().map(CommonTable::plan))
                .forEach(part -> part.walk(step -> {
                    if (step instanceof Plan.Scan) {
                        scans.add(step);
                    }
                }));
        int number = barriers++;
        scans.forEach(scan -> around.put(scan, number));
        if (barrier.from() instanceof Plan.Scan secured && Barrier.passesSlotsOn(barrier)) {
            readByPolicies.putAll(secured, scans);
        }
    }
}
