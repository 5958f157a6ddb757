package io.tidewater.postgres.facts;

import io.tidewater.base.Json;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.database.Links;
import io.tidewater.postgres.database.SourceUrl;
import io.tidewater.postgres.tables.Notice;
import io.tidewater.table.schema.Attributes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Writes the database's attributes to its log when they change, so that they reach the mirror in commit order. */
public final class Facts {
    private final List<Fact> facts;
    private final ViewWatch views;
    private final Map<String, Attributes> announced = new ConcurrentHashMap<>();

    /** @param published the attributes that the mirror has already */
    public Facts(SourceUrl url, Links links, Attributes published) {
        views = new ViewWatch(published);
        facts = List.of(
                new DefaultSettings(url),
                Unhurried.exclusions(),
                Unhurried.names(),
                Unhurried.roles(),
                Unhurried.comments(),
                Unhurried.foreignKeys(),
                Unhurried.domains(),
                Unhurried.routines(),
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

    /** What has kept a view from being described for some time, because others keep it locked. */
    public Optional<String> lockWait() {
        return views.lockWait();
    }

    public static void announce(Link link, String topic, Attributes attributes) {
        link.update("SELECT @mirror@.emit(?::json)", Json.text(new Notice.Learned(topic, attributes)));
    }

    public void announceChanges(Link link) {
        views.begin(link); // A view that joins the mirror is about to leave the list of what hides its namesakes.
        for (Fact fact : facts) {
            Attributes now = fact.read(link);
            if (!now.equals(announced.get(fact.topic()))) {
                announce(link, fact.topic(), now);
                announced.put(fact.topic(), now);
            }
        }
        views.announceChanges(link);
    }
}
