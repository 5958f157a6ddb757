package io.tidewater.postgres.copy;

import io.tidewater.postgres.database.DatabaseException;
import io.tidewater.postgres.database.Link;
import io.tidewater.postgres.tables.MirroredTable;
import io.tidewater.table.codec.ByteOutput;
import java.sql.SQLException;
import java.util.List;

/**
 * Brings the copied part of a table without a key up to a newer snapshot, so that the copy can go on from there.
 *
 * <p>If no row was deleted meanwhile, which the stream tells, that part has only gained rows, in the free space of its
 * pages. They are known by the transaction that wrote them. That test errs in one direction at most (see {@link
 * CopySnapshot#horizon}), so it has not erred if the other rows are as many as the mirror has.
 */
final class Latecomers {
    private static final int MAX_BYTES = 32 << 20;

    private Latecomers() {}

    /**
     * Returns the rows that the copied part has gained, as one bundle: a crash must keep all of them or none.
     *
     * @throws CopyJob.Outdated if they cannot be told from the others, or are too many
     */
    static RowBundle read(
            Link link, CopySnapshot snapshot, MirroredTable table, List<Leaf> leaves, CopyProgress earlier) {
        long transactions = snapshot.firstUnstarted() - earlier.horizon();
        if (transactions > Integer.MAX_VALUE) {
            throw new CopyJob.Outdated();
        }
        String isLate = "(xmin::text::bigint - %d) & 4294967295 < %d".formatted(earlier.horizon(), transactions);
        var bytes = new ByteOutput();
        long others = 0;
        int late = 0;
        for (PageRange range : PageRange.before(earlier.next(), leaves)) {
            long[] counts = link.oneVerbatim(
                    "SELECT count(*), count(*) FILTER (WHERE %s) FROM %s".formatted(isLate, range.sql()),
                    row -> new long[] {row.getLong(1), row.getLong(2)});
            others += counts[0] - counts[1];
            if (counts[1] > 0) {
                collect(link, table, range, isLate, bytes);
                late += (int) counts[1];
            }
        }
        if (others != earlier.rows()) {
            throw new CopyJob.Outdated();
        }
        return new RowBundle(0, bytes, late, earlier.next(), false);
    }

    private static void collect(Link link, MirroredTable table, PageRange range, String isLate, ByteOutput bytes) {
        try {
            new RangeReader(table).read(link, range, isLate, 0, bundle -> {
                bytes.write(bundle.bytes().array(), 0, bundle.bytes().size());
                if (bytes.size() > MAX_BYTES) {
                    throw new CopyJob.Outdated();
                }
            });
        } catch (SQLException e) {
            throw new DatabaseException(e);
        }
    }
}
