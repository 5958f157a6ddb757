package io.tidewater.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.tables.SourceTable;
import java.util.List;

/**
 * A table or partition that holds rows.
 *
 * @param relation its quoted name
 * @param file changes whenever rows move to other pages without being updated
 * @param toastPages how many more pages hold its large values
 */
record Leaf(long oid, String relation, long file, long pages, long toastPages) {
    /** In the order of their oids. */
    static List<Leaf> of(Link link, SourceTable table) {
        return link.query(
                """
                SELECT oid::bigint, oid::regclass::text, pg_relation_filenode(oid)::bigint,
                  pg_relation_size(oid) / page, coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0) / page
                FROM pg_class, CAST(current_setting('block_size') AS int) page WHERE oid = ANY (?::bigint[]::oid[]) ORDER BY 1
                """,
                row -> new Leaf(row.getLong(1), row.getString(2), row.getLong(3), row.getLong(4), row.getLong(5)),
                table.leaves().stream().mapToLong(Long::longValue).toArray());
    }

    /** Tells whether the places of an earlier attempt still mean the same rows. */
    static long layoutOf(List<Leaf> leaves) {
        return Hashing.sha256()
                .hashString(
                        leaves.stream()
                                .map(leaf -> leaf.oid() + ":" + leaf.file())
                                .toList()
                                .toString(),
                        UTF_8)
                .asLong();
    }

    Place place(long page) {
        return new Place(oid, page, 0);
    }
}
