package io.tidewater.postgres.read;

import com.google.common.primitives.Longs;
import io.tidewater.postgres.connection.SourceConnection;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table or partition that holds rows.
 *
 * @param file changes whenever rows move to other pages without being updated
 * @param toastPages how many more pages hold its large values
 */
public record Leaf(long oid, long file, long pages, long toastPages) {
    /** In the order of their oids, with the files that the link's snapshot sees. One that is gone is left out. */
    public static List<Leaf> of(SourceConnection link, List<Long> oids) {
        return link.query(
                """
                SELECT oid::bigint, relfilenode::bigint,
                  pg_relation_size(oid) / page, coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0) / page
                FROM pg_class, CAST(current_setting('block_size') AS int) page WHERE oid = ANY (?::bigint[]::oid[]) ORDER BY 1
                """,
                row -> new Leaf(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4)),
                Longs.toArray(oids));
    }

    /** All its pages from one on, in such ranges. */
    public Iterator<PageRange> ranges(long first, long size) {
        return Stream.iterate(
                        range(first, size), range -> range.first() < range.end(), range -> range(range.end(), size))
                .iterator();
    }

    /** The range from a page on that takes about so many pages, large values included. */
    public PageRange range(long first, long size) {
        return new PageRange(
                this, first, Math.min(pages, first + Math.max(1, size * pages / Math.max(1, pages + toastPages))));
    }
}
