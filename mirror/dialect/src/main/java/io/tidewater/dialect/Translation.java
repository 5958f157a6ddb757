package io.tidewater.dialect;

import io.tidewater.dialect.function.FunctionTable;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * A query in the engine's dialect. It is immutable, and depends on its {@link Translator.Request} alone.
 *
 * @param analyzed the plan before its rewrites, if it hides rows and is no derived one. Otherwise it is the next.
 * @param plan what the SQL was written from
 * @param narrowed the same plan, with the conditions that its scans test moved into them
 * @param guarded the relations that its reader needs grants on, which leaves out most that only a view reads
 * @param hideable the names in functions' bodies that would mean a temporary table, if the session had one
 * @param hidesRows whether its scans read rows that its reader may learn nothing of, not even their number
 * @param isVolatile whether two runs on the same rows with the same binding may differ
 * @param signal what must be sent before it runs. A derived one has none.
 */
public record Translation(
        Plan.Select analyzed,
        Plan.Select plan,
        Plan.Select narrowed,
        String sql,
        List<SqlType> parameterTypes,
        List<ResultColumn> columns,
        List<ScanPlan> scans,
        List<Relation> guarded,
        Set<String> hideable,
        boolean hidesRows,
        AccessBasis accessBasis,
        boolean isVolatile,
        Optional<RowSignal> signal,
        Function<Execution, Binding> binder) {

    /** Computes what does not depend on rows. Throws if a parameter is not valid for its type. */
    public Binding bind(Execution execution) {
        return binder.apply(execution);
    }

    public boolean testsDomainChecks() {
        Expr violation = Expr.text(SqlState.CHECK_VIOLATION.code());
        List<Expr> values = new ArrayList<>();
        plan.walk(step -> values.addAll(step.expressions()));
        return values.stream()
                .anyMatch(value -> value.contains(part -> part.isCallOf(FunctionTable.operation("#fail"))
                        && part.children().getFirst().equals(violation)));
    }
}
