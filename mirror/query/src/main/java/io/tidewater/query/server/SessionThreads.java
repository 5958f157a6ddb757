package io.tidewater.query.server;

import io.tidewater.base.Background;
import io.tidewater.base.Threads;
import io.tidewater.engine.QueryEngine;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Not virtual: one inside DuckDB would pin its carrier, and with all carriers pinned the store could not be read.
 *
 * <p>The threads of a crowd have a low priority. Otherwise they would take the cores from the few that follow the log and
 * keep the shapes, for which they all wait. The first ones keep theirs, since the machine may have other work.
 */
final class SessionThreads implements ThreadFactory {
    private static final int CROWD = 512;

    private final ThreadFactory threads = Thread.ofPlatform()
            .name("session-", 0)
            .uncaughtExceptionHandler(Threads::taskFailed)
            .daemon()
            .stackSize(QueryEngine.STACK_BYTES)
            .factory();
    private final AtomicInteger running = new AtomicInteger();

    @Override
    public Thread newThread(Runnable session) {
        return threads.newThread(() -> {
            try {
                if (running.incrementAndGet() > CROWD) {
                    Background.lowerPriority();
                }
                session.run();
            } finally {
                running.decrementAndGet();
            }
        });
    }
}
