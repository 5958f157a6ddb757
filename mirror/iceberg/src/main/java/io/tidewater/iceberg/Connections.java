package io.tidewater.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.base.NodeContext;
import io.tidewater.iceberg.Readers.Reader;
import io.tidewater.iceberg.Versions.Pinned;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names each client by the prefix that {@code /v1/config} gives it, and by the access keys that come with its tables.
 * A name is {@code c} and a random number for a {@link Connection}, or {@code v} and the version at which a client is pinned.
 * Both are signed, so that nobody reaches back to a version in which a column was not yet dropped or a table not yet restricted.
 */
final class Connections {
    private static final Pattern SIGNED = Pattern.compile("(c\\p{XDigit}{16}|v\\d{1,18})_(\\p{XDigit}+)");
    private static final int MAX_REMEMBERED = 10_000;
    private static final Duration REMEMBERED_FOR = Duration.ofDays(1);

    private final NodeContext context;
    private final Readers readers;
    private final Versions versions;
    /** Forgetting one only moves it. */
    private final Cache<String, Connection> moving = Caffeine.newBuilder()
            .maximumSize(MAX_REMEMBERED)
            .expireAfterAccess(REMEMBERED_FOR)
            .build();

    /** Who holds an access key, with the grants of now. */
    record KeyHolder(Reader reader, Client client) {}

    Connections(NodeContext context, Readers readers, Versions versions) {
        this.context = context;
        this.readers = readers;
        this.versions = versions;
    }

    String newPrefix(Reader reader, boolean pinned) {
        String name = pinned
                ? "v" + versions.newest().version().value()
                : "c"
                        + HexFormat.of()
                                .toHexDigits(context.environment().random().nextLong());
        return name + "_" + readers.ticket(reader, subject(name, ""));
    }

    Client withPrefix(Reader reader, String prefix) {
        Matcher parts = SIGNED.matcher(prefix);
        if (!parts.matches() || !readers.issued(reader, subject(parts.group(1), ""), parts.group(2))) {
            throw new Refusal(
                    HttpURLConnection.HTTP_BAD_REQUEST,
                    "BadRequestException",
                    "This catalog was opened with another token, on another query node or before an upgrade. Open it again.");
        }
        return client(parts.group(1));
    }

    String accessKey(Reader reader, Client client, Pinned table) {
        return client.name() + "_" + readers.ticket(reader, subject(client.name(), table.folder()));
    }

    Optional<KeyHolder> withAccessKey(String key, Pinned table) {
        Matcher parts = SIGNED.matcher(key);
        return parts.matches()
                ? readers.withTicket(parts.group(2), subject(parts.group(1), table.folder()))
                        .map(reader -> new KeyHolder(reader, client(parts.group(1))))
                : Optional.empty();
    }

    private Client client(String name) {
        return isPinned(name)
                ? new Client.Fixed(name, Long.parseLong(name.substring(1)))
                : new Client.Moving(name, moving.get(name, _ -> new Connection(versions, context.environment())));
    }

    /** Only this node knows where a moving client stands, so no other may serve it. */
    private String subject(String name, String folder) {
        return String.join(
                " ", name, folder, isPinned(name) ? "" : context.self().name());
    }

    private static boolean isPinned(String name) {
        return name.startsWith("v");
    }
}
