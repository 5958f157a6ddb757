package io.tidewater.postgres.facts;

import com.google.common.primitives.Longs;
import io.tidewater.base.Json;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.database.Links;
import io.tidewater.postgres.database.SourceUrl;
import io.tidewater.postgres.tables.Notice;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceRoutine;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Writes the database's attributes to its log when they change, so that they reach the mirror in commit order. */
public final class Facts {
    private final List<Fact> facts;
    private final ViewWatch views;
    private final Unhurried routines = Unhurried.routines();

    /** The transactions whose own lists of routines the mirror holds. */
    private final Set<Long> routineWriters = ConcurrentHashMap.newKeySet();

    private final Map<String, Attributes> announced = new ConcurrentHashMap<>();

    /** @param published the attributes that the mirror has already */
    public Facts(SourceUrl url, Links links, Attributes published) {
        views = new ViewWatch(published);
        routineWriters.addAll(SourceRoutine.writers(published));
        facts = List.of(
                new DefaultSettings(url),
                Unhurried.exclusions(),
                Unhurried.names(),
                Unhurried.roles(),
                Unhurried.comments(),
                Unhurried.foreignKeys(),
                Unhurried.domains(),
                routines,
                new UsedCollations(links, published),
                new PredefinedCollations(links, published));
    }

    /** Says that something else has changed a topic in the mirror, so that it is announced again. Any thread may call it. */
    public void doubt(String topic) {
        announced.remove(topic);
    }

    /** The same for one view. */
    public void doubtView(long oid) {
        views.doubt(oid);
    }

    /** Has the routines that a transaction listed taken back, after a look that sees its work. Any thread may call it. */
    public void supersedeRoutinesOf(long writer) {
        routineWriters.add(writer);
    }

    /** What has kept a view from being described for some time, because others keep it locked. */
    public Optional<String> lockWait() {
        return views.lockWait();
    }

    public static void announce(Link link, String topic, Attributes attributes) {
        link.update("SELECT @mirror@.emit(?::json)", Json.text(new Notice.Learned(topic, attributes)));
    }

    public void announceChanges(Link link) {
        views.begin(link); // A view that joins the mirror is about to leave the list of what hides its namesakes.
        List<Long> ended = endedRoutineWriters(link);
        if (!ended.isEmpty()) {
            routines.hurry();
        }
        for (Fact fact : facts) {
            Attributes now = fact.read(link);
            if (!now.equals(announced.get(fact.topic()))) {
                announce(link, fact.topic(), now);
                announced.put(fact.topic(), now);
            }
        }
        for (long writer : ended) {
            routineWriters.remove(writer);
            announce(link, SourceRoutine.topicOfWriter(writer), Attributes.NONE);
        }
        views.announceChanges(link);
    }

    /** A commit is in the log before others can see it. Its lock, which has the low half of its id, goes only after that. */
    private List<Long> endedRoutineWriters(Link link) {
        long[] writers = Longs.toArray(routineWriters);
        return writers.length == 0 ? List.of() : link.query("""
                SELECT writer FROM unnest(?::bigint[]) writer WHERE (writer & 4294967295) NOT IN (
                  SELECT transactionid::text::bigint FROM pg_locks WHERE locktype = 'transactionid')""", row -> row.getLong(1), writers);
    }
}
