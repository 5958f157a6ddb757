package io.tidewater.postgres.facts;

import io.tidewater.base.Json;
import io.tidewater.postgres.access.AccessWatch;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.connection.SourceUrl;
import io.tidewater.postgres.schema.Notice;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceNames;
import io.tidewater.table.schema.SourceRoutine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Writes the database's attributes to its log when they change, so that they reach the mirror in commit order. */
public final class FactWriter {
    private final CatalogChanges changes;
    private final List<Fact> facts;
    private final ViewWatch views;
    private final AccessWatch access;
    private final FunctionWatch functions;
    private final WriterLists names;
    private final WriterLists routines;
    private final WriterLists domains;
    private final Map<String, Attributes> announced = new HashMap<>();

    /** @param published the attributes that the mirror has already */
    public FactWriter(SourceUrl url, SourceConnections links, Attributes published) {
        changes = new CatalogChanges(links);
        access = new AccessWatch(published, links.database().environment());
        views = new ViewWatch(changes, links.database().environment(), published);
        functions = new FunctionWatch(changes, published);
        names = new WriterLists(PolledFact.names(changes), SourceNames.NEW, published);
        routines = new WriterLists(PolledFact.routines(changes), SourceRoutine.NEW, published);
        domains = new WriterLists(PolledFact.domainTypes(changes), SourceDomain.CHANGED, published);
        facts = List.of(
                new ExcludedAhead(changes, published),
                new ZoneWatch(links, published),
                new DefaultSettings(changes, url),
                PolledFact.exclusions(changes),
                names.fact(),
                PolledFact.comments(changes),
                PolledFact.foreignKeys(changes),
                PolledFact.sequences(changes),
                PolledFact.partitionNumbers(changes),
                PolledFact.domains(changes),
                domains.fact(),
                PolledFact.unmirroredKinds(changes),
                PolledFact.types(changes),
                routines.fact(),
                new UsedCollations(changes, links, published),
                new PredefinedCollations(links, published));
    }

    public CatalogChanges changes() {
        return changes;
    }

    public AccessWatch access() {
        return access;
    }

    /** Says that something else has changed a view in the mirror, so that it is announced again. Any thread may call it. */
    public void doubtView(long oid) {
        views.doubt(oid);
    }

    /** The same for a function. */
    public void doubtFunction(long oid) {
        functions.doubt(oid);
    }

    /** Has the routines that a transaction listed taken back, after a look that sees its work. Any thread may call it. */
    public void supersedeRoutinesOf(long writer) {
        routines.add(writer);
    }

    /** The same for the relations that it listed as hiding others. */
    public void supersedeNamesOf(long writer) {
        names.add(writer);
    }

    /** The same for the domains that it changed. */
    public void supersedeDomainsOf(long writer) {
        domains.add(writer);
    }

    /** What has kept a view from being described for some time, because others keep it locked. */
    public Optional<String> lockWait() {
        return views.lockWait();
    }

    public static void announce(SourceConnection link, String topic, Attributes attributes) {
        link.update("SELECT @mirror@.emit(?::json)", Json.text(new Notice.Learned(topic, attributes)));
    }

    public void announceChanges(SourceConnection link) {
        access.poll(link);
        changes.poll(link, access.number());
        functions.announceChanges(link);
        views.begin(link); // A view that joins the mirror is about to leave the list of what hides its namesakes.
        names.beforeLook(link);
        routines.beforeLook(link);
        domains.beforeLook(link);
        for (Fact fact : facts) {
            Attributes now = fact.read(link);
            if (!now.equals(announced.get(fact.topic()))) {
                announce(link, fact.topic(), now);
                announced.put(fact.topic(), now);
            }
        }
        names.afterLook(link);
        routines.afterLook(link);
        domains.afterLook(link);
        views.announceChanges(link);
    }
}
