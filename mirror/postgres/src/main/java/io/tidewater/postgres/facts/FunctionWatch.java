package io.tidewater.postgres.facts;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceFunction;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Announces every function once, and again when anything behind it changes. The event triggers cover most DDL sooner. */
final class FunctionWatch {
    private static final int IN_ONE_STATEMENT = 200;

    /** Each costs a short wait for a lock, and the ticks that prove the mirror's freshness wait meanwhile. */
    private static final int MAX_FAILURES = 10;

    private final Fact digest;
    private final PolledFact versions;
    private final Map<String, String> announced;

    /** Those that failed go to the back, so that a locked table holds up only the functions that read it. */
    private final SequencedSet<String> due = new LinkedHashSet<>();

    private final Set<String> doubted = ConcurrentHashMap.newKeySet();

    /** The versions, and the digest that was read before them. */
    private Map<String, String> now = Map.of();

    private Attributes digestOfNow = Attributes.NONE;
    private boolean hasBegun;
    private int failures;

    FunctionWatch(CatalogChanges changes, Attributes published) {
        digest = new PolledFact(changes, SourceFunction.TOPIC, "SELECT '', @mirror@.functions_digest()");
        versions = new PolledFact(changes, SourceFunction.TOPIC, "SELECT * FROM @mirror@.function_versions()");
        announced = new HashMap<>(
                Maps.transformValues(published.topic(SourceFunction.TOPIC).values(), _ -> ""));
    }

    /** Any thread may call it. */
    void doubt(long oid) {
        doubted.add(Long.toString(oid));
    }

    /** The first call tries every function, however many are locked. */
    void announceChanges(SourceConnection link) {
        Iterables.consumingIterable(doubted).forEach(due::add);
        Attributes newest = digest.read(link);
        if (!newest.equals(digestOfNow) && versions.isRested(link)) {
            versions.hurry();
            digestOfNow = newest;
            now = versions.read(link).values();
            Sets.union(now.keySet(), announced.keySet()).stream()
                    .filter(oid -> !Objects.equals(now.get(oid), announced.get(oid)))
                    .forEach(due::add);
        }
        failures = 0;
        Iterables.partition(List.copyOf(due), IN_ONE_STATEMENT).forEach(oids -> announce(link, oids));
        hasBegun = true;
    }

    private void announce(SourceConnection link, List<String> oids) {
        if (hasBegun && failures >= MAX_FAILURES) {
            return;
        }
        if (link.test(
                "SELECT @mirror@.announce_functions_unless_locked(string_to_array(?, ',')::oid[])",
                String.join(",", oids))) {
            oids.forEach(due::remove);
            oids.forEach(oid -> announced.compute(oid, (_, _) -> now.get(oid)));
            return;
        }
        failures++;
        if (oids.size() > 1) {
            announce(link, oids.subList(0, oids.size() / 2));
            announce(link, oids.subList(oids.size() / 2, oids.size()));
            return;
        }
        String oid = oids.getFirst();
        due.addLast(oid);
        if (!announced.containsKey(oid)) {
            // A built-in function must not answer in its place meanwhile.
            link.update("SELECT @mirror@.announce_function_heading(?::oid)", oid);
            announced.put(oid, "");
        }
    }
}
