package io.tidewater.base;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Threads that give up their core at once to any other that wakes. A thread cannot get its priority back, and passes it on to those that
 * it starts, so work stays on these once it has come here. See journal/large-work.md.
 */
public final class Background {
    /** A stack is only reserved until it is used. */
    private static final long STACK_BYTES = 16 << 20;

    private static final int NICENESS = 10;

    /** Starts each task at once. */
    public static final Executor THREADS = Executors.newCachedThreadPool(LowThread::new);

    private static final class LowThread extends Thread {
        private final boolean inherits = isCurrent();

        LowThread(Runnable tasks) {
            super(null, tasks, "background", STACK_BYTES);
            setDaemon(true);
        }

        @Override
        public void run() {
            if (!inherits) {
                lowerPriority();
            }
            super.run();
        }
    }

    private Background() {}

    public static boolean isCurrent() {
        return Thread.currentThread() instanceof LowThread;
    }

    /** The usual threads, except for tasks that come from the background. */
    public static Executor orElse(Executor usual) {
        return task -> (isCurrent() ? THREADS : usual).execute(task);
    }

    /** Gives this thread, and those that it starts, a ninth of the usual share of a busy core. Only Linux can. */
    @SuppressWarnings("restricted")
    public static void lowerPriority() {
        Linker linker = Linker.nativeLinker();
        // Elsewhere it would apply to the whole process.
        linker.defaultLookup()
                .find("gettid")
                .flatMap(_ -> linker.defaultLookup().find("nice"))
                .ifPresent(nice -> {
                    try {
                        var _ = (int) linker.downcallHandle(nice, FunctionDescriptor.of(JAVA_INT, JAVA_INT))
                                .invokeExact(NICENESS);
                    } catch (Throwable t) {
                        throw new IllegalStateException("Could not call nice", t);
                    }
                });
    }
}
