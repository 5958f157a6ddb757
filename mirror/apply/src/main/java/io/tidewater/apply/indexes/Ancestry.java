package io.tidewater.apply.indexes;

import com.google.common.collect.Lists;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the tenants of a child table's rows in its ancestors' target files. Labels are hints, so its work is bounded by the
 * children that it is asked about: it reads the parents that were written nearest to them first, and the rest only for many.
 */
record Ancestry(List<Step> steps) {
    record Step(TableState table, Column join, Column next) {}

    private static final Logger LOG = LoggerFactory.getLogger(Ancestry.class);

    private static final int NEAR_PARENTS_PER_CODE = 32;

    /** It reads all the rest if that is no more than this for each code that it still lacks, which costs about as much as two entries. */
    private static final int FAR_PARENTS_PER_CODE = 256;

    private static final int FILES_AT_ONCE = 8;

    /** Empty if the index no longer fits the tables. */
    static Optional<Ancestry> of(MirrorState state, TableState table, IndexDefinition index) {
        return table.schema()
                .column(index.columnId())
                .filter(_ -> index.fits(table.schema()))
                .flatMap(column -> of(state, column, index.ancestors()));
    }

    /** Empty if a table or column on the way is gone, or their types cannot be joined by codes. */
    static Optional<Ancestry> of(MirrorState state, Column referring, List<Ancestor> ancestors) {
        List<Step> steps = new ArrayList<>();
        for (Ancestor ancestor : ancestors) {
            TableState table = state.tables().get(ancestor.tableId());
            if (table == null) {
                return Optional.empty();
            }
            Column below = steps.isEmpty() ? referring : steps.getLast().next;
            Optional<Column> join = coded(table, ancestor.joinColumnId())
                    .filter(column -> Labels.hasCodes(below.type())
                            && column.type().isLong() == below.type().isLong());
            Optional<Column> next = coded(table, ancestor.nextColumnId());
            if (join.isEmpty() || next.isEmpty()) {
                return Optional.empty();
            }
            steps.add(new Step(table, join.get(), next.get()));
        }
        return Optional.of(new Ancestry(steps));
    }

    private static Optional<Column> coded(TableState table, int columnId) {
        return table.schema().column(columnId).filter(column -> Labels.hasCodes(column.type()));
    }

    /** Two ways that end in columns of one name most likely place rows alike, so one index serves both. */
    boolean hasTenantsOf(Ancestry other) {
        return (steps.isEmpty() || other.steps.isEmpty())
                ? steps.isEmpty() == other.steps.isEmpty()
                : steps.getLast().next.name().equals(other.steps.getLast().next.name());
    }

    /** Whether a table on the way has only some of its rows so far. */
    boolean isBeingCopied() {
        return steps.stream().anyMatch(step -> step.table.copying());
    }

    /**
     * Answers the codes of the children's values with labels.
     *
     * @param ranges together they hold those values
     * @param near when the children were written
     */
    void label(Workbench bench, DeleteVectors vectors, CodeMap links, List<ColumnStats> ranges, Lineage near) {
        var search = new Search(bench, steps.getFirst(), links, ranges);
        try {
            search.run(vectors, near);
        } catch (MissingFileException | CorruptDataException e) {
            LOG.info("Some rows get no tenant for now: {}", e.getMessage());
        }
        if (steps.size() > 1) {
            new Ancestry(steps.subList(1, steps.size())).label(bench, vectors, search.found, search.foundRanges, near);
            links.follow(search.found);
        }
    }

    private static final class Search {
        private final Workbench bench;
        private final Step step;
        private final CodeMap wanted;
        private final List<ColumnStats> ranges;
        private final CodeMap found = new CodeMap();
        private final List<ColumnStats> foundRanges = new ArrayList<>();
        private long nearRowsLeft;
        private long unreadRows;
        private boolean readsAll;

        Search(Workbench bench, Step step, CodeMap wanted, List<ColumnStats> ranges) {
            this.bench = bench;
            this.step = step;
            this.wanted = wanted;
            this.ranges = ranges;
            nearRowsLeft = 2 * bench.limits().sliceRows() + (long) NEAR_PARENTS_PER_CODE * wanted.open();
        }

        void run(DeleteVectors vectors, Lineage near) {
            List<TargetFile> files = step.table.files().values().stream()
                    .filter(file -> mayMatch(file.file().stats(step.join)))
                    .sorted(Comparator.comparingLong(file -> distance(file.lineage(), near)))
                    .toList();
            unreadRows = files.stream().mapToLong(file -> file.file().rows()).sum();
            for (List<TargetFile> some : Lists.partition(files, FILES_AT_ONCE)) {
                for (GroupReader reader : bench.request(some, file -> new GroupReader(bench, vectors, file))) {
                    nearRowsLeft -= GroupReader.ROWS_PER_FILE;
                    List<RowGroup> groups = reader.groups().reversed().stream()
                            .filter(group -> mayMatch(group.stats(step.join)))
                            .toList();
                    reader.read(groups, List.of(step.join, step.next), this::consult);
                    if (isOver()) {
                        return;
                    }
                }
            }
        }

        private boolean consult(RowGroup group, RowBlock parents, int[] live) {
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
                foundRanges.add(group.stats(step.next));
            }
            nearRowsLeft -= group.rows();
            unreadRows -= group.rows();
            return !isOver();
        }

        private boolean isOver() {
            readsAll |= nearRowsLeft <= 0 && unreadRows <= (long) FAR_PARENTS_PER_CODE * wanted.open();
            return wanted.open() == 0 || (nearRowsLeft <= 0 && !readsAll);
        }

        private boolean mayMatch(ColumnStats parents) {
            return ranges.stream().anyMatch(children -> reaches(parents, children) && reaches(children, parents));
        }

        private boolean reaches(ColumnStats upward, ColumnStats other) {
            Value most = upward.max();
            Value least = other.min();
            return least != null
                    && (most == null || ValueOrder.of(step.join.type()).compare(most, least) >= 0);
        }

        private static long distance(Lineage one, Lineage other) {
            return Math.max(
                    one.firstPosition().value() - other.lastPosition().value(),
                    other.firstPosition().value() - one.lastPosition().value());
        }
    }
}
