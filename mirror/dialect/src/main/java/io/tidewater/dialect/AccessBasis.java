package io.tidewater.dialect;

import io.tidewater.table.schema.SourceFunction;
import java.util.List;
import java.util.Set;

/**
 * What decides, besides privileges, which rows a query's reader may see.
 *
 * @param policiesReadTables whether a policy decides by other rows than the one that it tests
 * @param calls the source's functions whose bodies are in the plan, outside loans
 */
public record AccessBasis(boolean policiesReadTables, List<Loan> loans, Set<SourceFunction> calls) {
    /**
     * All that is used within an outermost policy, view or function whose reader needs no rights of its own there, with that view.
     *
     * @param secured the tables whose policies are part of it
     */
    public record Loan(List<Read> reads, Set<SourceFunction> calls, List<Read> secured) {}

    /** @param searched the schemas in which its name was looked for. None if the source has bound that name. */
    public record Read(Relation relation, Actor reader, List<String> searched) {}
}
