package io.tidewater.source.commitlog;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * Decides how much log is kept: back to the older of the published position and the first chunk of any transaction that
 * was open there. It remembers the state at points along that log, since capture can only start from one of those.
 */
public final class Retention {
    private static final int STEP_ENTRIES = 4096;

    private final long stepBytes;
    /** From the floor to the newest point that is wholly published. Never empty. */
    private final Deque<LogState> published = new ArrayDeque<>();

    private final Deque<LogState> unpublished = new ArrayDeque<>();
    private LogState newest;
    private volatile Backlog backlog;

    /**
     * @param reached the newest remembered point that is wholly published
     * @param newestIndex the last entry
     * @param bytes all the log that is kept
     * @param unpublishedBytes the part of it that would be kept if no transaction were open
     * @param heldBy the open transaction that keeps the rest
     */
    public record Backlog(
            LogState floor,
            LogState reached,
            long newestIndex,
            long bytes,
            long unpublishedBytes,
            OptionalLong heldBy) {
        public long entries() {
            return newestIndex - floor.index();
        }

        public long unpublishedEntries() {
            return newestIndex - reached.index();
        }
    }

    /** @param stepBytes the greatest distance between remembered points */
    public Retention(LogState start, long stepBytes) {
        this.stepBytes = stepBytes;
        published.add(start);
        newest = start;
        backlog = new Backlog(start, start, start.index(), 0, 0, OptionalLong.empty());
    }

    /** Any thread may ask. */
    public Backlog backlog() {
        return backlog;
    }

    public void advance(LogState state) {
        LogState lastPoint = unpublished.isEmpty() ? published.getLast() : unpublished.getLast();
        boolean beforeFirstChunk =
                !newest.open().keySet().containsAll(state.open().keySet());
        if (newest.index() > lastPoint.index()
                && (beforeFirstChunk
                        || state.bytes() - lastPoint.bytes() >= stepBytes
                        || state.index() - lastPoint.index() >= STEP_ENTRIES)) {
            unpublished.add(newest);
        }
        newest = state;
        while (!unpublished.isEmpty() && unpublished.getFirst().head().position() <= state.published()) {
            published.add(unpublished.removeFirst());
        }
        LogState reached = state.head().position() <= state.published() ? state : published.getLast();
        if (reached.index() > published.getLast().index() && reached.open().isEmpty()) {
            published.add(reached);
        }
        long needed = reached.open().values().stream()
                .mapToLong(open -> open.firstIndex() - 1)
                .min()
                .orElse(reached.index());
        LogState floor = published.removeFirst();
        while (!published.isEmpty() && published.getFirst().index() <= needed) {
            floor = published.removeFirst();
        }
        published.addFirst(floor);
        backlog = new Backlog(
                floor,
                reached,
                state.index(),
                state.bytes() - floor.bytes(),
                state.bytes() - reached.bytes(),
                oldestStillOpen(reached));
    }

    private OptionalLong oldestStillOpen(LogState reached) {
        return reached.open().values().stream().min(Comparator.comparingLong(LogState.Open::firstIndex)).stream()
                .mapToLong(open -> open.lastChunk().transaction())
                .filter(newest.open()::containsKey)
                .findFirst();
    }
}
