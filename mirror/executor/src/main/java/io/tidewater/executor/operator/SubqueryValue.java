package io.tidewater.executor.operator;

import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.executor.expression.NotCompilable;
import io.tidewater.executor.key.JoinIndex;
import io.tidewater.executor.key.Partners;
import io.tidewater.executor.operator.Correlated.Owned;
import io.tidewater.executor.vector.Arena;
import io.tidewater.executor.vector.LongValues;
import io.tidewater.executor.vector.Representation;
import io.tidewater.executor.vector.Vector;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.vector.Bits;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A subquery in an expression, computed for the rows that come to it. A scalar one that is the same for all gives one value. */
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
        int[] only = Arena.ints(found.owners());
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
        Vector values = found.rows().column(value).takeOrNull(only);
        return only.length == 1 ? values : values.take(found.ownerOfRows());
    }

    private static Vector exists(Owned found) {
        long[] truths = Arena.zeroLongs(found.owners());
        for (int owner : found.rows().owners()) {
            truths[owner] = 1;
        }
        return new LongValues(Representation.BOOLEAN, found.owners(), truths, null).take(found.ownerOfRows());
    }

    private Vector any(Vector operands, Owned found, QueryRun run) {
        long lookups = run.lookups(found.rows(), operands.size());
        Candidates all =
                run.derived(found.rows(), this, (rows, own) -> new Candidates(rows, found.owners(), lookups, own));
        int size = operands.size();
        int[] ownerOfRows = found.ownerOfRows();
        long[] truths = Arena.longs(size);
        if (all.index != null) {
            Partners partners = run.probe(
                    all.index,
                    found.rows(),
                    found.rows().hasOwners() ? List.of(RowSet.integers(ownerOfRows), operands) : List.of(operands));
            partners.dropNulls(operands);
            for (int row = 0; row < size; row++) {
                truths[row] = Math.min(partners.count(row), 1);
            }
        } else {
            for (int row = 0; row < size; row++) {
                truths[row] = all.holdsForExtreme(operands, row, ownerOfRows[row]) ? 1 : 0;
            }
        }
        long[] unknown = null;
        for (int row = 0; (operands.nulls() != null || all.values.nulls() != null) && row < size; row++) {
            int owner = ownerOfRows[row];
            if (truths[row] == 0 && (all.hasNull[owner] || (all.hasRows[owner] && operands.isNull(row)))) {
                unknown = unknown == null ? Bits.allocate(size) : unknown;
                Bits.set(unknown, row);
            }
        }
        return new LongValues(Representation.BOOLEAN, size, truths, unknown);
    }

    /** The values that ANY compares with, for each owner. */
    private final class Candidates {
        final Vector values;
        final boolean[] hasRows;
        final boolean[] hasNull;

        /** For an equality. */
        final @Nullable JoinIndex index;

        /** Any other comparison holds for some value only if it does for the least or the greatest. */
        private final int[] least;

        private final int[] greatest;

        Candidates(RowSet rows, int ownerCount, long lookups, QueryRun run) {
            run.handle(rows.size());
            values = rows.column(value);
            List<Vector> keys = rows.ownerKeys();
            keys.add(values);
            index = comparison == Comparison.EQUAL ? Pairing.index(keys, lookups, run) : null;
            hasRows = new boolean[ownerCount];
            hasNull = new boolean[ownerCount];
            least = new int[ownerCount];
            Arrays.fill(least, -1);
            greatest = least.clone();
            int[] owners = rows.owners();
            for (int row = 0; row < owners.length; row++) {
                int owner = owners[row];
                hasRows[owner] = true;
                hasNull[owner] |= values.isNull(row);
                if (index == null && !values.isNull(row)) {
                    least[owner] =
                            least[owner] < 0 || values.compare(row, values, least[owner]) < 0 ? row : least[owner];
                    greatest[owner] = greatest[owner] < 0 || values.compare(row, values, greatest[owner]) > 0
                            ? row
                            : greatest[owner];
                }
            }
        }

        boolean holdsForExtreme(Vector operands, int row, int owner) {
            return least[owner] >= 0
                    && !operands.isNull(row)
                    && (comparison.holds(operands.compare(row, values, least[owner]))
                            || comparison.holds(operands.compare(row, values, greatest[owner])));
        }
    }
}
