package io.tidewater.table.page;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import java.util.Arrays;
import java.util.List;

/** One column's statistics for each page of a part, in a few arrays. */
public abstract sealed class BoundsOfPages {
    final int columnId;

    private BoundsOfPages(int columnId) {
        this.columnId = columnId;
    }

    /** Under the type that the column was stored with. */
    abstract ColumnStats stats(int page);

    abstract long retainedBytes();

    static void write(Column column, List<ColumnStats> pages, ByteOutput out) {
        boolean integers = ValueOrder.of(column.type()) == ValueOrder.INTEGERS;
        out.writeVarLong(column.id());
        out.writeBoolean(integers);
        long last = 0;
        for (ColumnStats page : pages) {
            if (integers) {
                long least = page.min() instanceof Value.OfLong(long number) ? number : Long.MAX_VALUE;
                long greatest = page.max() instanceof Value.OfLong(long number) ? number : Long.MIN_VALUE;
                out.writeVarLong(page.nullCount());
                out.writeZigZag(least - last);
                out.writeVarLong(greatest - least);
                last = least;
            } else {
                page.writeTo(out);
            }
        }
    }

    static BoundsOfPages read(ByteInput in, int pages) {
        int columnId = in.readVarInt();
        return in.readBoolean() ? new Integers(columnId, in, pages) : new Others(columnId, in, pages);
    }

    /** Of a column that is ordered as its numbers are. A page that has only NULL has a least above its greatest. */
    public static final class Integers extends BoundsOfPages {
        private final long[] bounds;
        /** Empty if no page has any. */
        private final int[] nullCounts;

        private Integers(int columnId, ByteInput in, int pages) {
            super(columnId);
            bounds = new long[2 * pages];
            int[] counts = new int[pages];
            long least = 0;
            for (int page = 0; page < pages; page++) {
                counts[page] = in.readVarInt();
                least += in.readZigZag();
                bounds[2 * page] = least;
                bounds[2 * page + 1] = least + in.readVarLong();
            }
            nullCounts = Arrays.stream(counts).anyMatch(count -> count > 0) ? counts : new int[0];
        }

        public long least(int page) {
            return bounds[2 * page];
        }

        public long greatest(int page) {
            return bounds[2 * page + 1];
        }

        public int nullCount(int page) {
            return nullCounts.length == 0 ? 0 : nullCounts[page];
        }

        /** The first page whose greatest value is this one or above, or the number of pages. They must be sorted by the column. */
        public int firstReaching(long value) {
            int low = 0;
            for (int high = bounds.length / 2; low < high; ) {
                int middle = (low + high) >>> 1;
                if (greatest(middle) < value) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }

        /** The first page whose least value is above this one, or the number of pages. They must be sorted by the column. */
        public int firstAbove(long value) {
            int low = 0;
            for (int high = bounds.length / 2; low < high; ) {
                int middle = (low + high) >>> 1;
                if (least(middle) <= value) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }

        @Override
        ColumnStats stats(int page) {
            return least(page) > greatest(page)
                    ? new ColumnStats(columnId, nullCount(page), 0, null, null)
                    : new ColumnStats(
                            columnId,
                            nullCount(page),
                            0,
                            new Value.OfLong(least(page)),
                            new Value.OfLong(greatest(page)));
        }

        @Override
        long retainedBytes() {
            return (long) Long.BYTES * bounds.length + (long) Integer.BYTES * nullCounts.length;
        }
    }

    /** Decodes a page's when they are asked for, since they then take several times the memory. */
    private static final class Others extends BoundsOfPages {
        private final byte[] bytes;
        private final int[] starts;

        Others(int columnId, ByteInput in, int pages) {
            super(columnId);
            starts = new int[pages];
            int first = in.position();
            for (int page = 0; page < pages; page++) {
                starts[page] = in.position() - first;
                var _ = ColumnStats.readFrom(in);
            }
            bytes = Arrays.copyOfRange(in.array(), first, in.position());
        }

        @Override
        ColumnStats stats(int page) {
            return ColumnStats.readFrom(new ByteInput("A page's bounds", bytes, starts[page], bytes.length));
        }

        @Override
        long retainedBytes() {
            return bytes.length + (long) Integer.BYTES * starts.length;
        }
    }
}
