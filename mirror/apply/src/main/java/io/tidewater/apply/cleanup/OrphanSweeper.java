package io.tidewater.apply.cleanup;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.commit.ObjectNames;
import io.tidewater.apply.work.Pace;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.MirrorState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Walks the store a page at a time and condemns the objects that no entry names and none ever can: those of fenced
 * epochs and of abandoned stagings. It walks again and again, since a stale node may write at any time. Age plays no part.
 */
public final class OrphanSweeper {
    private static final int PAGE = 1000;

    private final Workbench bench;
    private final Committer committer;
    private final Pace walks;
    private final Deque<String> prefixes = new ArrayDeque<>();
    private String after = "";

    public OrphanSweeper(Workbench bench, Committer committer, Duration period) {
        this.bench = bench;
        this.committer = committer;
        walks = new Pace(bench.environment(), period);
    }

    /** Looks at one page, and returns whether the walk goes on. */
    public boolean step() {
        if (prefixes.isEmpty()) {
            if (!walks.tick()) {
                return false;
            }
            prefixes.addAll(ObjectNames.PREFIXES);
            prefixes.add(Metalog.OBJECT_PREFIX);
        }
        List<String> page = bench.list(prefixes.element(), after, PAGE);
        // What is used now is condemned by the entry that stops using it. The search is kept out of the committer's
        // turn.
        List<String> suspects = committer.state().unusedAmong(page);
        committer.commit(now -> condemn(now, suspects));
        after = page.size() < PAGE ? "" : page.getLast();
        if (after.isEmpty()) {
            prefixes.remove();
        }
        return !prefixes.isEmpty();
    }

    /** Runs in the committer's turn: a staging that has ended by now has nothing in flight, so the state knows all of its entries. */
    private List<Change> condemn(MirrorState state, List<String> keys) {
        Set<String> orphans = new TreeSet<>();
        state.unusedAmong(keys).stream().filter(key -> hasEnded(state, key)).forEach(orphans::add);
        state.checkpoint().objects().forEach(orphans::remove);
        if (!orphans.isEmpty()) {
            state.condemned().values().forEach(condemned -> condemned.objects().forEach(orphans::remove));
        }
        return orphans.isEmpty() ? List.of() : List.of(new Change.Condemn(List.copyOf(orphans)));
    }

    private boolean hasEnded(MirrorState state, String key) {
        if (key.startsWith(Metalog.OBJECT_PREFIX)) {
            // Every batch of the epochs before that of a compacted batch is compacted too.
            return key.compareTo(Metalog.epochPrefix(state.compacted().captureEpoch())) < 0;
        }
        return ObjectNames.owner(key).filter(committer::hasEnded).isPresent();
    }
}
