package io.tidewater.dialect.plan;

import java.util.List;

/** A query of a WITH clause. A recursive one is referred to before it is complete. */
public final class CommonTable {
    private final boolean materialized;
    private Plan plan;
    private boolean recursive;
    private int references;

    public CommonTable(Plan plan) {
        this(plan, false);
    }

    /** @param materialized whether the query demands that it be computed once */
    public CommonTable(Plan plan, boolean materialized) {
        this.plan = plan;
        this.materialized = materialized;
    }

    /** Adds the recursive term to the plan that this table started with. */
    public void recur(Plan.Combination whole) {
        plan = whole;
        recursive = true;
    }

    CommonTable copy() {
        var copy = new CommonTable(plan, materialized);
        copy.recursive = recursive;
        copy.references = references;
        return copy;
    }

    void replacePlan(Plan rewritten) {
        plan = rewritten;
    }

    public Plan.Reference refer() {
        references++;
        return referAgain();
    }

    /** For a recursive term, which counts as one reader however often it reads. */
    public Plan.Reference referAgain() {
        return new Plan.Reference(
                this,
                plan.slots().stream()
                        .map(slot -> Slot.holding(slot.type(), List.of(slot)))
                        .toList());
    }

    public Plan plan() {
        return plan;
    }

    public boolean isRecursive() {
        return recursive;
    }

    /** Whether PostgreSQL computes it once for all who read it. */
    public boolean isShared() {
        return materialized || references > 1;
    }

    public int references() {
        return references;
    }
}
