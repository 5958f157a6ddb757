package io.tidewater.scan.tail;

import io.tidewater.scan.split.Part;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.page.StringTable;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.Bits;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Scratch;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Appends to one tail, and drops its oldest pieces. It serves one thread at a time, and nothing that it does disturbs a reader. */
final class TailWriter {
    /** A reader compares its key with each row of so many stretches of so many rows, in each hash table. */
    private static final int MOST_STRETCHES = 3;

    private static final int LONGEST_STRETCH = 64;

    private final TailLayout layout;
    private final IntFunction<@Nullable StringTable> strings;
    private final HashIndex byKey = new HashIndex();
    /** Empty if the key has one column. */
    private final HashIndex byFirstKeyColumn = new HashIndex();

    private final List<HashIndex> byColumn;
    private Piece[] pieces = {};
    private int count;
    private long firstPiece;
    private long pieceBytes;
    private long after;
    private long through;

    /** The row groups of the next batches that it has so far. A reader that is cancelled leaves them to the next. */
    private int groupsOfNext;

    /** @param strings the node's table for a column, by its id */
    TailWriter(TailLayout layout, long after, IntFunction<@Nullable StringTable> strings) {
        this.layout = layout;
        this.strings = strings;
        byColumn = layout.searched().stream().map(_ -> new HashIndex()).toList();
        this.after = after;
        through = after;
    }

    TailLayout layout() {
        return layout;
    }

    long after() {
        return after;
    }

    long through() {
        return through;
    }

    /** Whether these are the batches that it must be given next. */
    boolean expects(long afterBatch, long throughBatch) {
        return afterBatch == through
                && (groupsOfNext == 0 || pieces[count - 1].batches().through() == throughBatch);
    }

    Tail tail() {
        return new Tail(
                layout,
                after,
                through,
                pieces,
                count - groupsOfNext,
                firstPiece,
                byKey.tables(),
                (layout.keyColumnIds().size() == 1 ? byKey : byFirstKeyColumn).tables(),
                byColumn.stream().map(HashIndex::tables).toList());
    }

    long retainedBytes() {
        return pieceBytes
                + Stream.concat(Stream.of(byKey, byFirstKeyColumn), byColumn.stream())
                        .mapToLong(HashIndex::retainedBytes)
                        .sum();
    }

    /** Adds the batches' segments, and drops the oldest as far as the room demands. That may be all, these too. It may read the store. */
    void append(Piece.Batches batches, List<Part.Pending> segments, TableView view, long room) {
        int number = 0;
        for (Part.Pending segment : segments) {
            List<Group> groups = view.groups(segment);
            view.readAhead(groups, layout.columns());
            for (Group group : groups) {
                if (number++ == groupsOfNext) {
                    add(batches, segment.segment(), group);
                    groupsOfNext++;
                    while (count > 0 && retainedBytes() > room) {
                        dropThrough(pieces[0].batches().through());
                    }
                    if (count == 0) {
                        return;
                    }
                }
            }
        }
        groupsOfNext = 0;
        through = batches.through();
    }

    /** Forgets the changes up to a batch. If that lies ahead, it goes on from there. */
    void dropThrough(long batch) {
        int dropped = 0;
        for (; dropped < count && pieces[dropped].batches().through() <= batch; dropped++) {
            pieceBytes -= pieces[dropped].retainedBytes();
        }
        after = Math.max(after, batch);
        through = Math.max(through, batch);
        if (dropped > 0) {
            pieces = Arrays.copyOfRange(pieces, dropped, count);
            count -= dropped;
            groupsOfNext = Math.min(groupsOfNext, count);
            firstPiece += dropped;
            byKey.dropBefore(firstPiece);
            byFirstKeyColumn.dropBefore(firstPiece);
            byColumn.forEach(index -> index.dropBefore(firstPiece));
        }
    }

