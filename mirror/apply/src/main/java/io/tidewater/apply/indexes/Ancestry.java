package io.tidewater.apply.indexes;

import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The way from a child table to its tenants, which it finds in its ancestors' target files. */
record Ancestry(List<Step> steps) {
    record Step(TableState table, Column join, Column next) {
        /** Whether a value has one row at most, or one in each shard. */
        boolean joinsKey() {
            return table.schema().sourceKeyIds().equals(List.of(join.id()));
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Ancestry.class);
    private static final int MANY_MISSING = 100;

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

    /** The most heap that the search takes for each value by which children refer to their parents. */
    int bytesPerCode() {
        return steps.stream()
                .mapToInt(step -> 18
                        + (step.table.schema().isSharded() ? 56 : 0)
                        + (step.join.type().isLong() ? 0 : 8)
                        + (steps.size() > 1 ? 8 : 0))
                .sum();
    }

    /** Whether the rows of this child have their ancestors in their own shards. */
    boolean isByShard(TableSchema child) {
        return child.isSharded()
                && !steps.isEmpty()
                && steps.stream().allMatch(step -> step.table.schema().isSharded());
    }

    /** Whether a table on the way has only some of its rows so far. */
    boolean isBeingCopied() {
        return steps.stream().anyMatch(step -> step.table.copying());
    }

    /**
     * Finds the labels for what some children refer to.
     *
     * @param near when the children were written
     */
    CodeMap label(Workbench bench, DeleteVectors vectors, KeyDisk disk, Referred referred, Lineage near, int threads) {
        Optional<Referred> above =
                Optional.of(new Referred(bench.limits(), referred.byShard)).filter(_ -> steps.size() > 1);
        var search = new ParentSearch(bench, vectors, disk, steps.getFirst(), referred, above, threads);
        CodeMap links = search.answers();
        try {
            search.run(near);
        } catch (MissingFileException | CorruptDataException e) {
            LOG.info("Some rows get no tenant for now: {}", e.getMessage());
        }
        if (links.open() >= MANY_MISSING) {
            LOG.info(
                    "The children of {} parents that were not found by {}.{} lie under no tenant",
                    links.open(),
                    steps.getFirst().table.schema().name(),
                    steps.getFirst().join.name());
        }
        above.ifPresent(next -> links.follow(
                new Ancestry(steps.subList(1, steps.size())).label(bench, vectors, disk, next, near, threads)));
        return links;
    }
}
