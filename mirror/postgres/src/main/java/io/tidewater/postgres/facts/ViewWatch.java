package io.tidewater.postgres.facts;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidewater.base.Environment;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceView;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Announces every view once, and again when anything behind it changes. The event triggers cover only DDL on the view itself. */
final class ViewWatch {
    /** Each costs a short wait for a lock. */
    private static final int MAX_FAILURES = 3;

    /** The ticks that prove the mirror's freshness wait meanwhile. */
    private static final int MAX_AT_A_TIME = 100;

    /** Ordinary DDL holds its locks for less. */
    private static final Duration NOTABLE_WAIT = Duration.ofSeconds(5);

    /**
     * A lock must not keep a view open, or out of the catalog. This needs none, so it may commit after a newer notice,
     * and from a view that the mirror has it may only take access away.
     */
    private static final String ANNOUNCE_HEADING = """
            SELECT @mirror@.emit(json_build_object(
              'kind', 'view', 'oid', target::bigint, 'heading', heading, 'keeps_definition', true, 'only_restricts', true))
            FROM CAST(? AS oid) target, @mirror@.view_heading(target) heading
            WHERE heading IS NOT NULL AND (? OR NOT (heading ->> 'permitted')::boolean OR (heading ->> 'column_privileges')::boolean)""";

    /** A value for each view that changes whenever its description may have. Reading them locks nothing. */
    private static final String VERSIONS = """
            WITH views AS MATERIALIZED (
              SELECT oid, xmin, relowner FROM pg_class WHERE CASE WHEN relkind = 'v' AND oid >= 16384 THEN @mirror@.mirrors_view(oid) END),
            uses AS MATERIALIZED (
              SELECT DISTINCT v.oid, catalog, object FROM views v, @mirror@.view_uses(v.oid) UNION SELECT oid, 'pg_class', oid FROM views),
            objects AS MATERIALIZED (
              SELECT catalog, object, concat(pg_describe_object(catalog, object, 0), CASE catalog
                WHEN 'pg_class'::regclass THEN (SELECT concat(min(xmin), ' ', sum(xmin)) FROM (
                  SELECT xmin::text::bigint FROM pg_attribute WHERE attrelid = object AND attnum > 0
                  UNION ALL SELECT n.xmin::text::bigint FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = object) parts(xmin))
                WHEN 'pg_collation'::regclass THEN (SELECT xmin::text FROM pg_collation WHERE oid = object)
                WHEN 'pg_type'::regclass THEN (SELECT concat(t.xmin, ' ', (
                    SELECT sum(e.xmin::text::bigint) FROM pg_enum e WHERE enumtypid IN (t.oid, t.typelem)))
                  FROM pg_type t WHERE t.oid = object) END) AS version
              FROM (SELECT DISTINCT catalog, object FROM uses) distinct_uses),
            columns AS MATERIALIZED (
              SELECT DISTINCT attrelid, atttypid FROM views v JOIN pg_attribute ON attrelid = v.oid AND attnum > 0 WHERE atttypid >= 16384),
            types AS MATERIALIZED (
              SELECT atttypid, (SELECT md5(@mirror@.describe_column(a) ->> 'type_name') FROM pg_attribute a
                WHERE attrelid = sample AND a.atttypid = samples.atttypid ORDER BY attnum LIMIT 1) AS name
              FROM (SELECT atttypid, min(attrelid) AS sample FROM columns GROUP BY atttypid) samples)
            SELECT v.oid::text, md5(concat_ws(' ', v.xmin, r.xmin, @mirror@.owner_may_read(v.oid, relowner), excluded, versions, type_names))
            FROM views v LEFT JOIN @mirror@.excluded_inputs(ARRAY(SELECT oid FROM views)) ON reader = v.oid
            JOIN pg_rewrite r ON ev_class = v.oid AND rulename = '_RETURN' JOIN (
              SELECT oid, string_agg(version, ' ' ORDER BY catalog, object) AS versions FROM uses JOIN objects USING (catalog, object) GROUP BY oid
            ) used ON used.oid = v.oid LEFT JOIN (
              SELECT attrelid, string_agg(name, ' ' ORDER BY atttypid) AS type_names FROM columns JOIN types USING (atttypid) GROUP BY attrelid
            ) typed ON attrelid = v.oid""";

    private final Environment environment;
    private final Fact versions;
    private final Map<String, String> announced;

    /** Those that failed go to the back, so that a locked table holds up only its own views. */
    private final SequencedSet<String> due = new LinkedHashSet<>();

    /** Those whose definitions DDL has taken from the mirror, even if it changed nothing. */
    private final Set<String> doubted = ConcurrentHashMap.newKeySet();

    /** When each of those that are due was first found locked, earliest first. */
    private final SequencedMap<String, Long> lockedSinceNanos = new LinkedHashMap<>();

    private volatile Optional<String> lockWait = Optional.empty();

    private boolean hasBegun;

    ViewWatch(CatalogChanges changes, Environment environment, Attributes published) {
        versions = new PolledFact(changes, SourceView.TOPIC, VERSIONS);
        this.environment = environment;
        announced = new HashMap<>(
                Maps.transformValues(published.topic(SourceView.TOPIC).values(), _ -> ""));
    }

    /** Any thread may call it. */
    void doubt(long oid) {
        doubted.add(Long.toString(oid));
    }

    /** Any thread may ask. */
    Optional<String> lockWait() {
        return lockWait;
    }

    /** The first call announces every view that the mirror lacks, however many they are. */
    void begin(SourceConnection link) {
        if (hasBegun) {
            return;
        }
        hasBegun = true;
        Map<String, String> now = versions.read(link).values();
        List.copyOf(Sets.difference(now.keySet(), announced.keySet())).forEach(oid -> announce(link, oid, now));
    }

    void announceChanges(SourceConnection link) {
        Iterables.consumingIterable(doubted).forEach(due::add);
        Map<String, String> now = versions.read(link).values();
        Sets.union(now.keySet(), announced.keySet()).stream()
                .filter(oid -> !Objects.equals(now.get(oid), announced.get(oid)))
                .forEach(due::add);
        announceDue(link, now);
        lockWait = Optional.ofNullable(lockedSinceNanos.firstEntry())
                .filter(since -> environment.nanoTime() - since.getValue() > NOTABLE_WAIT.toNanos())
                .map(since -> link.query("SELECT ?::oid::regclass::text", row -> row.getString(1), since.getKey())
                        .getFirst())
                .map("the view %s or on what it reads"::formatted);
    }

    private void announceDue(SourceConnection link, Map<String, String> now) {
        int failures = 0;
        for (String oid : due.stream().limit(MAX_AT_A_TIME).toList()) {
            if (!announce(link, oid, now) && ++failures == MAX_FAILURES) {
                return;
            }
        }
    }

    /** Returns false if it is locked, and so stays due. */
    private boolean announce(SourceConnection link, String oid, Map<String, String> now) {
        if (!link.test("SELECT @mirror@.announce_view_unless_locked(?::oid)", oid)) {
            link.update(ANNOUNCE_HEADING, oid, !announced.containsKey(oid));
            due.addLast(oid);
            lockedSinceNanos.putIfAbsent(oid, environment.nanoTime());
            return false;
        }
        due.remove(oid);
        lockedSinceNanos.remove(oid);
        announced.compute(oid, (_, _) -> now.get(oid));
        return true;
    }
}
