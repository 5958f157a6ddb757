package io.tidewater.postgres.copy;

import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The relations whose changes arrive though no one table lists them. That is harmless for a table that is left out or
 * not yet described, but a mirrored table that has one as a partition must be copied again. The log does not tell which
 * it is, so PostgreSQL is asked.
 */
public final class UnlistedRelations {
    private final SourceDatabase database;
    private final MirrorCatalog catalog;
    private final Copier.Requests requests;
    private final IntPredicate isUnderWay;

    /** By leaf, the top of its tree of partitions when it was asked for. */
    private final Map<Long, Long> roots = new HashMap<>();

    /** @param isUnderWay whether the copy of the table with an id has begun */
    UnlistedRelations(
            SourceDatabase database, MirrorCatalog catalog, Copier.Requests requests, IntPredicate isUnderWay) {
        this.database = database;
        this.catalog = catalog;
        this.requests = requests;
        this.isUnderWay = isUnderWay;
    }

    /** PostgreSQL sends a relation's columns again after any DDL on it. */
    public void forget(long leaf) {
        roots.remove(leaf);
    }

    /** @param listed whether every table has been described, so that one that the catalog lacks must be asked for */
    public void changed(long leaf, boolean listed) {
        for (MirroredTable table : suspects(leaf, listed)) {
            // A copy checks its table's description when it begins.
            if (!catalog.isClosed(table) || isUnderWay.test(table.id())) {
                requests.announce(table.source().oid());
                catalog.copyAgain(table, "the mirror cannot tell whether a changed partition is one of its own");
            }
        }
    }

    private List<MirroredTable> suspects(long leaf, boolean listed) {
        List<MirroredTable> claimants = catalog.claimantsOf(leaf);
        if (!claimants.isEmpty()) {
            return claimants;
        }
        long root = roots.computeIfAbsent(leaf, _ -> {
            long found = listed || catalog.hasPartitionedTables() ? rootOf(leaf) : leaf;
            if (listed) {
                requests.announce(found);
            }
            return found;
        });
        return catalog.find(root).stream().toList();
    }

    private long rootOf(long leaf) {
        try (SourceConnection link = database.connect()) {
            return link.number("SELECT coalesce(pg_partition_root(id)::oid, id)::bigint FROM CAST(? AS oid) id", leaf);
        }
    }
}
