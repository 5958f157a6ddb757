package io.tidewater.postgres.facts;

import io.tidewater.dialect.collation.Aspect;
import io.tidewater.dialect.collation.CollationAttributes;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.collation.Repertoire;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceConnections;
import io.tidewater.postgres.facts.CollationExaminer.Listed;
import io.tidewater.table.schema.Attributes;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The database's own collation, those of its columns and those created in it, each examined on all of Unicode. */
final class UsedCollations implements Fact {
    private static final Logger LOG = LoggerFactory.getLogger(UsedCollations.class);

    /**
     * A column's dependency on its collation is found by an index. The few that PostgreSQL pins leave no such record,
     * and take a scan of all columns. Temporary objects do not count: any role can make them, and examining takes long.
     */
    private static final String IDS = """
            SELECT c.oid::bigint FROM pg_collation c JOIN pg_namespace n ON n.oid = collnamespace
            WHERE c.oid = 100 OR (c.oid >= 16384 AND NOT starts_with(nspname, 'pg_temp'))
            UNION SELECT refobjid::bigint FROM pg_depend WHERE refclassid = 'pg_collation'::regclass AND CASE WHEN refobjid < 16384
              THEN (pg_identify_object_as_address(classid, objid, 0)).object_names[1] !~ '^pg_temp' END
            """;

    private static final String PINNED_IDS =
            "SELECT DISTINCT attcollation::bigint FROM pg_attribute WHERE attcollation BETWEEN 101 AND 11999";
    private static final int READS_PER_SCAN = 10;

    private final SourceConnections links;
    private final CatalogPoll<List<Long>> recorded;
    private final CatalogPoll<List<Long>> pinned;
    private final Set<Long> ids = new TreeSet<>(Set.of(Collations.DEFAULT));
    private Attributes attributes;
    private @Nullable CollationExaminer examiner;
    private List<Listed> listed = List.of();
    private long reads;

    UsedCollations(CatalogChanges changes, SourceConnections links, Attributes database) {
        this.recorded = new CatalogPoll<>(changes, link -> link.query(IDS, row -> row.getLong(1)));
        this.pinned = new CatalogPoll<>(changes, link -> link.query(PINNED_IDS, row -> row.getLong(1)));
        this.links = links;
        this.attributes = database.topic(topic());
    }

    @Override
    public String topic() {
        return CollationAttributes.USED;
    }

    @Override
    public Attributes read(SourceConnection link) {
        boolean thorough = reads++ % READS_PER_SCAN == 0;
        boolean more = ids.addAll(recorded.read(link));
        if (thorough) {
            ids.addAll(pinned.read(link));
        }
        List<Listed> now = thorough || more ? CollationExaminer.list(link, List.copyOf(ids)) : listed;
        if (now.equals(listed)) {
            return attributes;
        }
        if (examiner == null) {
            examiner = new CollationExaminer(link, Repertoire.BROAD, List.of(Aspect.values()), attributes);
        }
        for (Listed collation : now) {
            if (!examiner.knows(collation)) {
                // A server whose library differs has to sort, and may be silent for longer than a tick allows.
                try (SourceConnection patient = links.connect()) {
                    examiner.examine(patient, collation);
                }
                if (!examiner.canOrder(collation)) {
                    LOG.warn(
                            "Queries cannot order text by {}. Install its locale, {}, on the machines of capture and the query nodes, and restart them.",
                            collation.sql(),
                            collation.recipe().locale());
                }
            }
        }
        listed = now;
        attributes = examiner.describe(now);
        return attributes;
    }
}
