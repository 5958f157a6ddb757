package io.tidewater.engine.spread;

import com.google.common.base.Suppliers;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Environment;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Role;
import io.tidewater.base.Threads;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.ShareWorker;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ColumnTotals;
import io.tidewater.scan.PartialAggregate;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.cache.Waits;
import io.tidewater.scan.run.SplitRunner;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Split;
import io.tidewater.table.parquet.ParquetWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a scan into shares, which each node takes as fast as it finishes them. When none is left, this node also runs
 * those that peers still have, and the first result for a share counts. So a peer that fails or stalls costs only time.
 */
public final class SpreadScans {
    private static final Logger LOG = LoggerFactory.getLogger(SpreadScans.class);
    private static final ThreadFactory THREADS = Thread.ofPlatform()
            .name("share-", 0)
            .uncaughtExceptionHandler(Threads::taskFailed)
            .daemon()
            .factory();
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);
    private static final int SHARES_PER_THREAD = 4;

    /** About two seconds' work, of which the first waits for the store are a small part. */
    private static final int MAX_SHARE_GROUPS = 2048;

    /** A split, with what this node runs its shares through. */
    public record Planned(Split split, SplitRunner runner) {}

    private record Share(Split split, CompletableFuture<ColumnTotals> totals) {}

    private final LocalShares local;
    private final List<ShareRunner> peers;
    private final Environment environment;

    public SpreadScans(LocalShares local, List<ShareRunner> peers, Environment environment) {
        this.local = local;
        this.peers = peers;
        this.environment = environment;
    }

    public static SpreadScans of(NodeContext context, Supplier<Optional<SplitRunner>> runner) {
        Environment environment = context.environment();
        Supplier<SSLContext> tls = Suppliers.memoize(() ->
                ClusterTls.forHost(context.config(), context.self().host()).context());
        // More than a heavy query gets, since a share often waits for the store, and runs at a low priority.
        int threads = EngineLimits.of(context).heavyThreads() + 2;
        return new SpreadScans(
                new LocalShares(
                        runner,
                        new ShareWorker(context, threads),
                        context.metrics().counter("scan_shares"),
                        threads),
                context.config().nodes(Role.QUERY).stream()
                        .filter(node -> !node.name().equals(context.self().name()))
                        .<ShareRunner>map(node -> new PeerShares(node, tls.get(), environment))
                        .toList(),
                environment);
    }

    /** What runs the shares that peers send. */
    public ShareRunner local() {
        return local;
    }

    /** The request's split, if that is too large for the caches. Any other is best run here, where it is or will be cached. */
    public Optional<Planned> plan(Snapshot snapshot, ScanRequest request) {
        return local.runner()
                .flatMap(runner -> Optional.of(snapshot.plan(request))
                        .filter(runner::wouldSweep)
                        .map(split -> new Planned(split, runner)));
    }

    public ColumnTotals totals(Planned scan, Cancellation cancellation) {
        Split split = scan.split;
        long groups = split.rows() / ParquetWriter.ROW_GROUP_ROWS;
        long wanted = (long) SHARES_PER_THREAD * local.threads() * (1 + peers.size());
        // The newest files go first, because they are the first to be replaced and deleted.
        List<Share> shares = split.divided(Math.clamp(groups / wanted, 1, MAX_SHARE_GROUPS)).reversed().stream()
                .map(share -> new Share(share, new CompletableFuture<>()))
                .toList();
        var job = new Job(shares);
        try {
            for (int i = 0; i < local.threads(); i++) {
                THREADS.newThread(() -> job.workHere(local.through(scan.runner)))
                        .start();
                peers.forEach(peer -> environment.io().execute(() -> job.workOn(peer)));
            }
            while (!environment.await(job.ended, CHECK_INTERVAL)) {
                cancellation.check();
            }
            Waits.outcome(job.ended);
        } finally {
            job.ended.cancel(false);
        }
        PartialAggregate<ColumnTotals> sum = ColumnTotals.of(split.columns().size());
        return shares.stream().map(share -> share.totals.join()).reduce(sum.empty(), sum::merge);
    }

    private static final class Job {
        final CompletableFuture<?> ended;
        private final Queue<Share> untaken;
        private final Queue<Share> givenAway = new ArrayDeque<>();

        Job(List<Share> shares) {
            untaken = new ArrayDeque<>(shares);
            ended = CompletableFuture.allOf(shares.stream().map(Share::totals).toArray(CompletableFuture[]::new));
        }

        void workHere(ShareRunner here) {
            for (Share share; !ended.isDone() && (share = next(false)) != null; ) {
                try {
                    run(share, here);
                } catch (RuntimeException | Error e) {
                    if (!share.totals.isDone()) {
                        ended.completeExceptionally(e);
                    }
                }
            }
        }

        void workOn(ShareRunner peer) {
            try {
                for (Share share; !ended.isDone() && (share = next(true)) != null; ) {
                    run(share, peer);
                }
            } catch (RuntimeException e) {
                LOG.debug("A peer did not finish its share", e);
            }
        }

        private synchronized @Nullable Share next(boolean forPeer) {
            Share share = untaken.poll();
            if (share != null && forPeer) {
                givenAway.add(share);
            }
            return share != null || forPeer ? share : givenAway.poll();
        }

        private void run(Share share, ShareRunner worker) {
            Cancellation unwanted = () -> {
                if (ended.isDone() || share.totals.isDone()) {
                    throw new CancellationException();
                }
            };
            unwanted.check();
            share.totals.complete(worker.totals(share.split, unwanted));
        }
    }
}
