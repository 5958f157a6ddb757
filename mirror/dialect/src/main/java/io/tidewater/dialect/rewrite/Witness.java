package io.tidewater.dialect.rewrite;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.pushdown.ScanConditions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Says of each row of some step that, as far as these slots are not null, one row of the table has their values and meets the
 * conditions.
 *
 * @param read by slot, the id of the column that it was read from
 * @param equal the same, and also the slots that were only found to be equal
 */
record Witness(Relation.Table table, Map<Slot, Integer> read, Map<Slot, Integer> equal, Set<ConditionForm> conditions) {
    static Witness of(Plan.Scan scan) {
        Map<Slot, Integer> columns = new HashMap<>();
        for (int i = 0; i < scan.slots().size(); i++) {
            columns.put(scan.slots().get(i), scan.table().columns().get(i).id());
        }
        return new Witness(scan.table(), columns, columns, Set.of());
    }

    /** For rows that meet the conjuncts. Those about anything but this row of the table are left out. */
    Witness meeting(List<Expr> conjuncts) {
        Set<ConditionForm> all = new HashSet<>(conditions);
        conjuncts.forEach(test -> ConditionForm.of(test, read).ifPresent(all::add));
        return new Witness(table, read, equal, all);
    }

    /** For rows that meet the conjuncts, if it says all that they do. */
    Optional<Witness> meetingAll(List<Expr> conjuncts) {
        return conjuncts.stream().allMatch(test -> ConditionForm.of(test, read).isPresent())
                ? Optional.of(meeting(conjuncts))
                : Optional.empty();
    }

    /** For rows in which each slot, unless it is null, equals the one beside it. */
    Witness along(List<Map.Entry<Slot, Slot>> links) {
        Map<Slot, Integer> all = new HashMap<>(equal);
        for (int before = 0; before < all.size(); ) {
            before = all.size();
            for (Map.Entry<Slot, Slot> link : links) {
                Optional.ofNullable(all.get(link.getValue())).ifPresent(id -> all.putIfAbsent(link.getKey(), id));
            }
        }
        return new Witness(table, read, all, conditions);
    }

    /** In the slots of outputs that pass its own on. */
    Witness shownBy(List<Plan.Projection> outputs) {
        return new Witness(table, shown(read, outputs), shown(equal, outputs), conditions);
    }

    private static Map<Slot, Integer> shown(Map<Slot, Integer> columns, List<Plan.Projection> outputs) {
        Map<Slot, Integer> shown = new HashMap<>();
        outputs.forEach(output ->
                ScanConditions.slotOf(output.value()).map(columns::get).ifPresent(id -> shown.put(output.slot(), id)));
        return shown;
    }

    /** In the slots that these outputs are taken from. */
    Witness behind(List<Plan.Projection> outputs) {
        Map<Slot, Integer> inputs = new HashMap<>();
        for (Plan.Projection output : outputs) {
            Integer id = equal.get(output.slot());
            if (id != null) {
                ScanConditions.slotOf(output.value()).ifPresent(input -> inputs.put(input, id));
            }
        }
        return new Witness(table, Map.of(), inputs, conditions);
    }

    Witness only(Predicate<Slot> kept) {
        return new Witness(
                table,
                Map.copyOf(Maps.filterKeys(read, kept::test)),
                Map.copyOf(Maps.filterKeys(equal, kept::test)),
                conditions);
    }

    /** Whether its row is one that the subquery would find. */
    boolean satisfies(KeyedSubquery subquery, Witness wanted) {
        return table.equals(wanted.table)
                && Sets.difference(wanted.conditions, conditions).isEmpty()
                && subquery.keys().stream().allMatch(key -> {
                    Optional<Integer> column =
                            ScanConditions.slotOf(key.inner()).map(wanted.read::get);
                    return column.isPresent()
                            && column.equals(ScanConditions.slotOf(key.outer()).map(equal::get));
                });
    }
}
