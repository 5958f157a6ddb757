package io.tidewater.apply.changes;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.Staging;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.FeedPage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Moves the feeds' older steps out of the state, which every apply and query node holds, into pages. */
public final class FeedPager {
    /** Bounds an entry, when a mirror of an earlier release has a whole week to move. */
    private static final int PAGES_AT_ONCE = 32;

    private record Move(int table, List<Map.Entry<Long, Feed.Item>> items) {}

    private final Workbench bench;
    private final Committer committer;
    private final long longestMillis;

    public FeedPager(Workbench bench, Committer committer, Duration retention) {
        this.bench = bench;
        this.committer = committer;
        // A page expires with its newest step, and must not keep the oldest for much longer than asked.
        longestMillis = retention.toMillis() / 16;
    }

    /** It must not run beside {@link FeedCompactor}, which would change the steps under it. */
    public void step() {
        List<Move> moves = committer.state().tables().values().stream()
                .flatMap(this::plan)
                .limit(PAGES_AT_ONCE)
                .toList();
        if (moves.isEmpty()) {
            return;
        }
        try (Staging staging = committer.staging()) {
            List<FeedPage> pages = bench.request(moves, move -> write(move, staging));
            committer.commit(now -> IntStream.range(0, moves.size())
                    .filter(i -> fits(moves, moves.get(i).table(), now))
                    .<Change>mapToObj(i -> new Change.FeedPaged(moves.get(i).table(), pages.get(i)))
                    .toList());
        }
    }

    /** A quarter of a page of the newest steps stays, for merging and for the readers that follow a feed. */
    private Stream<Move> plan(TableState table) {
        int most = bench.limits().feedPageSteps();
        int spare = table.feed().items().size() - Math.ceilDiv(most, 4);
        if (spare < most) {
            return Stream.empty();
        }
        List<Map.Entry<Long, Feed.Item>> oldest = Lists.newArrayList(
                Iterables.limit(table.feed().items().entrySet(), Math.min(spare, most * PAGES_AT_ONCE)));
        List<Move> moves = new ArrayList<>();
        for (int start = 0;
                start + most <= oldest.size();
                start += moves.getLast().items().size()) {
            long latest = oldest.get(start).getValue().appliedMillis() + longestMillis;
            moves.add(new Move(
                    table.id(),
                    oldest.subList(start, start + most).stream()
                            .takeWhile(item -> item.getValue().appliedMillis() <= latest)
                            .toList()));
        }
        return moves.stream();
    }

    private FeedPage write(Move move, Staging staging) {
        return FeedPage.write(Lists.transform(move.items(), Map.Entry::getValue), bytes -> {
            String key = staging.nextKey();
            bench.create(key, bytes);
            return new Extent(key, 0, bytes.length);
        });
    }

    /** Meanwhile the table may have been dropped, or its oldest steps may have expired. */
    private static boolean fits(List<Move> moves, int table, MirrorState now) {
        Map.Entry<Long, Feed.Item> first = moves.stream()
                .filter(move -> move.table() == table)
                .findFirst()
                .orElseThrow()
                .items()
                .getFirst();
        TableState current = now.tables().get(table);
        return current != null && first.getValue().equals(current.feed().items().get(first.getKey()));
    }
}
