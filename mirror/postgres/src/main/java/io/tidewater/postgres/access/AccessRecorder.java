package io.tidewater.postgres.access;

import static io.tidewater.table.access.SourceAccess.DROPPED;

import com.google.common.collect.Maps;
import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.table.access.AccessBulletins;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.access.SourceAccess.Kind;
import io.tidewater.table.schema.Attributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the newest look into each commit that capture passes on. A commit with DDL on access waits for a look that sees it,
 * so no row of that commit or a later one is published under the older rule. Only capture's thread calls it.
 *
 * <p>Older positions still have the tables and functions that the source has dropped, so those keep their last entries.
 * DDL that may have taken access away before the drop ends that, since no look can tell any more.
 */
public final class AccessRecorder {
    /** The first commit that carries a look. */
    private record Carrier(long look, long position) {}

    private final AccessWatch watch;
    private final MirrorCatalog catalog;
    private final Environment environment;
    private final Duration retention;
    private final String identity;
    private @Nullable Attributes recorded;
    private long revision = -1;
    private volatile Carrier carrier;

    /** @param newHistory names the database's history, unless its oids are known to mean what they have meant so far */
    public AccessRecorder(
            AccessWatch watch,
            MirrorCatalog catalog,
            Optional<Long> newHistory,
            Environment environment,
            Duration retention) {
        this.watch = watch;
        this.catalog = catalog;
        this.environment = environment;
        this.retention = retention;
        identity = newHistory
                .map(Long::toHexString)
                .or(() -> catalog.database().topic(SourceAccess.TOPIC).get(SourceAccess.IDENTITY))
                .orElse("first");
        carrier = new Carrier(AccessBulletins.numberIn(catalog.database()), 0);
    }

    /** The entries of the look that the record in these attributes was made from. */
    static Attributes lookIn(Attributes database) {
        Map<String, String> record = database.topic(SourceAccess.TOPIC).values();
        return Attributes.of(Maps.filterKeys(
                record,
                name -> !name.equals(SourceAccess.IDENTITY)
                        && !name.startsWith(DROPPED + ".")
                        && !record.containsKey(DROPPED + "." + name)));
    }

    String identity() {
        return identity;
    }

    /** Any thread may ask. */
    boolean isRecordedBy(long position, AccessWatch.Look look) {
        Carrier last = carrier;
        return last.look >= look.number() && last.position <= position;
    }

    @SuppressWarnings("ReferenceEquality") // A look's entries are one object.
    public void beforeCommit(SourceConnection link, int transaction, long position) {
        Optional<Notice.Access> ddl = watch.takeAnnounced();
        AccessWatch.Look look = ddl.isPresent() ? watch.seeing(link, Optional.of(transaction)) : watch.newest(link);
        Attributes entries = look.entries();
        boolean narrowed = ddl.isPresent() && ddl.get().mayNarrow();
        if (revision != catalog.revision()) {
            watch.hurry(); // There may be a new table, view or function.
        }
        if (entries != recorded || narrowed) {
            recorded = entries;
            catalog.learn(new Notice.Learned(SourceAccess.TOPIC, record(entries, !narrowed)));
        }
        if (look.number() != carrier.look) {
            catalog.learn(new Notice.Learned(
                    AccessBulletins.TOPIC,
                    Attributes.of(Map.of(AccessBulletins.NUMBER, Long.toString(look.number())))));
            carrier = new Carrier(look.number(), position);
        }
        revision = catalog.revision();
    }

    private Attributes record(Attributes entries, boolean keepsDropped) {
        Attributes before = catalog.database().topic(SourceAccess.TOPIC);
        Map<String, String> all = new HashMap<>(entries.values());
        all.put(SourceAccess.IDENTITY, identity);
        if (keepsDropped && before.get(SourceAccess.IDENTITY).equals(Optional.of(identity))) {
            long now = environment.now().getEpochSecond();
            Stream.of(Kind.RELATION, Kind.FUNCTION)
                    .forEach(kind -> kind.among(before).forEach((oid, entry) -> {
                        String name = kind.entry(oid);
                        long since = before.get(DROPPED + "." + name)
                                .map(Long::parseLong)
                                .orElse(now);
                        if (!all.containsKey(name) && now - since <= 2 * retention.toSeconds()) {
                            all.put(name, entry);
                            all.put(DROPPED + "." + name, Long.toString(since));
                        }
                    }));
        }
        return Attributes.of(all);
    }
}
