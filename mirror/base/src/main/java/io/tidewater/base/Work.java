package io.tidewater.base;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import com.google.common.math.LongMath;
import java.lang.StackWalker.StackFrame;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's work for a statement or a shape. Code at any depth says what it is about to allocate and how long it has
 * computed, and is ended there if the {@link MemoryAccount} has no room or the work is no longer wanted. Outside {@link #run}
 * nothing is counted.
 *
 * <p>Charges form a stack: they last until the work ends, unless something around them goes {@linkplain #backTo back}.
 */
public final class Work {
    /** So much is never refused, so that small statements do not fail because of large ones. */
    public static final long FREE_BYTES = 64 << 10;

    /** The budget is shared, so it is asked for no less at a time. */
    private static final long GRAIN_BYTES = 64 << 10;

    /** Asking it takes microseconds, so this is the grain while it is mostly free. */
    private static final long ROOMY_GRAIN_BYTES = 1 << 20;

    private static final int ROOMY_GRAINS = 64;
    private static final int SPARE_FRAMES = 1000;
    private static final long STEPS_BETWEEN_CHECKS = 1 << 13;
    private static final ScopedValue<Work> CURRENT = ScopedValue.newInstance();

    /** Carries the reason out to {@link #run}, past code that would take it for the error of a row or a constant. */
    private static final class Ended extends RuntimeException {
        private static final long serialVersionUID = 1;

        final RuntimeException reason;

        Ended(RuntimeException reason) {
            super(reason.getMessage(), reason, false, false);
            this.reason = reason;
        }
    }

    private final Runnable checkWanted;
    private long held;
    private long taken;
    private long steps;
    private long spareBytes = GRAIN_BYTES;
    private boolean optional;
    private boolean ended;

    private Work(Runnable checkWanted) {
        this.checkWanted = checkWanted;
    }

    /**
     * @param checkWanted what it throws ends the task, and is thrown here
     * @throws MemoryAccount.Exhausted if a charge is refused
     */
    public static <T extends @Nullable Object> T run(Runnable checkWanted, Supplier<T> task) {
        var work = new Work(checkWanted);
        try {
            return ScopedValue.where(CURRENT, work).call(task::get);
        } catch (Ended e) {
            throw e.reason;
        } finally {
            synchronized (work) {
                work.ended = true;
                MemoryAccount.STATEMENTS.giveBack(work.taken);
            }
        }
    }

    /** Notes computing, in units of about what it takes to look at one character. */
    public static void step(long units) {
        if (CURRENT.isBound() && (CURRENT.get().steps += units) >= STEPS_BETWEEN_CHECKS) {
            check();
        }
    }

    /** Ends the work here if it is no longer wanted. */
    public static void check() {
        if (CURRENT.isBound()) {
            Work work = CURRENT.get();
            work.steps = 0;
            try {
                work.checkWanted.run();
            } catch (RuntimeException e) {
                end(e);
            }
        }
    }

    /** To be called before so much is allocated. It counts as computing too. */
    public static void charge(long bytes) {
        if (bytes > 0 && CURRENT.isBound()) {
            CURRENT.get().add(bytes);
            step(bytes);
        }
    }

    /** Lets other threads charge this one's work, while it only waits for them. */
    public static LongConsumer charger() {
        if (!CURRENT.isBound()) {
            return _ -> {};
        }
        Work work = CURRENT.get();
        return bytes -> {
            synchronized (work) {
                // Once one of them has failed, the work may end before the others do.
                if (!work.ended) {
                    work.add(bytes);
                }
            }
        };
    }

    public static long heldBytes() {
        return CURRENT.isBound() ? CURRENT.get().held : 0;
    }

    /** Says that what was charged since {@link #heldBytes} gave this is garbage. */
    public static void backTo(long heldBytes) {
        if (CURRENT.isBound()) {
            CURRENT.get().shrinkTo(heldBytes);
        }
    }

    public static void release(long bytes) {
        backTo(heldBytes() - bytes);
    }

    /** For a task whose charges end with it. */
    public static <T extends @Nullable Object> T briefly(Supplier<T> task) {
        long before = heldBytes();
        try {
            return task.get();
        } finally {
            backTo(before);
        }
    }

    public static void runBriefly(Runnable task) {
        var _ = briefly(() -> {
            task.run();
            return true;
        });
    }

    /** For a task that charges and releases up to so much again and again. The budget does not hear of each time. */
    public static void runRepeating(long bytes, Runnable task) {
        if (!CURRENT.isBound()) {
            task.run();
            return;
        }
        Work work = CURRENT.get();
        long before = work.spareBytes;
        work.spareBytes = bytes;
        try {
            task.run();
        } finally {
            work.spareBytes = before;
        }
    }

    /** For a shortcut. Empty if it gives null, or the budget cannot {@linkplain MemoryAccount#trySpare spare} what it needs. */
    public static <T> Optional<T> ifAffordable(Supplier<@Nullable T> shortcut) {
        if (!CURRENT.isBound()) {
            return Optional.ofNullable(shortcut.get());
        }
        Work work = CURRENT.get();
        long before = work.held;
        boolean wasOptional = work.optional;
        work.optional = true;
        T result = null;
        try {
            result = shortcut.get();
        } catch (Ended e) {
            if (!(e.reason instanceof MemoryAccount.Exhausted)) {
                throw e;
            }
        } finally {
            work.optional = wasOptional;
            if (result == null) {
                work.shrinkTo(before);
            }
        }
        return Optional.ofNullable(result);
    }

    /** Makes the charges so far outlast the work, until the returned action is first run. */
    public static Runnable keep() {
        if (!CURRENT.isBound()) {
            return () -> {};
        }
        Work work = CURRENT.get();
        work.giveBackSpare(GRAIN_BYTES);
        var kept = new AtomicLong(work.taken);
        work.taken = 0;
        work.held = 0;
        return () -> MemoryAccount.STATEMENTS.giveBack(kept.getAndSet(0));
    }

    /** Returns within a class's initializer, which any work may be the first to need. If that fails, the class is lost for good. */
    private static void end(RuntimeException reason) {
        if (StackWalker.getInstance()
                .walk(frames -> frames.map(StackFrame::getMethodName).noneMatch(CLASS_INIT_NAME::equals))) {
            throw new Ended(reason);
        }
    }

    /** A deeply nested value may overflow the stack. That must happen here, and not halfway through a change of the accounts. */
    private static int proveStack(int frames) {
        return frames == 0 ? 0 : proveStack(frames - 1) + 1;
    }

    private static long grainBytes() {
        long limit = MemoryAccount.STATEMENTS.limitBytes();
        return MemoryAccount.STATEMENTS.usedBytes() + ROOMY_GRAINS * ROOMY_GRAIN_BYTES < limit / 2
                ? ROOMY_GRAIN_BYTES
                : GRAIN_BYTES;
    }

    private void add(long bytes) {
        long wanted = LongMath.saturatedAdd(held, bytes);
        if (wanted - FREE_BYTES > taken) {
            var _ = proveStack(SPARE_FRAMES);
            long more = Math.max(wanted - FREE_BYTES - taken, Math.max(grainBytes(), spareBytes / 4));
            if (!(optional ? MemoryAccount.STATEMENTS.trySpare(more) : MemoryAccount.STATEMENTS.tryTake(more))) {
                end(new MemoryAccount.Exhausted());
                return;
            }
            taken += more;
        }
        held = wanted;
    }

    private void shrinkTo(long bytes) {
        held = Math.clamp(bytes, 0, held);
        if (taken > spareBytes) {
            giveBackSpare(Math.max(spareBytes, 2 * (grainBytes() - GRAIN_BYTES)));
        }
    }

    private void giveBackSpare(long ifOverBytes) {
        long spare = taken - Math.max(0, held - FREE_BYTES);
        if (spare > ifOverBytes) {
            var _ = proveStack(SPARE_FRAMES);
            MemoryAccount.STATEMENTS.giveBack(spare);
            taken -= spare;
        }
    }
}
