package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Workbench;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Looks for some codes in one ancestor's target files. Labels are hints, so its work is bounded. It first reads the rows that
 * were written nearest to the children. For the codes that it then lacks, it reads the row groups whose bounds allow them: all
 * such groups if the codes are many, and otherwise a few thousand at most.
 */
final class ParentSearch {
    private static final int NEAR_PARENTS_PER_CODE = 32;

    /** Reading so many costs about as much as writing two entries. */
    private static final int FAR_PARENTS_PER_CODE = 256;

    /** For fewer codes it reads up to so many slices of a million rows, if bounds can tell where each lies. */
    private static final int FAR_SLICES = 32;

    private static final int FAR_GROUPS_PER_CODE = 32;
    private static final int FILES_AT_ONCE = 8;

    private final Workbench bench;
    private final DeleteVectors vectors;
    private final Ancestry.Step step;
    private final CodeMap wanted;
    private final List<ColumnStats> ranges;
    private final CodeMap found = new CodeMap();
    private final List<ColumnStats> foundRanges = new ArrayList<>();
    /** Ascending, if codes are the values themselves. Some may have been answered since. */
    private long[] open;

    private long rowsLeft;

    /** @param ranges together they hold the values that have the wanted codes */
    ParentSearch(Workbench bench, DeleteVectors vectors, Ancestry.Step step, CodeMap wanted, List<ColumnStats> ranges) {
        this.bench = bench;
        this.vectors = vectors;
        this.step = step;
        this.wanted = wanted;
        this.ranges = ranges;
        open = hasOrderedCodes() ? wanted.asked().sorted().toArray() : new long[0];
    }

    /** The answers, which the next ancestor is asked for. */
    CodeMap found() {
        return found;
    }

    List<ColumnStats> foundRanges() {
        return foundRanges;
    }

    /** @param near when the children were written */
    void run(Lineage near) {
        List<TargetFile> rest = readNear(step.table().files().values().stream()
                .sorted(Comparator.comparingLong(file -> distance(file.lineage(), near)))
                .toList());
        long rows = rest.stream().mapToLong(file -> file.file().rows()).sum();
        long forFew = Math.min(
                FAR_SLICES * bench.limits().sliceRows(),
                (long) FAR_GROUPS_PER_CODE * ParquetWriter.ROW_GROUP_ROWS * wanted.open());
        rowsLeft =
                rows <= (long) FAR_PARENTS_PER_CODE * wanted.open() ? Long.MAX_VALUE : hasOrderedCodes() ? forFew : 0;
        // Most rows never change, and files of inserts have the tighter bounds.
        readFar(rest.stream()
                .sorted(Comparator.comparing(file -> file.lineage().kind() != Segment.Kind.INSERTS))
                .toList());
    }

    /** Returns the files that may hold the codes that are left. */
    private List<TargetFile> readNear(List<TargetFile> files) {
        rowsLeft = 2 * bench.limits().sliceRows() + (long) NEAR_PARENTS_PER_CODE * wanted.open();
        Deque<TargetFile> unread = new ArrayDeque<>(files);
        List<TargetFile> unfinished = new ArrayList<>();
        while (!unread.isEmpty() && goesOn()) {
            List<TargetFile> some = takeSome(unread);
            List<GroupReader> readers = bench.request(some, file -> new GroupReader(bench, vectors, file));
            for (int i = 0; i < some.size(); i++) {
                if (!read(readers.get(i))) {
                    unfinished.add(some.get(i));
                }
                forgetAnswered();
            }
        }
        return Stream.concat(unfinished.stream(), unread.stream())
                .filter(this::mayMatch)
                .toList();
    }

    private void readFar(List<TargetFile> files) {
        Deque<TargetFile> unread = new ArrayDeque<>(files);
        while (!unread.isEmpty() && goesOn()) {
            bench.request(takeSome(unread), file -> read(new GroupReader(bench, vectors, file)));
            forgetAnswered();
        }
    }

    private List<TargetFile> takeSome(Deque<TargetFile> unread) {
        List<TargetFile> some = new ArrayList<>();
        while (some.size() < FILES_AT_ONCE && !unread.isEmpty()) {
            Optional.of(unread.remove()).filter(this::mayMatch).ifPresent(some::add);
        }
        return some;
    }

    /** Returns whether it got to the file's end. */
    private boolean read(GroupReader reader) {
        return spend(GroupReader.ROWS_PER_FILE)
                && reader.read(
                        reader.groups().reversed().stream()
                                .filter(group -> mayMatch(group.stats(step.join())))
                                .toList(),
                        List.of(step.join(), step.next()),
                        this::consult);
    }

    private synchronized boolean consult(RowGroup group, RowBlock parents, int[] live) {
        long[] joins = Labels.codes(parents.column(0));
        long[] nexts = Labels.codes(parents.column(1));
        boolean any = false;
        for (int row : live) {
            if (!parents.column(0).isNull(row)
                    && !parents.column(1).isNull(row)
                    && wanted.answer(joins[row], nexts[row])) {
                any |= found.ask(nexts[row]);
            }
        }
        if (any) {
            foundRanges.add(group.stats(step.next()));
        }
        return spend(group.rows());
    }

    private synchronized boolean spend(long rows) {
        rowsLeft -= rows;
        return goesOn();
    }

    private boolean goesOn() {
        return wanted.open() > 0 && rowsLeft > 0;
    }

    private void forgetAnswered() {
        if (open.length > wanted.open()) {
            open = Arrays.stream(open).filter(wanted::isOpen).toArray();
        }
    }

    private boolean hasOrderedCodes() {
        return step.join().type().isLong();
    }

    private boolean mayMatch(TargetFile file) {
        return wanted.open() > 0 && mayMatch(file.file().stats(step.join()));
    }

    private boolean mayMatch(ColumnStats parents) {
        if (parents.min() instanceof Value.OfLong(long min) && parents.max() instanceof Value.OfLong(long max)) {
            int place = Arrays.binarySearch(open, min);
            return place >= 0 || (~place < open.length && open[~place] <= max);
        }
        return ranges.stream().anyMatch(children -> reaches(parents, children) && reaches(children, parents));
    }

    private boolean reaches(ColumnStats upward, ColumnStats other) {
        Value most = upward.max();
        Value least = other.min();
        return least != null
                && (most == null || ValueOrder.of(step.join().type()).compare(most, least) >= 0);
    }

    private static long distance(Lineage one, Lineage other) {
        return Math.max(
                one.firstPosition().value() - other.lastPosition().value(),
                other.firstPosition().value() - one.lastPosition().value());
    }
}
