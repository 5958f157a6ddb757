package io.tidewater.source.exec;

import io.tidewater.pgsql.type.Field;
import io.tidewater.pgwire.server.Result;
import io.tidewater.source.sql.Command;
import io.tidewater.source.sql.Comparison;
import java.util.List;

/** A statement about rows, bound to one version of its table. */
interface StatementPlan {
    static StatementPlan of(Command.OnRows command, TableCodec table, Binder binder) {
        return switch (command) {
            case Command.Insert insert -> new InsertPlan(insert, table, binder);
            case Command.Update update ->
                new ChangePlan(
                        table,
                        where(update.where(), binder),
                        Assignments.bind(update.assignments(), binder, Binder.Scope.ROW));
            case Command.Delete delete -> new ChangePlan(table, where(delete.where(), binder), null);
            case Command.Select select -> new SelectPlan(select, table, binder);
            case Command.CopyFrom copy -> new CopyInPlan(copy, table, binder);
            case Command.CopyTo copy -> {
                SelectPlan select = new SelectPlan(copy.select(), table, binder);
                yield run -> new Result.CopyOut(select.fields(), copy.options(), select.run(run));
            }
        };
    }

    static List<Condition> where(List<Comparison> comparisons, Binder binder) {
        return comparisons.stream()
                .map(comparison -> Condition.bind(comparison, binder))
                .toList();
    }

    Result run(Execution run);

    default List<Field> fields() {
        return List.of();
    }
}
