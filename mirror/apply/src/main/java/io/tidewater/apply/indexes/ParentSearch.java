package io.tidewater.apply.indexes;

import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Looks for some codes in one ancestor's target files. Labels are hints, so its work is bounded. It first reads the rows that
 * were written nearest to the children. If it then lacks many codes, it reads all row groups whose bounds allow them. Fewer are
 * looked up by key, or else, if they are numbers, in a few thousand row groups at most.
 */
final class ParentSearch {
    private static final int NEAR_PARENTS_PER_CODE = 32;

    /** Reading so many costs about as much as writing two entries. */
    private static final int FAR_PARENTS_PER_CODE = 256;

    /** For fewer codes it reads up to so many slices of a million rows, if bounds can tell where each lies. */
    private static final int FAR_SLICES = 32;

    private static final int FAR_GROUPS_PER_CODE = 32;

    /** Each may take a few requests. */
    private static final int MOST_LOOKED_UP = 1 << 16;

    private static final int FILES_AT_ONCE = 8;

    /** So many codes are worth reading one more near file at once, although the others may answer them all. */
    private static final int CODES_PER_NEAR_FILE = 1 << 17;

    private final Workbench bench;
    private final DeleteVectors vectors;
    private final KeyDisk disk;
    private final Ancestry.Step step;
    private final Referred referred;
    private final CodeMap wanted;
    private final Predicate<ColumnStats> mayBeReferred;
    private final int threads;
    private final AtomicLong rowsLeft = new AtomicLong();

    /** What the next ancestor is asked for. Empty if this one has the tenants. */
    private final Optional<Referred> found;

    ParentSearch(
            Workbench bench,
            DeleteVectors vectors,
            KeyDisk disk,
            Ancestry.Step step,
            Referred referred,
            Optional<Referred> found,
            int threads) {
        this.bench = bench;
        this.vectors = vectors;
        this.disk = disk;
        this.step = step;
        this.referred = referred;
        this.found = found;
        this.threads = threads;
        wanted = new CodeMap(
                referred.takeCodes(bench, threads),
                !hasOrderedCodes(),
                found.isPresent() && (referred.byShard || !step.next().type().isLong()),
                referred.byShard);
        mayBeReferred = referred.mayLieIn(step.join().type());
    }

    CodeMap answers() {
        return wanted;
    }

    /** @param near when the children were written */
    void run(Lineage near) {
        List<TargetFile> rest = readNear(step.table().files().values().stream()
                .sorted(Comparator.comparingLong(file -> distance(file.lineage(), near)))
                .toList());
        long rows = rest.stream().mapToLong(file -> file.file().rows()).sum();
        boolean areMany = rows <= (long) FAR_PARENTS_PER_CODE * wanted.open();
        if (!areMany && step.joinsKey()) {
            new KeyedParents(bench, vectors, disk, step, referred.byShard)
                    .find(
                            referred.openIn(wanted, MOST_LOOKED_UP),
                            (group, parents) -> consult(
                                    group,
                                    parents,
                                    IntStream.range(0, parents.size()).toArray()));
            return;
        }
        long forFew = Math.min(
                FAR_SLICES * bench.limits().sliceRows(),
                (long) FAR_GROUPS_PER_CODE * ParquetWriter.ROW_GROUP_ROWS * wanted.open());
        rowsLeft.set(areMany ? Long.MAX_VALUE : step.join().type().isLong() ? forFew : 0);
        // Most rows never change, and files of inserts have the tighter bounds.
        readFar(rest.stream()
                .sorted(Comparator.comparing(file -> file.lineage().kind() != Segment.Kind.INSERTS))
                .toList());
    }

    /** Returns the files that may hold the codes that are left. */
    private List<TargetFile> readNear(List<TargetFile> files) {
        rowsLeft.set(2 * bench.limits().sliceRows() + (long) NEAR_PARENTS_PER_CODE * wanted.open());
        int width = Math.clamp(wanted.open() / CODES_PER_NEAR_FILE, 1, threads);
        Deque<TargetFile> unread = new ArrayDeque<>(files);
        List<TargetFile> unfinished = new ArrayList<>();
        while (!unread.isEmpty() && goesOn()) {
            List<TargetFile> some = takeSome(unread, FILES_AT_ONCE * width);
            List<Boolean> finished = bench.computeAside(
                    bench.request(some, file -> new GroupReader(bench, vectors, file)), width, this::read);
            IntStream.range(0, some.size()).filter(i -> !finished.get(i)).forEach(i -> unfinished.add(some.get(i)));
        }
        return Stream.concat(unfinished.stream(), unread.stream())
                .filter(this::mayMatch)
                .toList();
    }

    private void readFar(List<TargetFile> files) {
        Deque<TargetFile> unread = new ArrayDeque<>(files);
        while (!unread.isEmpty() && goesOn()) {
            bench.request(
                    takeSome(unread, Math.max(FILES_AT_ONCE, threads)),
                    file -> read(new GroupReader(bench, vectors, file)));
        }
    }

    private List<TargetFile> takeSome(Deque<TargetFile> unread, int count) {
        List<TargetFile> some = new ArrayList<>();
        while (some.size() < count && !unread.isEmpty()) {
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
                        referred.byShard
                                ? List.of(step.join(), step.next(), TableSchema.SHARD)
                                : List.of(step.join(), step.next()),
                        this::consult);
    }

    private boolean consult(RowGroup group, RowBlock parents, int[] live) {
        Codes joins = Codes.of(parents, referred.byShard);
        Codes nexts = found.isEmpty() ? new Codes(parents.column(1), null) : joins.with(parents.column(1));
        int[] firsts = wanted.answer(joins, nexts, live, found.isEmpty());
        found.ifPresent(next -> next.add(nexts, firsts, group.stats(step.next())));
        return spend(group.rows());
    }

    private boolean spend(long rows) {
        rowsLeft.addAndGet(-rows);
        return goesOn();
    }

    private boolean goesOn() {
        return wanted.open() > 0 && rowsLeft.get() > 0;
    }

    private boolean hasOrderedCodes() {
        return step.join().type().isLong() && !referred.byShard;
    }

    private boolean mayMatch(TargetFile file) {
        return wanted.open() > 0 && mayMatch(file.file().stats(step.join()));
    }

    private boolean mayMatch(ColumnStats parents) {
        return (hasOrderedCodes()
                        && parents.min() instanceof Value.OfLong(long min)
                        && parents.max() instanceof Value.OfLong(long max))
                ? wanted.isAnyOpen(min, max)
                : mayBeReferred.test(parents);
    }

    private static long distance(Lineage one, Lineage other) {
        return Math.max(
                one.firstPosition().value() - other.lastPosition().value(),
                other.firstPosition().value() - one.lastPosition().value());
    }
}
