package io.tidewater.dialect.pushdown;

import io.tidewater.dialect.plan.Aggregate;
import io.tidewater.dialect.plan.Barrier;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.pushdown.ConditionReader.Origin;
import java.util.Optional;

/**
 * The column of a scan that a whole statement's rows are first sorted by, before a limit. Each of them comes from one of the scan's
 * rows, whatever becomes of its others. So if only the scan's first rows are read and the limit is filled, the answer is right.
 */
record ListOrder(Plan.Scan scan, SortKey key) {
    static Optional<ListOrder> of(Plan statement) {
        if (!(statement instanceof Plan.Select select)
                || select.isVolatile()
                || !takesRowsSingly(select)
                || select.arrangement().order().isEmpty()
                || select.arrangement().limit().isNull()
                || !select.arrangement().limit().isKnownEarly()
                || !select.arrangement().offset().isKnownEarly()) {
            return Optional.empty();
        }
        SortKey first = select.arrangement().order().getFirst();
        return Origin.exactly(first.value()).flatMap(slot -> within(select.from(), first, slot));
    }

    /** It does not enter a barrier, whose hidden rows would then decide which others are read. */
    private static Optional<ListOrder> within(Plan step, SortKey key, Slot slot) {
        return switch (step) {
            case Plan.Scan scan when scan.slots().contains(slot) -> Optional.of(new ListOrder(scan, key.with(slot)));
            case Plan.Join join
            when join.left().slots().contains(slot) && !join.keepsRight() -> within(join.left(), key, slot);
            case Plan.Join join
            when join.right().slots().contains(slot) && !join.keepsLeft() && !join.isLateral() ->
                within(join.right(), key, slot);
            case Plan.Select select
            when takesRowsSingly(select) && !select.arrangement().isCut() ->
                select.outputs().stream()
                        .filter(output -> output.slot().equals(slot))
                        .findFirst()
                        .flatMap(output -> Origin.exactly(output.value()))
                        .flatMap(input -> within(select.from(), key, input));
            default -> Optional.empty();
        };
    }

    private static boolean takesRowsSingly(Plan.Select select) {
        return !Barrier.is(select)
                && select.arrangement().distinctOn().isEmpty()
                && WindowedSlots.windows(select).isEmpty()
                && select.expressions().stream()
                        .noneMatch(
                                each -> each.contains(part -> part instanceof Aggregate || part.isCallOf(Core.UNNEST)));
    }
}
