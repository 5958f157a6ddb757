package io.tidewater.testkit.fuzz;

/**
 * How the two answers to one query compare.
 *
 * @param cause few words that findings of one sort share
 */
public record Verdict(Outcome outcome, String cause, String detail) {
    public enum Outcome {
        /** The same column names, types and rows. */
        EQUAL,
        /** Tidewater said that it does not support the query, or that the query passes one of its limits. */
        REFUSED,
        /** With the same SQLSTATE, or each with one that PostgreSQL gives for a part of the query. */
        BOTH_FAILED,
        /** One failed on a part of the query that SQL lets a plan evaluate or skip. */
        ONE_SKIPPED_AN_ERROR,
        /** A known fault of PostgreSQL 15, where version 18 gives exactly Tidewater's answer. */
        MENDED_IN_LATER_POSTGRES,
        /** PostgreSQL's plan kept an old value of {@code (SELECT x.col)}, and with {@code x.col} it gives exactly Tidewater's answer. */
        POSTGRES_CONTRADICTS_ITSELF,
        /** PostgreSQL ran out of time, so nothing was compared. */
        TOO_SLOW,
        DIFFERENT
    }

    static Verdict of(Outcome outcome, String cause) {
        return new Verdict(outcome, cause, "");
    }
}
