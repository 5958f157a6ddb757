package io.tidewater.source.exec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.source.sql.Command.Assignment;
import io.tidewater.source.sql.Expression;
import io.tidewater.table.schema.Value;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Values for some of a row's columns: a SET clause, or one row of VALUES. */
record Assignments(int[] positions, Operand[] values, List<Expression> expressions) {
    static Assignments bind(List<Assignment> assignments, Binder binder, Binder.Scope scope) {
        int[] positions = assignments.stream()
                .map(Assignment::column)
                .mapToInt(binder::position)
                .toArray();
        if (Arrays.stream(positions).distinct().count() < positions.length) {
            throw new PgException(SqlState.SYNTAX_ERROR, "multiple assignments to same column");
        }
        return bind(positions, assignments.stream().map(Assignment::value).toList(), binder, scope);
    }

    /** There may be fewer expressions than positions. */
    static Assignments bind(int[] positions, List<Expression> expressions, Binder binder, Binder.Scope scope) {
        Operand[] values = new Operand[expressions.size()];
        Arrays.setAll(values, i -> binder.assigned(expressions.get(i), binder.column(positions[i]), scope));
        return new Assignments(positions, values, expressions);
    }

    /** With the values that name no column worked out now: once, and so that a bad one fails even if no row matches. */
    Assignments withConstants(Execution run) {
        Operand[] settled = values.clone();
        for (int i = 0; i < settled.length; i++) {
            if (!expressions.get(i).namesColumn()) {
                Value value = values[i].value(run);
                settled[i] = new Operand(values[i].type(), _ -> value);
            }
        }
        return new Assignments(positions, settled, expressions);
    }

    /** A copy of the row with these values in it. */
    @Nullable
    Value[] applyTo(@Nullable Value[] row, Execution run) {
        @Nullable Value[] changed = row.clone();
        for (int i = 0; i < values.length; i++) {
            changed[positions[i]] = values[i].value(run);
        }
        return changed;
    }
}
