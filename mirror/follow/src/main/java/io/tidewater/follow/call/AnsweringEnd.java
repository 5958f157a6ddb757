package io.tidewater.follow.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.peer.IncomingCall;
import io.tidewater.base.peer.Standing;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection that a peer has made to this node. Its own thread answers probes, and hands each call to its kind's threads. */
final class AnsweringEnd {
    private static final Logger LOG = LoggerFactory.getLogger(AnsweringEnd.class);

    record Offer(Executor threads, Function<IncomingCall, byte[]> handler) {}

    private final DataInputStream in;
    private final FrameWriter writer;
    private final Map<Long, Call> underWay = new ConcurrentHashMap<>();
    private volatile boolean ended;

    AnsweringEnd(DataInputStream in, FrameWriter writer) {
        this.in = in;
        this.writer = writer;
    }

    static Standing standingIn(Frame frame) {
        ByteBuffer body = ByteBuffer.wrap(frame.body());
        return new Standing(body.get() != 0, body.getInt(), body.getInt());
    }

    private static Frame frameOf(Standing standing) {
        // Release 0.5 reads one more byte.
        byte[] body = new byte[2 + 2 * Integer.BYTES];
        ByteBuffer.wrap(body)
                .put((byte) (standing.serving() ? 1 : 0))
                .putInt(standing.share())
                .putInt(standing.waiting());
        return Frame.of(Frame.Type.STANDING, 0, body);
    }

    /** Goes on until the connection ends. */
    void answer(Map<Integer, Offer> offers, Supplier<Standing> standing) throws IOException {
        try {
            while (true) {
                Frame frame = Frame.read(in);
                writer.noteHeard();
                switch (frame.type()) {
                    case PROBE -> writer.send(frameOf(standing.get()));
                    case CALL -> begin(frame, offers);
                    case CANCEL -> cancel(frame.call());
                    case INTRODUCTION, STANDING, REPLY, FAILURE -> throw frame.unexpected();
                }
            }
        } finally {
            ended = true;
        }
    }

    /** For one whose caller has connected anew, and may never have been able to close it. This may wait for the network. */
    void hangUp() {
        ended = true;
        try {
            in.close();
        } catch (IOException e) {
            LOG.debug("Cannot close a peer's earlier connection", e);
        }
    }

    private void begin(Frame frame, Map<Integer, Offer> offers) {
        var call = new Call(frame);
        Offer offer = offers.get(frame.code());
        if (offer == null) {
            call.fail("it takes no calls of kind " + frame.code());
            return;
        }
        underWay.put(frame.call(), call);
        try {
            offer.threads.execute(() -> call.answerWith(offer.handler));
        } catch (RejectedExecutionException _) {
            call.fail("it has no thread to spare");
        }
    }

    private void cancel(long number) {
        Call call = underWay.get(number);
        if (call != null) {
            call.cancelled = true;
        }
    }

    private final class Call implements IncomingCall {
        private final Frame frame;
        private volatile boolean cancelled;

        Call(Frame frame) {
            this.frame = frame;
        }

        @Override
        public byte[] request() {
            return frame.body();
        }

        @Override
        public boolean isCancelled() {
            return cancelled || ended;
        }

        void answerWith(Function<IncomingCall, byte[]> handler) {
            try {
                end(Frame.Type.REPLY, handler.apply(this));
            } catch (RuntimeException e) {
                LOG.debug("Cannot answer a peer's call of kind {}", frame.code(), e);
                fail(e.toString());
            } catch (Error e) {
                fail(e.toString());
                throw e;
            }
        }

        void fail(String reason) {
            end(Frame.Type.FAILURE, reason.getBytes(UTF_8));
        }

        private void end(Frame.Type type, byte[] body) {
            underWay.remove(frame.call());
            if (!cancelled) {
                writer.send(Frame.of(type, frame.call(), body));
            }
        }
    }
}
