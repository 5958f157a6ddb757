package io.tidewater.store.blob;

import com.google.common.collect.Lists;
import io.tidewater.store.namespace.BlobId;
import io.tidewater.store.namespace.NamespaceClient;
import io.tidewater.store.namespace.Placement;
import io.tidewater.store.namespace.Query;
import io.tidewater.store.namespace.Run;
import io.tidewater.store.namespace.StoredObject;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the copies on this node that need {@link Repair}, and the files that can go. One thread calls it. */
public final class Upkeep {
    /** How often {@link #step} should run. */
    public static final Duration PERIOD = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);
    private static final int PAGE = 1000;
    private static final int MOVES_PAGE = 64;
    private static final int SHARDS_PER_STEP = 4;
    private static final int FILES_PER_STEP = 32;
    /** Enough to overlap syncs and round trips, and few enough to leave the disk to clients. */
    private static final int PARALLEL_REPAIRS = 4;
    /** Reporting a lost copy moves no bytes, and reports that are sent together share the namespace's syncs. */
    private static final int PARALLEL_UNLISTINGS = 32;

    private final String self;
    private final Disk disk;
    private final NamespaceClient namespace;
    private final Tenure tenure;
    private final Function<Run, Repair> repairAs;
    private final Executor threads;
    private final Duration scrubInterval;
    private final LongAdder repairs = new LongAdder();
    private volatile boolean audited;
    /** The run that the audit is for. */
    private volatile @Nullable Run run;

    private volatile @Nullable String unmended;
    private volatile long unmendedAt;
    private boolean holdsAllListed;
    private int shardsAudited;
    private int nextShard;
    /** Starts anywhere, so that frequent restarts do not always scrub the same copies. */
    private BlobId scrubbedThrough = new BlobId(UUID.randomUUID(), 0);

    private double scrubCredit;
    private int holdings;

    public Upkeep(
            Tenure tenure,
            Disk disk,
            Copies copies,
            Peers peers,
            NamespaceClient namespace,
            Executor threads,
            Duration scrubInterval) {
        this.self = tenure.name();
        this.tenure = tenure;
        this.disk = disk;
        this.namespace = namespace;
        this.repairAs = run -> new Repair(self, run, disk, copies, peers, namespace);
        this.threads = threads;
        this.scrubInterval = scrubInterval;
    }

    /** Whether this node has compared its disk with the namespace since it last joined. */
    public boolean hasAudited() {
        return tenure.run().stream().allMatch(current -> current.equals(run)) && audited;
    }

    /** A damaged copy is tried again at every step, so one that was not mentioned lately has been mended. */
    public Optional<String> problem() {
        return Optional.ofNullable(unmended)
                .filter(_ ->
                        System.nanoTime() - unmendedAt < PERIOD.multipliedBy(10).toNanos());
    }

    public long repairs() {
        return repairs.sum();
    }

    public void step() throws IOException {
        Run current = tenure.run().orElse(null);
        if (current == null) {
            return;
        }
        if (!current.equals(run)) {
            audited = false;
            holdsAllListed = false;
            shardsAudited = 0;
            run = current;
        }
        if (!audited) {
            audit();
        }
        List<BlobId> suspects = disk.takeSuspects();
        if (!suspects.isEmpty()) {
            reconcile(namespace.inspect(suspects, null).live());
        }
        move();
        nextShard = sweepShards(nextShard, Math.min(nextShard + SHARDS_PER_STEP, Disk.SHARDS), FILES_PER_STEP)
                % Disk.SHARDS;
        scrub();
    }

    /**
     * The disk may be old or empty, so it may lack what the namespace lists, and hold what it does not. Progress
     * outlasts a failed request, or a namespace that times out now and then would never let the audit end.
     */
    private void audit() throws IOException {
        holdsAllListed = holdsAllListed || fetchMissing();
        while (holdsAllListed && shardsAudited < Disk.SHARDS) {
            // The node does not serve until the last request is answered.
            shardsAudited = sweepShards(shardsAudited, Disk.SHARDS, PAGE);
        }
        audited = holdsAllListed;
    }

    private boolean fetchMissing() throws IOException {
        boolean complete = true;
        List<Placement> page = namespace.holdings(self, BlobId.FIRST, PAGE).placements();
        while (!page.isEmpty()) {
            List<Placement> missing = page.stream()
                    .filter(placement -> !disk.hasFileOfRightSize(Blob.of(placement.object())))
                    .toList();
            Map<Boolean, List<Placement>> byFile = missing.stream()
                    .collect(Collectors.partitioningBy(
                            placement -> disk.hasFile(placement.object().blob())));
            reconcile(Objects.requireNonNull(byFile.get(false)), PARALLEL_UNLISTINGS);
            reconcile(Objects.requireNonNull(byFile.get(true)));
            // A listing that lost a race is still there, so only a pass that finds nothing missing is the last.
            complete &= missing.stream()
                    .allMatch(placement -> disk.hasFile(placement.object().blob()));
            page = namespace.holdings(self, last(page), PAGE).placements();
        }
        return complete;
    }

    private void move() throws IOException {
        List<Placement> page = namespace.moves(self, BlobId.FIRST, MOVES_PAGE).placements();
        while (!page.isEmpty()) {
            reconcile(page);
            page = namespace.moves(self, last(page), MOVES_PAGE).placements();
        }
    }

    /** Small shards share a request. Returns the first shard that was left out. */
    private int sweepShards(int from, int to, int enoughFiles) throws IOException {
        List<BlobId> files = new ArrayList<>();
        int shard = from;
        while (shard < to && files.size() < enoughFiles) {
            files.addAll(disk.list(shard++));
        }
        sweep(files);
        return shard;
    }

    /** Only the namespace can say that a file is dead. Its age proves nothing. */
    private void sweep(List<BlobId> found) throws IOException {
        for (List<BlobId> files : Lists.partition(found, PAGE)) {
            Query.Inspection inspection = namespace.inspect(files, self);
            for (BlobId dead : inspection.dead()) {
                disk.delete(dead);
            }
            reconcile(inspection.live());
        }
    }

    /** Reads every copy once in each interval, a little at each step. */
    private void scrub() throws IOException {
        scrubCredit = Math.min(PAGE, scrubCredit + (double) holdings * PERIOD.toMillis() / scrubInterval.toMillis());
        int due = (int) scrubCredit;
        if (due == 0 && holdings > 0 && nextShard != 0) {
            return; // The count of holdings is refreshed once in each round of sweeps.
        }
        Query.Page page = namespace.holdings(self, scrubbedThrough, due);
        holdings = page.total();
        scrubCredit -= page.placements().size();
        if (due > 0) {
            reconcile(page.placements().stream()
                    .filter(placement -> !disk.vouchFor(Blob.of(placement.object())))
                    .toList());
            scrubbedThrough = page.placements().size() < due ? BlobId.FIRST : last(page.placements());
        }
    }

    private void reconcile(List<Placement> placements) {
        reconcile(placements, PARALLEL_REPAIRS);
    }

    private void reconcile(List<Placement> placements, int atOnce) {
        var next = new AtomicInteger();
        Runnable worker = () -> {
            for (int i = next.getAndIncrement(); i < placements.size(); i = next.getAndIncrement()) {
                reconcile(placements.get(i));
            }
        };
        CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(worker, threads))
                        .limit(Math.min(atOnce, placements.size()))
                        .toArray(CompletableFuture[]::new))
                .join();
    }

    private void reconcile(Placement placement) {
        try {
            repairAs.apply(Objects.requireNonNull(run)).reconcile(placement);
            repairs.increment();
        } catch (IOException e) {
            StoredObject object = placement.object();
            // A file that has gone is no damage: its object may have been deleted since the placement was read.
            if (object.holders().contains(self) && !disk.vouchFor(Blob.of(object)) && disk.hasFile(object.blob())) {
                disk.suspect(object.blob());
                unmended = "Its copy of %s is damaged, and cannot be mended yet. %s"
                        .formatted(object.key(), e.getMessage());
                unmendedAt = System.nanoTime();
            }
            LOG.debug("Will try {} again: {}", placement.object().key(), e.getMessage());
        }
    }

    private static BlobId last(List<Placement> page) {
        return page.getLast().object().blob();
    }
}
