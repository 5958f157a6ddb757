package io.tidewater.postgres.audit;

import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.read.OwnerSession;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.SourceTable;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the source's catalog with the mirror's, a few tables at a time. */
final class CatalogCheck {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogCheck.class);
    private static final int TABLES_AT_A_TIME = 10;

    private long checkedThrough;

    /** @param known by oid */
    List<Finding> next(SourceConnection link, NavigableMap<Long, MirroredTable> known) {
        List<Long> present = link.query("""
                SELECT oid::bigint FROM pg_class WHERE oid > ?::oid AND oid >= 16384 AND relkind IN ('r', 'p', 'm')
                  AND NOT relispartition AND relpersistence = 'p' ORDER BY pg_class.oid LIMIT ?""", row -> row.getLong(1), checkedThrough, TABLES_AT_A_TIME);
        boolean atEnd = present.size() < TABLES_AT_A_TIME;
        Set<Long> oids = new TreeSet<>(present);
        oids.addAll(known.subMap(checkedThrough, false, atEnd ? Long.MAX_VALUE : present.getLast(), true)
                .keySet());
        checkedThrough = atEnd ? 0 : present.getLast();
        List<Finding> findings = new ArrayList<>();
        for (long oid : oids) {
            try {
                Optional<SourceTable> now = SourceTable.describe(link, oid);
                Optional<MirroredTable> table = Optional.ofNullable(known.get(oid));
                if (!now.equals(table.map(MirroredTable::source))) {
                    findings.add(new Finding(
                            oid, table, table.flatMap(it -> now.flatMap(source -> damage(it.source(), source)))));
                }
            } catch (DatabaseException e) {
                if (OwnerSession.isTimeout(e)) {
                    LOG.warn(
                            "The audit goes on without the description of the table with the oid {}. {}",
                            oid,
                            e.getMessage());
                } else if (!e.isLockFailure()) {
                    throw e;
                }
            }
        }
        return findings;
    }

    /** DDL that went unseen may also have rewritten the rows, unless it shows only in names and attributes. */
    private static Optional<String> damage(SourceTable known, SourceTable now) {
        if (!types(known).equals(types(now))
                || !now.spellings().entrySet().containsAll(known.spellings().entrySet())) {
            return Optional.of("its columns");
        }
        if (!known.key().equals(now.key())) {
            return Optional.of("its key");
        }
        return known.leaves().equals(now.leaves()) ? Optional.empty() : Optional.of("its partitions");
    }

    private static List<List<Number>> types(SourceTable table) {
        return table.columns().stream()
                .map(column -> List.<Number>of(column.number(), column.type(), column.typmod()))
                .toList();
    }
}
