package io.tidewater.apply.work;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import io.tidewater.table.key.LongKeys;
import io.tidewater.table.parquet.ParquetWriter;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.SuspectObjects;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The means of one apply node. */
public final class Workbench {
    private static final int PARALLEL_REQUESTS = 48;
    /** At S3's delays, about the 5,500 reads a second that it promises for one prefix. */
    private static final int PARALLEL_LOOKUPS = 180;

    /** More than the short keys of any row group take, in any form. */
    private static final int LIGHT_KEY_BYTES = 2 * LongKeys.SHORT_BYTES * ParquetWriter.ROW_GROUP_ROWS;

    private final Environment environment;
    private final ObjectStore store;
    private final Limits limits;
    private final Turn hugeRows;
    private final Turn heavyEntries;
    private final Turn longKeys;

    public Workbench(Environment environment, ObjectStore store, Limits limits) {
        this.environment = environment;
        this.store = store;
        this.limits = limits;
        hugeRows = new Turn(this);
        heavyEntries = new Turn(this);
        longKeys = new Turn(this);
    }

    /** The same node's, with another way to the store. */
    public Workbench(Workbench node, ObjectStore store) {
        this.environment = node.environment;
        this.store = store;
        this.limits = node.limits;
        hugeRows = node.hugeRows;
        heavyEntries = node.heavyEntries;
        longKeys = node.longKeys;
    }

    public Environment environment() {
        return environment;
    }

    public ObjectStore store() {
        return store;
    }

    public Limits limits() {
        return limits;
    }

    /** A huge value, or a very wide row group, is copied several times on its way through a merge, so the node runs one such merge at a time. */
    public <R> R merge(LongStream groupBytes, Supplier<R> work) {
        return groupBytes.anyMatch(bytes -> bytes > limits.taskBytes() / 3) ? hugeRows.take(work) : work.get();
    }

    /** The keys of a row group are copied several times as they are decoded, so the node decodes long ones a group at a time. */
    public <R> R copyKeys(long bytes, Supplier<R> work) {
        return isHeavyForKeys(bytes) ? longKeys.take(work) : work.get();
    }

    /** The node sorts entries from {@link Limits#lightGroupBytes heavy} row groups on one thread at a time. */
    public <R> R index(boolean heavy, Supplier<R> work) {
        return heavy ? heavyEntries.take(work) : work.get();
    }

    public static boolean isHeavyForKeys(long bytes) {
        return bytes > LIGHT_KEY_BYTES;
    }

    /** Runs a task that mostly computes for each item, {@link Limits#parallelism} at a time, and keeps their order. */
    public <T, R> List<R> compute(List<T> items, Function<T, R> task) {
        return run(items, task, limits.parallelism(), environment.cpu());
    }

    /** The same for long work that must not take apply's threads, on so many others. */
    public <T, R> List<R> computeAside(List<T> items, int width, Function<T, R> task) {
        return run(items, task, width, environment.io());
    }

    /** The same for tasks that mostly wait for the store. */
    public <T, R> List<R> request(List<T> items, Function<T, R> task) {
        return run(items, task, PARALLEL_REQUESTS, environment.io());
    }

    /** The same for the many small reads of a lookup, each of which holds this much until it ends. */
    public <T, R> List<R> lookUp(List<T> items, long bytesEach, Function<T, R> task) {
        int width = Math.clamp(limits.taskBytes() / Math.max(1, bytesEach), 1, PARALLEL_LOOKUPS);
        return run(items, task, width, environment.io());
    }

    public Optional<byte[]> get(String key) {
        return Retries.call(environment, () -> store.get(key));
    }

    /** Whether the object is there, with at least so many bytes. */
    public boolean holds(String object, long leastSize) {
        return Extent.isStored(environment, store, object, leastSize);
    }

    public List<String> list(String prefix, String after, int limit) {
        return Lists.transform(Retries.call(environment, () -> store.list(prefix, after, limit)), ObjectInfo::key);
    }

    /** Fails if the key holds other bytes. */
    public void create(String key, byte[] bytes) {
        Retries.createOwn(environment, store, key, bytes);
    }

    /** If the key is taken, its object stays. */
    public void offer(String key, byte[] bytes) {
        Retries.createUnique(environment, store, key, bytes);
    }

    public void delete(List<String> keys) {
        request(
                keys,
                key -> Retries.call(environment, () -> {
                    store.delete(key);
                    return key;
                }));
    }

    /** Waits for the result, or throws the failure itself. */
    public <R> R join(CompletableFuture<R> future) {
        while (!future.isDone()) {
            environment.await(future, Duration.ofMinutes(1));
        }
        if (future.isCompletedExceptionally()) {
            Throwables.throwIfUnchecked(future.exceptionNow());
        }
        return future.join();
    }

    /** The caller works too, so a busy pool slows it and cannot stop it. After a failure no further item starts. */
    private <T, R> List<R> run(List<T> items, Function<T, R> task, int width, Executor helpers) {
        List<CompletableFuture<R>> results =
                items.stream().map(_ -> new CompletableFuture<R>()).toList();
        AtomicInteger next = new AtomicInteger();
        AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        Runnable worker = () -> {
            for (int i; (i = next.getAndIncrement()) < items.size(); ) {
                try {
                    if (failure.get() == null) {
                        results.get(i).complete(task.apply(items.get(i)));
                        continue;
                    }
                } catch (RuntimeException e) {
                    failure.compareAndSet(null, e);
                } catch (Error e) {
                    failure.set(e); // It must end the thread, even after a failure that would only be retried.
                }
                results.get(i).completeExceptionally(requireNonNull(failure.get()));
            }
        };
        for (int helper = 1; helper < Math.min(width, items.size()); helper++) {
            helpers.execute(worker);
        }
        worker.run();
        join(CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).handle((_, _) -> ""));
        Optional.ofNullable(failure.get()).ifPresent(Throwables::throwIfUnchecked);
        return results.stream().map(CompletableFuture::join).toList();
    }

    /** Has the committer examine an object in which work has met damage. */
    public void report(Throwable failure) {
        new SuspectObjects(environment(), store()).report(failure);
    }
}
