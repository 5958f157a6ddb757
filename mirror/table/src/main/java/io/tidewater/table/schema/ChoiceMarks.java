package io.tidewater.table.schema;

import com.google.common.base.Splitter;
import java.util.Optional;

/** The attributes of a database that change whenever its mirrored tables and columns are chosen anew. */
public final class ChoiceMarks {
    /** The topic that records a choice as it is made. */
    public static final String RECORD = "exclusions";

    /** Its entry that names the transaction. */
    public static final String CHOSEN_IN = "chosen_in";

    /** The topic that names the choice under which every table was last described. */
    public static final String IN_FORCE = "choice";

    /** Its only entry. */
    public static final String TRANSACTION = "transaction";

    /**
     * The topic that lists what a new choice leaves out, ahead of the tables' descriptions. Under each oid it has the numbers of
     * columns, or 0 for the whole table. Within it, {@link #IN_FORCE} names that choice.
     */
    public static final String AHEAD = "excluded_ahead";

    /** Counts the times that a table or column may have come under an exclusion with no new choice. */
    private static final String WITHDRAWALS = "withdrawals.count";

    private ChoiceMarks() {}

    public static Attributes afterWithdrawal(Attributes database) {
        return database.with(
                WITHDRAWALS,
                Optional.of(Long.toString(
                        database.get(WITHDRAWALS).map(Long::parseLong).orElse(0L) + 1)));
    }

    /** By a choice or by a migration, between two positions. */
    public static boolean mayHaveExcluded(Attributes earlier, Attributes later) {
        return differ(earlier, later) || !earlier.get(WITHDRAWALS).equals(later.get(WITHDRAWALS));
    }

    /** Whether a choice was made, or came into force, between two positions. */
    public static boolean differ(Attributes earlier, Attributes later) {
        String made = RECORD + "." + CHOSEN_IN;
        return !earlier.get(made).equals(later.get(made))
                || !earlier.topic(IN_FORCE).equals(later.topic(IN_FORCE));
    }

    /** Whether some tables may still have what {@link #AHEAD} lists. */
    public static boolean isAhead(Attributes database) {
        Optional<String> choice = database.get(AHEAD + "." + IN_FORCE + "." + TRANSACTION);
        return choice.isPresent() && !choice.equals(database.get(IN_FORCE + "." + TRANSACTION));
    }

    /** @param column its number, or 0 for the whole table */
    public static boolean excludesAhead(Attributes database, long table, int column) {
        return isAhead(database)
                && database.get(AHEAD + "." + table).stream()
                        .flatMap(Splitter.on(',')::splitToStream)
                        .anyMatch(Integer.toString(column)::equals);
    }
}
