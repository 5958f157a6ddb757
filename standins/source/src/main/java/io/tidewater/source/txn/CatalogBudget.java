package io.tidewater.source.txn;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.source.schema.Catalog;
import io.tidewater.source.schema.Table;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that table definitions take. Every node holds all of them, and copies them whole into a snapshot.
 * Capture also holds each version that an open transaction has made.
 */
final class CatalogBudget {
    private final long limit;
    private long openGrowth;
    private long openVersions;

    CatalogBudget(long limit) {
        this.limit = limit;
    }

    /** What one transaction's DDL has taken. */
    final class Share {
        private long growth;
        private long versions;

        /** @param logged what the log says of the change */
        void take(Catalog committed, @Nullable Table before, @Nullable Table after, Table logged) {
            long grown = Math.max(0, bytes(after) - bytes(before));
            long catalog = grown == 0
                    ? 0
                    : committed.tables().values().stream()
                            .mapToLong(Table::bytes)
                            .sum();
            long version = logged.bytes();
            synchronized (CatalogBudget.this) {
                if (grown > 0 && catalog + openGrowth + grown > limit) {
                    throw new PgException(SqlState.OUT_OF_MEMORY, "the tables' definitions would take too much memory")
                            .withHint("Drop tables, or raise source.heap.");
                }
                if (openVersions > 0 && openVersions + version > limit) {
                    throw new PgException(SqlState.OUT_OF_MEMORY, "open transactions hold too much DDL")
                            .withHint("Commit more often, or raise source.heap.");
                }
                growth += grown;
                openGrowth += grown;
                versions += version;
                openVersions += version;
            }
        }

        void release() {
            if (versions > 0) {
                synchronized (CatalogBudget.this) {
                    openGrowth -= growth;
                    openVersions -= versions;
                }
                growth = 0;
                versions = 0;
            }
        }

        private static long bytes(@Nullable Table table) {
            return table == null ? 0 : table.bytes();
        }
    }
}
