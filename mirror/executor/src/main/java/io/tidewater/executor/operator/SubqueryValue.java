package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.expression.NotCompilable;
import io.tidewater.executor.key.Partners;
import io.tidewater.executor.operator.Correlated.Owned;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import java.util.List;

/** A subquery in an expression, computed for the rows that come to it. */
final class SubqueryValue implements Operand {
    private final Expr.Subquery.Form form;
    private final Comparison comparison;
    private final Correlated query;
    private final Slot value;
    private final Formula operand;
    private final SqlType type;

    SubqueryValue(Expr.Subquery subquery, Correlated query, Formula operand) {
        form = subquery.form();
        comparison = subquery.comparison();
        this.query = query;
        this.operand = operand;
        type = subquery.type();
        value = form == Expr.Subquery.Form.EXISTS
                ? new Slot(SqlType.BOOL)
                : subquery.query().slots().getFirst();
        if (form == Expr.Subquery.Form.ANY
                && Representation.of(value.type())
                        != Representation.of(subquery.operand().type())) {
            throw new NotCompilable(
                    "a comparison of " + subquery.operand().type() + " with a subquery's " + value.type());
        }
    }

    @Override
    public Vector read(RowSet rows, QueryRun run) {
        if (rows.isEmpty()) {
            return Vector.of(type, List.of());
        }
        Owned found = query.run(run, rows);
        return switch (form) {
            case SCALAR -> scalar(found);
            case EXISTS -> exists(found);
            case ANY -> found.rows().isEmpty() ? exists(found) : any(operand.evaluate(rows, run), found, run);
        };
    }

    private Vector scalar(Owned found) {
        int[] only = new int[found.owners()];
        Arrays.fill(only, -1);
        int[] owners = found.rows().owners();
        for (int row = 0; row < owners.length; row++) {
            if (only[owners[row]] >= 0) {
                throw new PgException(
                        SqlState.CARDINALITY_VIOLATION,
                        "more than one row returned by a subquery used as an expression");
            }
            only[owners[row]] = row;
        }
        return found.rows().column(value).takeOrNull(only).take(found.ownerOfRows());
    }

    private static Vector exists(Owned found) {
        long[] truths = new long[found.owners()];
        for (int owner : found.rows().owners()) {
            truths[owner] = 1;
        }
        return new LongValues(Representation.BOOLEAN, truths.length, truths, null).take(found.ownerOfRows());
    }

    private Vector any(Vector operands, Owned found, QueryRun run) {
        run.handle(found.rows().size());
        Vector values = found.rows().column(value);
        int[] owners = found.rows().owners();
        long[] truths = comparison == Comparison.EQUAL
                ? findEqual(operands, values, found)
                : compareWithExtremes(operands, values, owners, found);
        boolean[] hasRows = new boolean[found.owners()];
        boolean[] hasNull = new boolean[found.owners()];
        long[] unknown = null;
        if (operands.nulls() != null || values.nulls() != null) {
            for (int row = 0; row < owners.length; row++) {
                hasRows[owners[row]] = true;
                hasNull[owners[row]] |= values.isNull(row);
            }
            for (int row = 0; row < truths.length; row++) {
                int owner = found.ownerOfRows()[row];
                if (truths[row] == 0 && (hasNull[owner] || (hasRows[owner] && operands.isNull(row)))) {
                    unknown = unknown == null ? Bits.allocate(truths.length) : unknown;
                    Bits.set(unknown, row);
                }
            }
        }
        return new LongValues(Representation.BOOLEAN, truths.length, truths, unknown);
    }

    private static long[] findEqual(Vector operands, Vector values, Owned found) {
        List<Vector> keys = found.rows().ownerKeys();
        List<Vector> probing =
                keys.isEmpty() ? List.of(operands) : List.of(RowSet.integers(found.ownerOfRows()), operands);
        keys.add(values);
        Partners partners = Partners.withSameKeys(probing, keys);
        partners.dropNulls(operands);
        long[] truths = new long[operands.size()];
        for (int row = 0; row < truths.length; row++) {
            truths[row] = Math.min(partners.count(row), 1);
        }
        return truths;
    }

    /** Any other comparison holds for some value only if it does for the least or the greatest. */
    private long[] compareWithExtremes(Vector operands, Vector values, int[] owners, Owned found) {
        int[] least = new int[found.owners()];
        Arrays.fill(least, -1);
        int[] greatest = least.clone();
        for (int row = 0; row < owners.length; row++) {
            int owner = owners[row];
            if (!values.isNull(row)) {
                least[owner] = least[owner] < 0 || values.compare(row, values, least[owner]) < 0 ? row : least[owner];
                greatest[owner] =
                        greatest[owner] < 0 || values.compare(row, values, greatest[owner]) > 0 ? row : greatest[owner];
            }
        }
        long[] truths = new long[operands.size()];
        for (int row = 0; row < truths.length; row++) {
            int owner = found.ownerOfRows()[row];
            boolean holds = least[owner] >= 0
                    && !operands.isNull(row)
                    && (comparison.holds(operands.compare(row, values, least[owner]))
                            || comparison.holds(operands.compare(row, values, greatest[owner])));
            truths[row] = holds ? 1 : 0;
        }
        return truths;
    }
}
