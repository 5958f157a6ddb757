package io.tidewater.postgres.schema;

import java.util.Set;

/**
 * Who wrote a description, and which transactions it could see.
 *
 * @param schema the oid of the relation's
 * @param unborn from this transaction on, none had ended
 * @param open the earlier ones that had not ended
 * @param exclusive whether it is of a view that the writer has locked against all others
 */
public record Origin(long writer, long schema, long unborn, Set<Long> open, boolean exclusive) {
    public boolean sees(long transaction) {
        return transaction == writer || (transaction < unborn && !open.contains(transaction));
    }
}
