package io.tidewater.table.index;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.ByteRange;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnChunk;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Neighbouring pages whose bytes are stored column by column, so that a reader can fetch some columns without the others.
 * Each page is cut into pieces: one that ends with each of its chunks, and its index. All pages' pieces of one kind lie
 * together. The smallest kinds come first, since those can share a request.
 */
final class Band {
    private final int start;
    private final List<Integer> columnIds;

    /** By page: where each of its pieces starts in it, and then its length. */
    private final int[][] cuts;

    /** By page and piece: where it is stored in the part. */
    private final int[][] places;

    private final int end;

    private Band(int start, List<Integer> columnIds, int[][] cuts) {
        this.start = start;
        this.columnIds = columnIds;
        this.cuts = cuts;
        places = new int[cuts.length][columnIds.size() + 1];
        int place = start;
        for (int piece : storedOrder()) {
            for (int page = 0; page < cuts.length; page++) {
                places[page][piece] = place;
                place += length(page, piece);
            }
        }
        end = place;
    }

    static Band readFrom(ByteInput in) {
        int start = in.readVarInt();
        List<Integer> columnIds = in.readList(in::readVarInt);
        List<int[]> cuts = in.readList(() -> {
            int[] page = new int[columnIds.size() + 2];
            for (int piece = 1; piece < page.length; piece++) {
                page[piece] = page[piece - 1] + in.readVarInt();
            }
            return page;
        });
        return new Band(start, columnIds, cuts.toArray(int[][]::new));
    }

    int pages() {
        return cuts.length;
    }

    ByteRange span() {
        return new ByteRange(start, end);
    }

    /** Where a page's index and its chunks of some columns are stored. */
    List<ByteRange> ranges(int page, IntPredicate isWantedId) {
        return IntStream.rangeClosed(0, columnIds.size())
                .filter(piece -> piece == columnIds.size() || isWantedId.test(columnIds.get(piece)))
                .mapToObj(piece -> new ByteRange(places[page][piece], places[page][piece] + length(page, piece)))
                .toList();
    }

    /** A page's bytes in their own order. */
    ByteSource source(int page, ByteSource part) {
        return new ByteSource() {
            @Override
            public byte[] read(int offset, int length) {
                var bytes = new ByteOutput(0);
                for (int piece = 0; piece <= columnIds.size(); piece++) {
                    int from = Math.max(offset, cuts[page][piece]);
                    int to = Math.min(offset + length, cuts[page][piece + 1]);
                    if (from < to) {
                        byte[] some = part.read(places[page][piece] + from - cuts[page][piece], to - from);
                        if (some.length == length) {
                            return some;
                        }
                        bytes.write(some);
                    }
                }
                return bytes.toByteArray();
            }

            @Override
            public ByteSource gathered(List<ColumnChunk> chunks) {
                return this;
            }
        };
    }

    private List<Integer> storedOrder() {
        int[] totals = new int[columnIds.size() + 1];
        for (int page = 0; page < cuts.length; page++) {
            for (int piece = 0; piece < totals.length; piece++) {
                totals[piece] += length(page, piece);
            }
        }
        return IntStream.range(0, totals.length)
                .boxed()
                .sorted(Comparator.comparingInt(piece -> totals[piece]))
                .toList();
    }

    private int length(int page, int piece) {
        return cuts[page][piece + 1] - cuts[page][piece];
    }
}
