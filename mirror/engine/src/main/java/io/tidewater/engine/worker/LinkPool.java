package io.tidewater.engine.worker;

import java.nio.file.Path;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Function;

/** Connections to one socket. Each has a thread at the other end. */
final class LinkPool implements AutoCloseable {
    private static final int MOST_IDLE = 64;

    private final Path address;
    private final BlockingDeque<Link> idle = new LinkedBlockingDeque<>(MOST_IDLE);
    private volatile boolean closed;

    LinkPool(Path address) {
        this.address = address;
    }

    Link borrow() {
        Link link = idle.pollFirst();
        return link != null ? link : Link.connect(address);
    }

    /** @param inStep whether its last reply has been read to the end */
    void giveBack(Link link, boolean inStep) {
        if (!inStep || !idle.offerFirst(link)) {
            link.close();
        } else if (closed) {
            close();
        }
    }

    <T> T call(Function<Link, T> exchange) {
        Link link = borrow();
        boolean inStep = false;
        try {
            T answer = exchange.apply(link);
            inStep = true;
            return answer;
        } finally {
            giveBack(link, inStep);
        }
    }

    @Override
    public void close() {
        closed = true;
        for (Link link; (link = idle.poll()) != null; ) {
            link.close();
        }
    }
}
