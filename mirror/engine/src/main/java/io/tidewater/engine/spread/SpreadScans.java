package io.tidewater.engine.spread;

import io.tidewater.base.NodeContext;
import io.tidewater.base.peer.CallKind;
import io.tidewater.base.peer.QueryPeers;
import io.tidewater.engine.EngineLimits;
import io.tidewater.engine.worker.ShareWorker;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ColumnTotals;
import io.tidewater.scan.PartialAggregate;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.run.SplitRunner;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.SplitCodec;
import io.tidewater.table.parquet.ParquetWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Has all query nodes work out the totals of a scan that is too large for the caches, in shares of its files. */
public final class SpreadScans {
    private static final Crew.Calls<Split, ColumnTotals> CALLS =
            new Crew.Calls<>(new CallKind(16, CallKind.Traffic.BULK), SplitCodec::encode, ColumnTotals::decode);

    private static final int SHARES_PER_THREAD = 4;

    /** About two seconds' work, of which the first waits for the store are a small part. */
    private static final int MAX_SHARE_GROUPS = 2048;

    /** A split, with what this node runs its shares through. */
    public record Planned(Split split, SplitRunner runner) {}

    private final NodeContext context;
    private final QueryPeers peers;
    private final LocalShares local;

    public SpreadScans(NodeContext context, QueryPeers peers, Supplier<Optional<SplitRunner>> runner) {
        this.context = context;
        this.peers = peers;
        // More than a heavy query gets, since a share often waits for the store, and runs at a low priority.
        int threads = EngineLimits.of(context).heavyThreads() + 2;
        local = new LocalShares(
                runner, new ShareWorker(context, threads), context.metrics().counter("scan_shares"), threads);
        Crew.answer(
                peers,
                CALLS.kind(),
                (share, unwanted) ->
                        local.totals(SplitCodec.decode(share), unwanted).encode());
    }

    /** The request's split, if that is too large for the caches. Any other is best run through them. */
    public Optional<Planned> plan(Snapshot snapshot, ScanRequest request) {
        return local.runner()
                .flatMap(runner -> Optional.of(snapshot.plan(request))
                        .filter(runner::wouldSweep)
                        .map(split -> new Planned(split, runner)));
    }

    public ColumnTotals totals(Planned scan, Cancellation cancellation) {
        Split split = scan.split;
        Crew<Split, ColumnTotals> crew = Crew.of(context, local.through(scan.runner), peers, CALLS);
        long groups = split.rows() / ParquetWriter.ROW_GROUP_ROWS;
        long wanted = (long) SHARES_PER_THREAD * local.threads() * crew.nodes().size();
        // Every node begins with the newest files, because they are the first to be replaced and deleted.
        List<Split> newestFirst =
                split.divided(Math.clamp(groups / wanted, 1, MAX_SHARE_GROUPS)).reversed();
        List<Split> shares = IntStream.range(0, newestFirst.size())
                .boxed()
                .sorted(Comparator.comparingInt(index -> index % crew.nodes().size()))
                .map(newestFirst::get)
                .toList();
        PartialAggregate<ColumnTotals> sum = ColumnTotals.of(split.columns().size());
        return new Scatter<>(shares, crew, crew.here(), Scatter.Takeover.AT_ONCE, context.environment())
                .run(local.threads(), cancellation, _ -> {}).stream().reduce(sum.empty(), sum::merge);
    }
}
