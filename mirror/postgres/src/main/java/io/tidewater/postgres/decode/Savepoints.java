package io.tidewater.postgres.decode;

import com.google.common.primitives.Ints;
import io.tidewater.capture.disk.Spool;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Lets a streamed transaction go back to the start of any of its subtransactions. A stored chunk can only be dropped
 * whole, and there may be a subtransaction for each row. So only some of them get a mark, and the messages that follow a
 * mark stay on disk, to be taken again.
 *
 * <p>A subtransaction's id is above those of all that began before it. So rolling one back undoes everything from the
 * first message with an id at least as high. Ids are distances from the transaction's own, since they wrap around.
 *
 * @param <S> the transaction's state at a mark
 */
final class Savepoints<S> implements AutoCloseable {
    /** The state to go back to, and the messages since then that were not undone. */
    record Rewind<S>(S state, List<byte[]> kept) {}

    /** It lies just before the first message of an id that is higher than all before it. */
    private record Mark<S>(int highestBefore, long place, S state) {}

    /** Messages, and ahead of each first one of a higher id, that id. No message is as short. */
    private final Spool trail;

    private final long bytesPerMark;
    private final long maxBytes;
    private final List<Mark<S>> marks = new ArrayList<>();
    private final BitSet writers = new BitSet();
    private int highest;

    /** Whether the trail has every message since the last mark. */
    private boolean isTrailing;

    /** @param maxBytes of the trail, at which all marks are forgotten */
    Savepoints(Spool trail, long bytesPerMark, long maxBytes) {
        this.trail = trail;
        this.bytesPerMark = bytesPerMark;
        this.maxBytes = maxBytes;
    }

    /** Comes before the message takes effect. */
    void note(int writer, byte[] message, int offset, Supplier<S> state) {
        writers.set(writer);
        if (writer > highest) {
            if (!isTrailing) {
                mark(state.get());
            }
            trail.add(Ints.toByteArray(writer), 0);
            highest = writer;
        }
        isTrailing =
                isTrailing && trail.size() + message.length - marks.getLast().place() < bytesPerMark;
        if (isTrailing) {
            trail.add(message, offset);
        }
    }

    private void mark(S state) {
        if (trail.size() > maxBytes) {
            marks.clear();
            trail.truncate(0);
        }
        marks.add(new Mark<>(highest, trail.size(), state));
        isTrailing = true;
    }

    /** A rollback undoes the last message exactly if its first id is at most this. */
    int highest() {
        return highest;
    }

    /** The subtransactions that have messages, highest first. */
    IntStream writers() {
        return IntStream.iterate(highest, id -> id > 0, id -> writers.previousSetBit(id - 1));
    }

    /**
     * The kept messages must be noted again. Empty if the marks do not reach back so far.
     *
     * @param first one of the {@link #writers}
     */
    Optional<Rewind<S>> rollBack(int first) {
        for (long end = trail.size(); !marks.isEmpty(); ) {
            Mark<S> mark = marks.removeLast();
            if (mark.highestBefore() < first) {
                List<byte[]> kept = trail.between(mark.place(), end).stream()
                        .takeWhile(entry -> entry.length > Integer.BYTES || Ints.fromByteArray(entry) < first)
                        .filter(entry -> entry.length > Integer.BYTES)
                        .toList();
                trail.truncate(mark.place());
                writers.clear(mark.highestBefore() + 1, highest + 1);
                highest = mark.highestBefore();
                isTrailing = false;
                return Optional.of(new Rewind<>(mark.state(), kept));
            }
            end = mark.place();
        }
        return Optional.empty();
    }

    /** Gives the next subtransaction a mark, so that a series of rollbacks does not take the same messages again each time. */
    void markNext() {
        isTrailing = false;
    }

    @Override
    public void close() {
        trail.close();
    }
}
