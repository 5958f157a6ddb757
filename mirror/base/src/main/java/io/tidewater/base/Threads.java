package io.tidewater.base;

import java.util.concurrent.Future;
import java.util.concurrent.RunnableScheduledFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the death of a thread means. A node without one of its threads would keep its role and not do the work, so by
 * default a death ends the process. Only a <i>task</i>, such as one request or connection, may fail alone: those on
 * virtual threads, those of an {@link Environment}, and those whose thread has {@link #taskFailed} for its handler.
 */
public final class Threads {
    private static final Logger LOG = LoggerFactory.getLogger(Threads.class);

    private Threads() {}

    /** From now on, {@code end} hears of every failure that is not only a task's. */
    public static void onFatalFailure(Thread.UncaughtExceptionHandler end) {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            if (thread.isVirtual() && !harmsProcess(failure)) {
                taskFailed(thread, failure);
            } else {
                end.uncaughtException(thread, failure);
            }
        });
    }

    public static void taskFailed(Thread thread, Throwable failure) {
        Thread.UncaughtExceptionHandler end = Thread.getDefaultUncaughtExceptionHandler();
        if (end != null && harmsProcess(failure)) {
            end.uncaughtException(thread, failure);
        } else {
            LOG.error("A task failed on {}.", thread, failure);
        }
    }

    /** A stack that overflowed has unwound, but a class that could not be loaded stays so. */
    private static boolean harmsProcess(Throwable failure) {
        return failure instanceof Error && !(failure instanceof StackOverflowError);
    }

    /** A repeated task that throws never runs again. Here that counts as the death of its thread, and is not kept in a future. */
    public static ScheduledExecutorService scheduler(String name, int threads) {
        return new ScheduledThreadPoolExecutor(
                threads, Thread.ofPlatform().daemon().name(name + "-", 0).factory()) {
            @Override
            protected void afterExecute(Runnable task, @Nullable Throwable thrown) {
                if (task instanceof RunnableScheduledFuture<?> scheduled
                        && scheduled.isPeriodic()
                        && scheduled.state() == Future.State.FAILED
                        && !isShutdown()) {
                    Thread thread = Thread.currentThread();
                    thread.getUncaughtExceptionHandler().uncaughtException(thread, scheduled.exceptionNow());
                }
            }
        };
    }
}
