package io.tidewater.dialect.plan;

import java.util.Locale;

/**
 * What an {@link Aggregate} computes. PostgreSQL's other aggregates are expressions over these: the average of exact numbers is
 * a sum over a count, and {@code json_agg} is a {@link #STRING_AGG} in brackets.
 */
public enum AggregateFunction {
    /** Of the rows, or of the argument's values that are not null. */
    COUNT,
    /** Of integers, or of numerics with a fixed scale. */
    SUM,
    /** Of numerics that each have their own scale. */
    NUMERIC_SUM,
    INTERVAL_SUM,
    /** Exact and rounded once, unless the call {@linkplain Aggregate#takesFloatsInTurn takes its floats in turn}. */
    FLOAT_SUM,
    FLOAT_AVG,

    // The statistics of one double, and of the two y and x.
    VAR_POP,
    VAR_SAMP,
    STDDEV_POP,
    STDDEV_SAMP,
    CORR,
    COVAR_POP,
    COVAR_SAMP,
    REGR_AVGX,
    REGR_AVGY,
    REGR_SXX,
    REGR_SYY,
    REGR_SXY,
    REGR_SLOPE,
    REGR_INTERCEPT,
    REGR_R2,

    /** Of values that are their own sort keys. */
    MIN,
    MAX,
    /** The first argument, from the row in which the second is least. */
    ARG_MIN,
    ARG_MAX,
    ANY_VALUE,
    BOOL_AND,
    BOOL_OR,
    BIT_AND,
    BIT_OR,
    BIT_XOR,

    /** An array of the values, nulls included. */
    LIST,
    /** Of a text and a separator. */
    STRING_AGG,

    // Of a value, in the order of the call's one sort key. A percentile's second argument is its fraction, which is
    // known early.
    PERCENTILE_CONT,
    PERCENTILE_DISC,
    MODE,

    /** A bit for each of the arguments, set if the row is not grouped by it. */
    GROUPING,

    // These exist only over windows.
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE;

    /** Whether it adds up floats, so that the order of the rows shows in PostgreSQL's answer. */
    public boolean addsFloats() {
        return isAmong(FLOAT_SUM, REGR_R2);
    }

    /** Whether it lists its values in the order of the rows. */
    public boolean collects() {
        return this == LIST || this == STRING_AGG;
    }

    /** Whether it goes only by the place of the row's peers in their partition. */
    public boolean ranks() {
        return isAmong(RANK, CUME_DIST);
    }

    public boolean needsWindow() {
        return isAmong(ROW_NUMBER, NTH_VALUE);
    }

    public boolean ignoresFrame() {
        return isAmong(ROW_NUMBER, LEAD);
    }

    public String sqlName() {
        return name().toLowerCase(Locale.ROOT);
    }

    private boolean isAmong(AggregateFunction first, AggregateFunction last) {
        return compareTo(first) >= 0 && compareTo(last) <= 0;
    }
}
