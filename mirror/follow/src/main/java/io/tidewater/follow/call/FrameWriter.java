package io.tidewater.follow.call;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a connection's frames on a thread of its own, so that no sender waits for a stalled peer. Those that queue up share a packet. */
final class FrameWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FrameWriter.class);

    private final Queue<Frame> queue = new ConcurrentLinkedQueue<>();
    private final Thread thread;
    private volatile boolean closed;

    FrameWriter(DataOutputStream out, String peer) {
        thread = Thread.ofPlatform().name("write-to-" + peer).daemon().start(() -> drain(out));
    }

    void send(Frame frame) {
        if (!closed) {
            queue.add(frame);
            LockSupport.unpark(thread);
        }
    }

    /** A write that is under way ends only with its socket. */
    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    private void drain(DataOutputStream out) {
        try {
            while (!closed) {
                for (Frame frame; (frame = queue.poll()) != null; ) {
                    frame.write(out);
                }
                out.flush();
                while (queue.isEmpty() && !closed) {
                    LockSupport.park(this);
                }
            }
        } catch (IOException e) {
            // The connection's reader fails too, or its probes go unanswered.
            LOG.debug("Cannot write to a peer", e);
            closed = true;
        }
    }
}