    /** All reading comes first, since the hash tables must not be left with a piece that the tail lacks. */
    private void add(Piece.Batches batches, Segment segment, Group group) {
        try (var scratch = new Scratch()) {
            List<Column> columns = layout.columns();
            var vectors = new ColumnVector[columns.size()];
            Arrays.setAll(vectors, i -> group.readOnce(columns.get(i), scratch));
            BytesVector operations =
                    segment.deadRows() == 0 ? null : (BytesVector) group.readOnce(ChangeColumns.OPERATION, scratch);
            int keyLength = layout.keyColumnIds().size();
            var packed = new TailColumn[vectors.length];
            Arrays.setAll(
                    packed,
                    i -> new TailColumn(
                            vectors[i],
                            i < keyLength || vectors[i] instanceof LongVector
                                    ? null
                                    : strings.apply(columns.get(i).id())));
            var piece = new Piece(batches, packed);

            long number = firstPiece + count;
            ColumnVector[] key = Arrays.copyOf(vectors, keyLength);
            long[] hidden = null;
            if (segment.kind() == Segment.Kind.REWRITES) {
                addKeys(key, number);
                hidden = operations == null ? null : hiddenRows(key, operations);
            }
            for (int i = 0; i < byColumn.size(); i++) {
                int place = TailLayout.placeIn(columns, layout.searched().get(i).id());
                addStretches(vectors[place], hidden, byColumn.get(i), number);
            }
            pieces = count < pieces.length ? pieces : Arrays.copyOf(pieces, 2 * count + 8);
            pieces[count++] = piece;
            pieceBytes += piece.retainedBytes();
        }
    }

    /** The rows that are deletes, or that the next one replaces. */
    private static long[] hiddenRows(ColumnVector[] key, BytesVector operations) {
        int rows = key[0].size();
        long[] hidden = Bits.allocate(rows);
        for (int row = 0; row < rows; row++) {
            if (ChangeColumns.operation(operations, row) == Operation.DELETE || (row + 1 < rows && repeats(key, row))) {
                Bits.set(hidden, row);
            }
        }
        return hidden;
    }

    /** A parent's few children take one entry. Where the first column has many rows, as a tenant does, each takes its own. */
    private void addKeys(ColumnVector[] key, long piece) {
        int rows = key[0].size();
        for (int first = 0, end = 1; first < rows; first = end++) {
            while (end < rows && Codes.equal(key[0], first, end)) {
                end++;
            }
            long hash = Codes.hash(Codes.of(key[0], first));
            Chains table = byKey.open(piece);
            if (key.length == 1 || (end - first <= LONGEST_STRETCH && !table.hasAtLeast(MOST_STRETCHES, hash))) {
                table.add(hash, piece, first, key.length == 1 ? 1 : end - first);
            } else {
                for (int row = first; row < end; row++) {
                    if (row + 1 == end || !repeats(key, row)) {
                        byKey.open(piece).add(Codes.hashOfKey(key, row), piece, row, 1);
                    }
                }
            }
            if (key.length > 1) {
                byFirstKeyColumn.open(piece).add(hash, piece, first, end - first);
            }
        }
    }

    private static boolean repeats(ColumnVector[] key, int row) {
        for (ColumnVector column : key) {
            if (!Codes.equal(column, row, row + 1)) {
                return false;
            }
        }
        return true;
    }

    private static void addStretches(ColumnVector values, long @Nullable [] hidden, HashIndex index, long piece) {
        int rows = values.size();
        for (int first = 0, end = 1; first < rows; first = end++) {
            if (hidden == null || !Bits.get(hidden, first)) {
                boolean isNull = values.isNull(first);
                while (end < rows
                        && (hidden == null || !Bits.get(hidden, end))
                        && values.isNull(end) == isNull
                        && (isNull || Codes.equal(values, first, end))) {
                    end++;
                }
                long code = isNull ? Codes.OF_NULL : Codes.of(values, first);
                index.open(piece).add(Codes.hash(code), piece, first, end - first);
            }
        }
    }
}
