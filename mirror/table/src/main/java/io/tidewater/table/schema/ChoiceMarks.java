package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Json;
import io.tidewater.base.Setting;
import io.tidewater.base.Settings;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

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

    /** Whether these settings may leave out something that the recorded choice lets in, and are not older than it. */
    public static boolean areBehind(Attributes database, ClusterConfig config) {
        return database.get(RECORD + ".choice")
                .map(json -> Json.parse(json.getBytes(UTF_8), Attributes.class))
                .filter(choice -> isBehind(setting -> choice.get(setting.name()).orElse(setting.defaultText()), config))
                .isPresent();
    }

    private static boolean isBehind(Function<Setting<?>, String> recorded, ClusterConfig config) {
        Setting<Long> revision = Settings.SOURCE_REVISION;
        int order = config.get(revision).compareTo(revision.parse(recorded.apply(revision)));
        Splitter patterns = Splitter.on(',').trimResults().omitEmptyStrings();
        String tables = config.get(Settings.SOURCE_TABLES);
        boolean narrows = Stream.of(Settings.SOURCE_EXCLUDE_TABLES, Settings.SOURCE_EXCLUDE_COLUMNS)
                        .anyMatch(setting -> !patterns.splitToList(recorded.apply(setting))
                                .containsAll(patterns.splitToList(config.get(setting))))
                || !(tables.equals(Settings.SOURCE_TABLES.defaultText())
                        || tables.equals(recorded.apply(Settings.SOURCE_TABLES)));
        return order > 0 || (order == 0 && narrows);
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
