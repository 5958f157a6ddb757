package io.tidewater.follow.call;

import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a connection's frames so that no sender waits for a stalled peer. A sender writes its own while the socket surely has room, which
 * saves waking a thread. The rest are written on a thread of the connection's, and those that queue up share a packet.
 */
final class FrameWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FrameWriter.class);

    /** Half of the smallest buffer that a socket has. */
    private static final int ROOM_BYTES = 8 << 10;

    /** A frame's head, and what TLS adds. */
    private static final int OVERHEAD_BYTES = 48;

    /** After more, the buffer may stay full while the peer is heard from. */
    private static final int LARGE_BYTES = 64 << 10;

    private static final long DRAINED_NANOS = Duration.ofSeconds(1).toNanos();

    private final DataOutputStream out;
    private final Queue<Frame> queue = new ConcurrentLinkedQueue<>();
    private final ReentrantLock writing = new ReentrantLock();
    private final AtomicLong bytesSinceHeard = new AtomicLong();
    private final Thread thread;
    private volatile long drainedAtNanos = System.nanoTime();
    private volatile boolean closed;

    FrameWriter(DataOutputStream out, String peer) {
        this.out = out;
        thread = Thread.ofPlatform().name("write-to-" + peer).daemon().start(this::drain);
    }

    void send(Frame frame) {
        if (closed) {
            return;
        }
        boolean hasRoom = bytesSinceHeard.addAndGet(OVERHEAD_BYTES + frame.body().length) <= ROOM_BYTES;
        if (hasRoom && System.nanoTime() - drainedAtNanos >= 0 && writing.tryLock()) {
            try {
                // A cancellation must not pass its call.
                if (queue.isEmpty()) {
                    frame.write(out);
                    out.flush();
                    return;
                }
            } catch (IOException e) {
                fail(e);
                return;
            } finally {
                writing.unlock();
            }
        }
        queue.add(frame);
        LockSupport.unpark(thread);
    }

    /** The peer has sent something, so it reads too. */
    void noteHeard() {
        bytesSinceHeard.set(0);
    }

    /** A write that is under way ends only with its socket. */
    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    private void drain() {
        try {
            while (!closed) {
                if (queue.isEmpty()) {
                    LockSupport.park(this);
                } else {
                    writeQueued();
                }
            }
        } catch (IOException e) {
            fail(e);
        }
    }

    private void writeQueued() throws IOException {
        writing.lock();
        try {
            long bytes = 0;
            for (Frame frame; (frame = queue.poll()) != null; bytes += frame.body().length) {
                frame.write(out);
            }
            out.flush();
            if (bytes >= LARGE_BYTES) {
                drainedAtNanos = System.nanoTime() + DRAINED_NANOS;
            }
        } finally {
            writing.unlock();
        }
    }

    /** The connection's reader fails too, or its probes go unanswered. */
    private void fail(IOException e) {
        LOG.debug("Cannot write to a peer", e);
        close();
    }
}
