package io.tidewater.apply.strays;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.keys.ColumnCache;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.MirrorState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The duty that does for strays all that needs the runs' pages, so that applying never waits for it. */
public final class StrayKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(StrayKeeper.class);
    private static final Duration POLL = Duration.ofMillis(250);

    private final Workbench bench;
    private final Committer committer;
    private final StrayBook book;
    private final ColumnCache columns;
    private final DeleteVectors vectors;
    private final Map<ChildIndex.Name, IndexKeeper> keepers = new ConcurrentHashMap<>();

    public StrayKeeper(
            Workbench bench, Committer committer, StrayBook book, ColumnCache columns, DeleteVectors vectors) {
        this.bench = bench;
        this.committer = committer;
        this.book = book;
        this.columns = columns;
        this.vectors = vectors;
    }

    public static long listed(MirrorState state) {
        return ChildIndex.all(state)
                .mapToLong(child -> child.strays().listed().size())
                .sum();
    }

    /** Of the indexes that can have strays. */
    public static long unvouchedRuns(MirrorState state) {
        return ChildIndex.all(state)
                .flatMap(child -> child.index().runs().values().stream()
                        .filter(run -> !child.strays().vouchesFor(run)))
                .count();
    }

    /** Returns how long to wait before the next step. */
    public Duration step() {
        List<ChildIndex.Name> names =
                ChildIndex.all(committer.state()).map(ChildIndex::name).toList();
        keepers.keySet().retainAll(Set.copyOf(names));
        for (ChildIndex.Name name : names) {
            try {
                keepers.computeIfAbsent(name, _ -> new IndexKeeper(bench, committer, book, columns, vectors, name))
                        .step();
            } catch (MissingFileException | CorruptDataException e) {
                // Cleanup may have overtaken it, and otherwise the run is soon taken out of its index.
                LOG.debug("Strays will be looked for again", e);
                bench.report(e);
            }
        }
        return POLL;
    }

    /** Whether the run should be written again from its files. Any thread may ask. */
    public boolean needsNewLabels(IndexRun run) {
        return keepers.values().stream().anyMatch(keeper -> keeper.needsNewLabels(run));
    }
}
