package io.tidewater.apply.indexes;

import com.google.common.primitives.Longs;
import io.tidewater.apply.work.Workbench;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Codes in ascending order, each of which is found in a step or two if they are spread evenly, as hashes and serial keys are. */
final class CodeSet {
    /** One thread sorts about so many at a time. */
    private static final int RANGE_CODES = 1 << 20;

    private static final int SAMPLES_PER_RANGE = 64;
    private static final int CODES_PER_STEP = 4;

    private final long[] codes;
    private final int shift;

    /** Where the codes begin whose distance from the least has these leading bits. */
    private final int[] starts;

    private CodeSet(long[] codes) {
        this.codes = codes;
        long spread = codes.length == 0 ? 0 : codes[codes.length - 1] - codes[0];
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(codes.length / CODES_PER_STEP + 1);
        shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(spread) - bits);
        starts = new int[(int) (spread >>> shift) + 2];
        for (long code : codes) {
            starts[step(code) + 1]++;
        }
        for (int step = 1; step < starts.length; step++) {
            starts[step] += starts[step - 1];
        }
    }

    /** @param pieces each ascending and without repeats. The list is emptied, so that no code is held more than twice. */
    static CodeSet of(Workbench bench, List<long[]> pieces, int threads) {
        long[] cuts = cuts(pieces);
        List<long[]> ranges =
                bench.computeAside(IntStream.rangeClosed(0, cuts.length).boxed().toList(), threads, range -> {
                    long[] codes = Longs.concat(pieces.stream()
                            .map(piece -> Arrays.copyOfRange(
                                    piece,
                                    range == 0 ? 0 : lowerBound(piece, cuts[range - 1]),
                                    range == cuts.length ? piece.length : lowerBound(piece, cuts[range])))
                            .toArray(long[][]::new));
                    Entries.letOthersRun();
                    return distinct(codes, codes.length);
                });
        pieces.clear();
        return new CodeSet(Longs.concat(ranges.toArray(long[][]::new)));
    }

    /** The first so many, ascending and without repeats. It reorders the array. */
    static long[] distinct(long[] codes, int count) {
        Arrays.sort(codes, 0, count);
        int kept = 0;
        for (int at = 0; at < count; at++) {
            if (kept == 0 || codes[at] != codes[kept - 1]) {
                codes[kept++] = codes[at];
            }
        }
        return kept == codes.length ? codes : Arrays.copyOf(codes, kept);
    }

    private static long[] cuts(List<long[]> pieces) {
        int stride = RANGE_CODES / SAMPLES_PER_RANGE + 1;
        long[] samples =
                new long[(int) (pieces.stream().mapToLong(it -> it.length).sum() / stride) + 1];
        int count = 0;
        int at = 0;
        for (long[] piece : pieces) {
            for (; at < piece.length; at += stride) {
                samples[count++] = piece[at];
            }
            at -= piece.length;
        }
        long[] sorted = distinct(samples, count);
        return IntStream.range(1, Math.ceilDiv(sorted.length, SAMPLES_PER_RANGE))
                .mapToLong(cut -> sorted[cut * SAMPLES_PER_RANGE])
                .toArray();
    }

    int size() {
        return codes.length;
    }

    long get(int place) {
        return codes[place];
    }

    /** Negative if it lacks the code. */
    int placeOf(long code) {
        if (codes.length == 0 || code < codes[0] || code > codes[codes.length - 1]) {
            return -1;
        }
        int step = step(code);
        return Arrays.binarySearch(codes, starts[step], starts[step + 1], code);
    }

    /** The place of the first code that is at least this. */
    int lowerBound(long code) {
        return lowerBound(codes, code);
    }

    private static int lowerBound(long[] ascending, long code) {
        int place = Arrays.binarySearch(ascending, code);
        return place >= 0 ? place : ~place;
    }

    private int step(long code) {
        return (int) ((code - codes[0]) >>> shift);
    }
}
