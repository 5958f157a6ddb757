package io.tidewater.table.vector;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Rows of several blocks of the same columns, in any order and not yet copied: each is row {@code rowOf[i]} of block {@code blockOf[i]}. */
public record RowPicks(List<RowBlock> blocks, int[] blockOf, int[] rowOf) {
    public static RowPicks of(RowBlock block) {
        int[] rows = new int[block.size()];
        Arrays.setAll(rows, row -> row);
        return new RowPicks(List.of(block), new int[rows.length], rows);
    }

    public int size() {
        return rowOf.length;
    }

    public RowPicks take(int[] picks) {
        int[] takenBlocks = new int[picks.length];
        int[] takenRows = new int[picks.length];
        for (int i = 0; i < picks.length; i++) {
            takenBlocks[i] = blockOf[picks[i]];
            takenRows[i] = rowOf[picks[i]];
        }
        return new RowPicks(blocks, takenBlocks, takenRows);
    }

    public RowPicks slice(int from, int to) {
        return new RowPicks(blocks, Arrays.copyOfRange(blockOf, from, to), Arrays.copyOfRange(rowOf, from, to));
    }

    /** One column of each block. */
    public ColumnVector[] vectors(int column) {
        ColumnVector[] vectors = new ColumnVector[blocks.size()];
        Arrays.setAll(vectors, block -> blocks.get(block).column(column));
        return vectors;
    }

    /** Where each stretch of the picks {@code [from, to)} starts that has consecutive rows of one block, and then {@code to}. */
    public int[] stretches(int from, int to) {
        int[] starts = new int[to - from + 1];
        starts[0] = from;
        int count = 1;
        for (int i = from + 1; i < to; i++) {
            starts[count] = i;
            count += blockOf[i] == blockOf[i - 1] && rowOf[i] == rowOf[i - 1] + 1 ? 0 : 1;
        }
        starts[count] = to;
        return Arrays.copyOf(starts, count + 1);
    }

    /** The bytes of a column of strings in some {@link #stretches}. */
    public long valueBytes(int column, int[] stretches) {
        ColumnVector[] vectors = vectors(column);
        long total = 0;
        for (int i = 0; i + 1 < stretches.length; i++) {
            int row = rowOf[stretches[i]];
            total += ((BytesVector) vectors[blockOf[stretches[i]]])
                    .valueBytes(row, row + stretches[i + 1] - stretches[i]);
        }
        return total;
    }

    /** Copies one column of the picked rows. */
    public ColumnVector column(int column) {
        ColumnVector[] vectors = vectors(column);
        VectorBuilder builder =
                vectors[0] instanceof LongVector ? new LongVector.Builder(size()) : new BytesVector.Builder(size());
        for (int i = 0; i < rowOf.length; i++) {
            builder.addFrom(vectors[blockOf[i]], rowOf[i]);
        }
        return builder.build();
    }

    /** Copies the picked rows. */
    public RowBlock block() {
        return new RowBlock(IntStream.range(0, blocks.getFirst().columns().size())
                .mapToObj(this::column)
                .toList());
    }
}
