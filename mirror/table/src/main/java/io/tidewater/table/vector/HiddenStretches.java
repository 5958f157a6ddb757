package io.tidewater.table.vector;

import java.util.Arrays;
import org.roaringbitmap.CharIterator;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RunContainer;

/** Reads and builds a bitmap by stretches of rows. Its own methods take a step for each row, or a search for each stretch. */
final class HiddenStretches {
    private static final int BLOCK_ROWS = 1 << Character.SIZE;

    @FunctionalInterface
    interface Visitor {
        void visit(int first, int length);
    }

    private final RoaringBitmap rows = new RoaringBitmap();
    /** The open block's stretches: for each its first row, and how many follow that. */
    private char[] pairs = new char[64];

    private int size;
    private int block;

    /** In order. A stretch that spans blocks of 65,536 rows comes in pieces. */
    static void forEach(RoaringBitmap rows, Visitor visitor) {
        for (ContainerPointer block = rows.getContainerPointer(); block.getContainer() != null; block.advance()) {
            int base = block.key() * BLOCK_ROWS;
            if (block.getContainer() instanceof RunContainer runs) {
                for (int i = 0; i < runs.numberOfRuns(); i++) {
                    visitor.visit(base + runs.getValue(i), runs.getLength(i) + 1);
                }
            } else {
                forEach(block.getContainer().getCharIterator(), base, visitor);
            }
        }
    }

    private static void forEach(CharIterator rows, int base, Visitor visitor) {
        int first = 0;
        int end = 0;
        while (rows.hasNext()) {
            int row = rows.nextAsInt();
            if (row != end) {
                if (end > first) {
                    visitor.visit(base + first, end - first);
                }
                first = row;
            }
            end = row + 1;
        }
        if (end > first) {
            visitor.visit(base + first, end - first);
        }
    }

    /** Adds the rows {@code [from, to)}, which must come after all so far. */
    void add(int from, int to) {
        while (from < to) {
            if (from / BLOCK_ROWS != block) {
                endBlock();
                block = from / BLOCK_ROWS;
            }
            int first = from % BLOCK_ROWS;
            int length = Math.min(to - from, BLOCK_ROWS - first);
            if (size > 0 && pairs[size - 2] + pairs[size - 1] + 1 == first) {
                pairs[size - 1] = (char) (pairs[size - 1] + length);
            } else {
                pairs = size < pairs.length ? pairs : Arrays.copyOf(pairs, 2 * size);
                pairs[size++] = (char) first;
                pairs[size++] = (char) (length - 1);
            }
            from += length;
        }
    }

    RoaringBitmap build() {
        endBlock();
        return rows;
    }

    private void endBlock() {
        if (size > 0) {
            rows.append((char) block, new RunContainer(Arrays.copyOf(pairs, size), size / 2));
            size = 0;
        }
    }
}
