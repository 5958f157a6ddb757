package io.tidewater.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.tables.SourceTable;
import java.util.List;

/**
 * The rows on some pages of a table or partition.
 *
 * @param relation its quoted name
 * @param file changes whenever rows move to other pages without being updated
 */
record PageRange(long leaf, String relation, long file, long firstPage, long endPage) {
    /** 8 MB: small enough that ranges read side by side stay neighbours in the mirror's files. */
    private static final long PAGES = 1024;

    /** All pages of the table, in a fixed order. Every leaf has at least one range. */
    static List<PageRange> of(Link link, SourceTable table) {
        return link.query(
                """
                SELECT leaf, leaf::oid::regclass::text, pg_relation_filenode(leaf::oid)::bigint, page
                FROM unnest(?::bigint[]) leaf, generate_series(0, pg_relation_size(leaf::oid) / current_setting('block_size')::int, ?) page
                ORDER BY 1, 4
                """,
                row -> new PageRange(
                        row.getLong(1), row.getString(2), row.getLong(3), row.getLong(4), row.getLong(4) + PAGES),
                table.leaves().stream().mapToLong(Long::longValue).toArray(),
                PAGES);
    }

    /** Tells whether the ranges of an earlier attempt still mean the same rows. */
    static long layoutOf(List<PageRange> ranges) {
        return Hashing.sha256()
                .hashString(
                        ranges.stream()
                                .map(range -> range.leaf() + ":" + range.file())
                                .distinct()
                                .toList()
                                .toString(),
                        UTF_8)
                .asLong();
    }
}
