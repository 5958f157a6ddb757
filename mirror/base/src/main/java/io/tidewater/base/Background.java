package io.tidewater.base;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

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

    private static final ScopedValue<Boolean> FOR_ALL = ScopedValue.newInstance();
    /** Its one thread is older than any in the background, so those that it starts have the usual priority. */
    private static final Executor STARTER = starter();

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

    private static Executor starter() {
        Executor one = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("start-shared-work").daemon().factory());
        one.execute(() -> {});
        return one;
    }

    public static boolean isCurrent() {
        return Thread.currentThread() instanceof LowThread;
    }

    /** The usual threads, except for tasks that come from the background and are for it alone. */
    public static Executor orElse(Executor usual) {
        return task -> {
            if (!isCurrent()) {
                usual.execute(task);
            } else {
                (FOR_ALL.isBound() ? handedTo(usual) : THREADS).execute(task);
            }
        };
    }

    /** Starts tasks that small queries may come to wait for. {@link #orElse} gives them the usual threads, whoever asks. */
    public static <T> T forAll(Supplier<T> starter) {
        return isCurrent() ? ScopedValue.where(FOR_ALL, true).call(starter::get) : starter.get();
    }

    private static Executor handedTo(Executor usual) {
        return task -> STARTER.execute(() -> {
            try {
                usual.execute(task);
            } catch (RejectedExecutionException _) {
                THREADS.execute(task);
            }
        });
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
