package io.tidewater.dialect;

import io.tidewater.executor.operator.Helpers;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * Which thread takes which block of a streamed scan.
 *
 * @param order in which a scan gives out its blocks
 */
record Schedule(Helpers helpers, UnaryOperator<List<Batch>> order) {
    static Schedule inOrder() {
        return new Schedule(helpers(Runnable::run, () -> false), UnaryOperator.identity());
    }

    /** Three threads work beside the caller's, and one leaves after every so many blocks. Put it only queries that have one answer. */
    static Schedule onThreads(int blocksUntilLeaving) {
        var asked = new AtomicInteger();
        return new Schedule(
                helpers(Thread::startVirtualThread, () -> asked.incrementAndGet() % blocksUntilLeaving != 0),
                UnaryOperator.identity());
    }

    /** The helpers take their turns on the caller's thread, each with some of the blocks in some order. So a seed repeats. */
    static Schedule drawn(long seed) {
        var random = new Random(seed);
        return new Schedule(helpers(Runnable::run, () -> random.nextInt(8) != 0), blocks -> {
            List<Batch> shuffled = new ArrayList<>(blocks);
            Collections.shuffle(shuffled, random);
            return shuffled;
        });
    }

    private static Helpers helpers(Executor threads, BooleanSupplier areFree) {
        return new Helpers(
                threads,
                new Cancellation() {
                    @Override
                    public void check() {}

                    @Override
                    public int freeThreads() {
                        return areFree.getAsBoolean() ? 4 : 0;
                    }
                },
                BooleanSupplier::getAsBoolean);
    }
}
