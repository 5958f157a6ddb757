package io.tidewater.executor.window;

import io.tidewater.base.Work;
import io.tidewater.dialect.plan.WindowFrame;
import io.tidewater.dialect.syntax.Node.Frame.Exclusion;
import io.tidewater.executor.vector.Selections;
import io.tidewater.executor.vector.Vector;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The frame of each place, as ranges of places called <em>pieces</em>. Without an exclusion there is one. With one there are three:
 * what comes before the excluded rows, the current row if EXCLUDE TIES keeps it, and what comes after them. Any may be empty, and
 * the ends of each only move forward from one place to the next.
 */
final class RowFrames {
    final int[][] starts;
    final int[][] ends;

    /** @param offsets the values of the frame's {@link WindowFrame#offsets} */
    RowFrames(SortedRows sorted, WindowFrame frame, List<Vector> offsets) {
        int[] start = FrameEdge.find(
                sorted, frame.unit(), frame.start(), frame.start().offset() == null ? null : offsets.getFirst(), false);
        int[] end = FrameEdge.find(
                sorted, frame.unit(), frame.end(), frame.end().offset() == null ? null : offsets.getLast(), true);
        int size = sorted.size();
        for (int place = 0; place < size; place++) {
            end[place] = Math.max(start[place], end[place]);
        }
        if (frame.exclusion() == Exclusion.NO_OTHERS) {
            starts = new int[][] {start};
            ends = new int[][] {end};
            return;
        }
        Work.charge(4L * Integer.BYTES * size);
        starts = new int[][] {start, Selections.all(size), new int[size]};
        ends = new int[][] {new int[size], new int[size], end};
        SortedRows.Peers peers = frame.exclusion() == Exclusion.CURRENT_ROW ? null : sorted.peers();
        for (int place = 0; place < size; place++) {
            boolean kept = frame.exclusion() == Exclusion.TIES && start[place] <= place && place < end[place];
            ends[0][place] = Math.clamp(peers == null ? place : peers.start(place), start[place], end[place]);
            ends[1][place] = kept ? place + 1 : place;
            starts[2][place] = Math.clamp(peers == null ? place + 1L : peers.end(place), start[place], end[place]);
        }
    }

    int size() {
        return starts[0].length;
    }

    int pieces() {
        return starts.length;
    }

    int rowCount(int place) {
        int count = 0;
        for (int piece = 0; piece < starts.length; piece++) {
            count += ends[piece][place] - starts[piece][place];
        }
        return count;
    }

    IntStream members(int place) {
        return IntStream.range(0, rowCount(place)).map(index -> placeAt(place, index));
    }

    /** The place of the frame's row with this index from 0, or -1 if it has none. */
    int placeAt(int place, long index) {
        long left = index;
        for (int piece = 0; piece < starts.length && left >= 0; piece++) {
            int length = ends[piece][place] - starts[piece][place];
            if (left < length) {
                return starts[piece][place] + (int) left;
            }
            left -= length;
        }
        return -1;
    }

    /** Whether the frame is that of the place before, with no more than rows added at its end. */
    boolean extendsPrevious(int place) {
        return place > 0 && starts.length == 1 && starts[0][place] == starts[0][place - 1];
    }
}
