package io.tidewater.table.schema;

/** The attributes of a database that change whenever its mirrored tables and columns are chosen anew. */
public final class ChoiceMarks {
    /** The topic that records a choice as it is made. */
    public static final String RECORD = "exclusions";

    /** Its entry that names the transaction. */
    public static final String CHOSEN_IN = "chosen_in";

    /** The topic that names the choice under which every table was last described. */
    public static final String IN_FORCE = "choice";

    private ChoiceMarks() {}

    /** Whether a choice was made, or came into force, between two positions. */
    public static boolean differ(Attributes earlier, Attributes later) {
        String made = RECORD + "." + CHOSEN_IN;
        return !earlier.get(made).equals(later.get(made))
                || !earlier.topic(IN_FORCE).equals(later.topic(IN_FORCE));
    }
}
