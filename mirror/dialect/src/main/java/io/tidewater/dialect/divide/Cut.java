package io.tidewater.dialect.divide;

import com.google.common.math.LongMath;
import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Operation;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Plan.Arrangement;
import io.tidewater.dialect.plan.Plan.Projection;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.type.SqlType;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One step of a plan, taken apart.
 *
 * @param part its outputs are still to be taken from {@code rows}
 * @param merge makes, of all parts' rows, what takes the step's place
 */
record Cut(Plan step, Plan.Select part, PartialRows rows, UnaryOperator<Plan> merge) {
    private static final Operation LIMIT_AND_OFFSET = Operation.of("limit_and_offset", null)
            .computedBy(counts -> counts.get(0) instanceof Long limit && counts.get(1) instanceof Long offset
                    ? (Object) LongMath.saturatedAdd(limit, offset)
                    : counts.get(0))
            .with(Operation.Trait.LENIENT);

    /** Each part gives whole groups. */
    static Cut ofGroups(Plan.Grouping grouping) {
        return gathered(grouping, grouping);
    }

    /** Each part gives each of its rows once. */
    static Cut ofSet(Plan.Select values) {
        List<Projection> keys =
                values.slots().stream().map(slot -> new Projection(slot, slot)).toList();
        return gathered(values, new Plan.Grouping(values, List.of(), keys, List.of(values.slots()), List.of()));
    }

    private static Cut gathered(Plan step, Plan.Grouping grouping) {
        var rows = new PartialRows();
        List<Projection> outputs = grouping.slots().stream()
                .map(slot -> new Projection(slot, rows.carry(slot)))
                .toList();
        return new Cut(
                step,
                Plan.Select.of(grouping, List.of(), List.of()),
                rows,
                all -> Plan.Select.of(all, List.of(), outputs));
    }

    /** Each part gives its rows, or its first ones if there is a limit. The rest sorts and cuts them again. */
    static Cut ofRows(Plan.Select select) {
        var rows = new PartialRows();
        Arrangement whole = select.arrangement();
        List<Projection> outputs = select.outputs().stream()
                .map(output -> new Projection(output.slot(), rows.carry(output.value())))
                .toList();
        var again = new Arrangement(
                List.of(),
                SortKey.map(whole.order(), rows::carry),
                whole.limit(),
                whole.offset(),
                SortKey.map(whole.usual(), rows::carry));
        var first = new Arrangement(
                whole.distinctOn(),
                whole.limit().isNull() && whole.distinctOn().isEmpty() ? List.of() : whole.order(),
                Call.of(LIMIT_AND_OFFSET, SqlType.INT8, whole.limit(), whole.offset()),
                Arrangement.NONE.offset());
        return new Cut(
                select,
                select.arranged(first),
                rows,
                all -> Plan.Select.of(all, List.of(), outputs).arranged(again));
    }
}
