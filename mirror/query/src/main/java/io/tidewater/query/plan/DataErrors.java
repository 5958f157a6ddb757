package io.tidewater.query.plan;

import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.shape.AvoidableErrors;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.function.Predicate;

/** Errors over the values of rows, which another plan may never meet. */
public final class DataErrors {
    private static final class Doubt extends RuntimeException {
        private static final long serialVersionUID = 1;

        Doubt(PgException error) {
            super("PostgreSQL may not compute this value", error, false, false);
        }
    }

    private DataErrors() {}

    /** Class 23 is that of a domain's constraints. */
    public static boolean include(PgException error) {
        return error.code().startsWith("22")
                || error.code().startsWith("23")
                || error.state() == SqlState.CARDINALITY_VIOLATION;
    }

    /** The error, which {@linkplain #isDoubted is doubted} if PostgreSQL might answer in its place. */
    public static PgException judged(PgException error, QueryPlan plan) {
        return judged(error, plan, AvoidableErrors::canAriseIn);
    }

    /** The same for one that came before any row was read. */
    static PgException judgedEarly(PgException error, QueryPlan plan) {
        return judged(error, plan, AvoidableErrors::canAriseEarlyIn);
    }

    private static PgException judged(PgException error, QueryPlan plan, Predicate<Plan.Select> isAvoidable) {
        return include(error) && isAvoidable.test(plan.translation().plan())
                ? error.withCause(new Doubt(error))
                : error;
    }

    public static boolean isDoubted(PgException error) {
        return error.getCause() instanceof Doubt;
    }
}
