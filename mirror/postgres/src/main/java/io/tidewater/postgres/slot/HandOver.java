package io.tidewater.postgres.slot;

import io.tidewater.postgres.connection.DatabaseException;
import java.sql.SQLException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the reading from lanes to the stream beside a long transaction. A stream is silent until its sender has gone
 * through all log since that transaction began, which can take most of the transaction's age. So it is opened early, for
 * a place that the log has yet to reach, and the lanes read up to there.
 *
 * <p>The stream is taken only if the lanes end exactly at that place. Otherwise it is closed unread.
 */
final class HandOver implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HandOver.class);

    /** Pages of the log start at multiples of this. Inside a page's header, both readers would take the next record. */
    private static final long ALIGNMENT = 1 << 16;

    interface Opener {
        LiveStream open(long from) throws SQLException;
    }

    private final Opener opener;
    private volatile OptionalLong place = OptionalLong.empty();
    private OptionalLong openedFor = OptionalLong.empty();
    private @Nullable LiveStream stream;
    private boolean closed;

    HandOver(Opener opener) {
        this.opener = opener;
    }

    /** @param earliest no stretch may reach past it yet */
    void planFor(long earliest) {
        place = OptionalLong.of(Math.ceilDiv(earliest, ALIGNMENT) * ALIGNMENT);
    }

    void cancel() {
        place = OptionalLong.empty();
    }

    /** Where the lanes must end. */
    OptionalLong place() {
        return place;
    }

    /**
     * Opens, keeps alive or closes the stream, as the plan says.
     *
     * @return whether the slot is the stream's, so that nobody else may move it
     */
    synchronized boolean tend() {
        if (closed) {
            return true;
        }
        OptionalLong wanted = place;
        try {
            if (!wanted.equals(openedFor)) {
                closeStream();
                openedFor = wanted;
                stream = wanted.isPresent() ? opener.open(wanted.getAsLong()) : null;
            }
            if (stream != null) {
                stream.sendFeedback();
            }
        } catch (DatabaseException | SQLException e) {
            LOG.info("The stream cannot be opened ahead of its turn. {}", e.getMessage());
            closeStream();
        }
        return stream != null;
    }

    /** The stream that goes on from this place, which the caller must close. Nothing is opened afterwards. */
    synchronized Optional<LiveStream> take(long readThrough, Predicate<LiveStream> fits) {
        closed = true;
        Optional<LiveStream> taken = Optional.ofNullable(stream)
                .filter(it -> openedFor.equals(OptionalLong.of(readThrough)) && fits.test(it));
        stream = taken.isPresent() ? null : stream;
        return taken;
    }

    private void closeStream() {
        Optional.ofNullable(stream).ifPresent(LiveStream::close);
        stream = null;
    }

    @Override
    public synchronized void close() {
        closed = true;
        closeStream();
    }
}
