package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * If capture cannot list the application's settings in the server's files and command line, it asks the server for single names. Only of those is it
 * known that they are missing. The names come from definitions, which may hold excluded values, so only digests are stored.
 */
public final class AskedSettings {
    /** Within that of the {@link SessionDefaults}. */
    public static final String TOPIC = "asked";

    private static final String DIGESTS = "digests";
    private static final int MAX_NAMES = 10_000;

    private AskedSettings() {}

    public static Attributes toTopic(Collection<String> names) {
        return Attributes.of(Map.of(
                DIGESTS,
                names.stream()
                        .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                        .limit(MAX_NAMES)
                        .map(AskedSettings::digest)
                        .collect(Collectors.joining(",", ",", ""))));
    }

    /** Whether the server has no settings but those that the {@link SessionDefaults} list. */
    public static boolean areAllKnown(Attributes database) {
        return database.get(SessionDefaults.TOPIC + "." + TOPIC + "." + DIGESTS).isEmpty();
    }

    /** Whether they would list this one if the server had it. */
    public static boolean isKnown(Attributes database, String lowerCaseName) {
        return database.get(SessionDefaults.TOPIC + "." + TOPIC + "." + DIGESTS)
                .map(digests -> digests.contains(digest(lowerCaseName)))
                .orElse(true);
    }

    private static String digest(String name) {
        return Hashing.sha256().hashString(name, UTF_8).toString().substring(0, 16);
    }
}
