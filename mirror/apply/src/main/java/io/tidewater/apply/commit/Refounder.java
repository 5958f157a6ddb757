package io.tidewater.apply.commit;

import io.tidewater.apply.indexes.CommandedIndexes;
import io.tidewater.apply.work.Workbench;
import io.tidewater.log.Chain;
import io.tidewater.log.Entry;
import io.tidewater.log.Epoch;
import io.tidewater.table.history.Histories;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Checkpoint;
import io.tidewater.table.state.CheckpointCodec;
import io.tidewater.table.state.Control;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Progress;
import io.tidewater.table.state.Span;
import io.tidewater.table.state.VacatedNames;
import io.tidewater.table.state.VersionEntry;
import io.tidewater.table.state.VersionReader;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.pcollections.HashTreePMap;
import org.pcollections.TreePMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins the version log again once capture has begun the metalog again. Cleanup then finds all older objects unused. */
public final class Refounder {
    private static final Logger LOG = LoggerFactory.getLogger(Refounder.class);

    /** No entry adds so many files, so no earlier version has used the ids that follow. */
    private static final long FILE_IDS_PER_VERSION = 1 << 20;

    private final Workbench bench;
    private final String name;
    private final Chain metalog;
    private final Chain versions;
    private final Supplier<Control> control;

    /** @param control gives the state from which the stored requests to pause or resume can be taken up */
    public Refounder(Workbench bench, String name, UUID mirror, Supplier<Control> control) {
        this.bench = bench;
        this.name = name;
        this.control = control;
        metalog = Metalog.chain(bench.store(), bench.environment(), mirror);
        versions = new Chain(bench.store(), bench.environment(), VersionReader.CHAIN, mirror);
    }

    /**
     * Applies the metalog's foundation to an empty state, unless there is none or it has been applied. That fences every committer.
     *
     * @param known the last state that this node could load, whose commanded indexes stay
     * @return whether it wrote a version
     */
    public boolean follow(MirrorState known) {
        Entry foundation = metalog.foundation().orElse(null);
        Entry head = foundation == null ? null : versions.head().orElse(null);
        if (foundation == null || head == null) {
            return false;
        }
        VersionEntry last = VersionEntry.decode(head.payload());
        if (last.applied().batch().isAtOrAfter(foundation.slot())) {
            return false;
        }
        Epoch epoch = head.epoch().next();
        Span span = Span.of(foundation, MetalogEntry.decode(foundation.payload()));
        var base = new MirrorState(
                head.slot(),
                head.epoch(),
                name,
                last.clockMillis(),
                Checkpoint.NONE,
                control.get(),
                new Progress(
                        foundation.slot().previous(),
                        foundation.epoch(),
                        Watermark.START,
                        span.end().totalRows()),
                head.slot().value() * FILE_IDS_PER_VERSION,
                Attributes.NONE,
                TreePMap.empty(),
                lostFeeds(span),
                Histories.NONE,
                TreePMap.empty(),
                TreePMap.empty(),
                HashTreePMap.empty());
        var checkpoint = new Checkpoint(
                head.slot(),
                new ObjectNames.Owner(epoch.value(), 0)
                        .key(ObjectNames.CHECKPOINTS, bench.environment().newId() + "-"),
                1);
        bench.create(checkpoint.objects().getFirst(), CheckpointCodec.encode(base));
        List<Change> changes = Stream.concat(
                        Stream.of(
                                new Change.Compacted(span),
                                new Change.Applied(foundation.slot().value())),
                        CommandedIndexes.keptFrom(known, span))
                .toList();
        var entry = new VersionEntry(name, last.clockMillis(), checkpoint, span.end(), changes);
        boolean founded = versions.found(head.slot().next(), epoch, entry.encode());
        if (founded) {
            LOG.warn("Beginning the tables again at batch {}, as capture has done with the metalog", foundation.slot());
        }
        return founded;
    }

    /** Whoever followed a feed under one of these names has to start anew. */
    private static VacatedNames lostFeeds(Span foundation) {
        VacatedNames names = VacatedNames.NONE;
        for (SchemaChange change : foundation.schemaChanges()) {
            if (change instanceof SchemaChange.Define define) {
                names = names.plus(
                        define.table(),
                        new VacatedNames.Vacancy(
                                0,
                                Commit.NONE,
                                new Commit(
                                        define.position(),
                                        foundation.end().head().commitTimeMicros())));
            }
        }
        return names;
    }
}
