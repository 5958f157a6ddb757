package io.tidewater.dialect;

import java.util.List;

/**
 * What decides, besides privileges, which rows a query's reader may see.
 *
 * @param policiesReadTables whether a policy decides by other rows than the one that it tests
 */
public record AccessBasis(boolean policiesReadTables, List<Loan> loans) {
    /** All that is read within an outermost view or function whose reader needs no rights of its own there, with that view. */
    public record Loan(List<Read> reads) {}

    public record Read(Relation relation, Actor reader) {}
}
