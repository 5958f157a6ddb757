package io.tidewater.history;

import com.google.common.collect.Lists;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.base.Environment;
import io.tidewater.base.RetryPolicy;
import io.tidewater.base.UserError;
import io.tidewater.bench.Threads;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.VersionReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * A history's files in a mirror's bucket. They lie where no sweeper looks, so they wait there until they are published.
 * A run of the benchmark compacts and deletes a few, and only those have to be written again for the next.
 */
public final class HistoryFiles {
    private static final String LIST = "list";
    private static final int PAGE = 1000;
    private static final long HEAP_PER_WRITER = 400 << 20;
    /** An apply node with a heap this large shapes its files as all larger ones do. */
    private static final long APPLY_HEAP = 8L << 30;

    private static final Duration SCHEMA_PATIENCE = Duration.ofMinutes(5);
    private static final Duration POLL = Duration.ofMillis(250);

    /** So many writers can overwhelm a small store for a while. */
    private static final RetryPolicy AFTER_OUTAGE = RetryPolicy.doubling(Duration.ofSeconds(4), Duration.ofSeconds(30))
            .atMost(8)
            .withJitter();

    /** @param written how many of the runs had to be written */
    public record Summary(int runs, int written, long files, long bytes, long liveRows, long deletedRows) {}

    private final Workbench bench;
    private final VersionReader versions;
    private final Facts facts;
    private final String prefix;
    private final List<PlannedRun> plan;
    private final Map<PlannedRun, WrittenRun> runs = new ConcurrentHashMap<>();

    public HistoryFiles(ObjectStore store, UUID mirror, HistoryName name) {
        this(store, mirror, name, Limits.forHeap(APPLY_HEAP, 1));
    }

    HistoryFiles(ObjectStore store, UUID mirror, HistoryName name, Limits limits) {
        bench = new Workbench(Environment.SYSTEM, store, limits);
        versions = new VersionReader(Environment.SYSTEM, store, mirror);
        facts = name.facts();
        prefix = "history/%d-%d/".formatted(name.rows(), name.seed());
        plan = PlannedRun.layOut(facts.livedIn().orElseThrow(), limits);
    }

    /** Writes what is missing of one of several equal parts, counted from 0. The source must have created the tables. */
    public Summary write(int part, int parts) {
        List<PlannedRun> bySize = plan.stream()
                .sorted(Comparator.comparingLong(PlannedRun::estimatedBytes).reversed())
                .toList();
        List<PlannedRun> mine = IntStream.range(0, bySize.size())
                .filter(index -> index % parts == part)
                .mapToObj(bySize::get)
                .toList();
        Set<String> stored = Set.copyOf(list(prefix));
        bench.request(mine, run -> read(run, stored))
                .forEach(found -> found.ifPresent(run -> runs.put(run.plan(), run)));
        List<PlannedRun> missing =
                mine.stream().filter(run -> !runs.containsKey(run)).toList();
        Map<ShipmentTable, TableSchema> schemas = awaitSchemas();
        Runtime runtime = Runtime.getRuntime();
        int writers = Math.clamp(runtime.maxMemory() / HEAP_PER_WRITER, 1, runtime.availableProcessors());
        var done = new AtomicInteger();
        Threads.forEach("history writer", writers, missing.size(), index -> {
            PlannedRun run = missing.get(index);
            TableSchema schema = Objects.requireNonNull(schemas.get(run.table()));
            runs.put(
                    run,
                    AFTER_OUTAGE.call(
                            bench.environment(), () -> write(run, schema), StoreException.class, e -> !e.permanent()));
            if (done.incrementAndGet() % 100 == 0) {
                System.out.printf("Written %,d of %,d runs of files.%n", done.get(), missing.size());
            }
        });
        List<WrittenRun.File> files =
                runs.values().stream().flatMap(run -> run.files().stream()).toList();
        long deleted = files.stream().mapToLong(file -> file.deleted().count()).sum();
        return new Summary(
                mine.size(),
                missing.size(),
                files.size(),
                files.stream().mapToLong(file -> file.data().length()).sum(),
                files.stream().mapToLong(file -> file.data().rows()).sum() - deleted,
                deleted);
    }

    /** Writes all that is missing, and then makes the files the target tables'. */
    public Summary publish() {
        Summary summary = write(0, 1);
        new Publication(bench, versions, facts.livedIn().orElseThrow())
                .publish(Lists.transform(plan, run -> Objects.requireNonNull(runs.get(run))), awaitSchemas());
        return summary;
    }

    /** Leaves the bucket with this history's files alone. No node of the mirror may be running. */
    public void deleteAllElse() {
        bench.delete(list("").stream().filter(key -> !key.startsWith(prefix)).toList());
    }

    private Optional<WrittenRun> read(PlannedRun run, Set<String> stored) {
        return Optional.of(folder(run) + LIST)
                .filter(stored::contains)
                .flatMap(bench::get)
                .map(bytes -> WrittenRun.decode(run, bytes))
                .filter(found -> found.files().stream()
                        .allMatch(file -> stored.contains(file.data().object())));
    }

    /** Keys are never used again, so that neither a cache nor a late upload can put other bytes under one. */
    private WrittenRun write(PlannedRun run, TableSchema schema) {
        bench.delete(list(folder(run)));
        var outputs = new Outputs(bench, () -> folder(run) + bench.environment().newId());
        WrittenRun written = new RunWriter(facts, run, schema, bench.limits().fileBytes(), outputs).write();
        bench.create(folder(run) + LIST, written.encode());
        return written;
    }

    private String folder(PlannedRun run) {
        return prefix + run.name() + "/";
    }

    private List<String> list(String start) {
        List<String> keys = new ArrayList<>();
        List<String> page;
        do {
            page = bench.list(start, keys.isEmpty() ? "" : keys.getLast(), PAGE);
            keys.addAll(page);
        } while (page.size() == PAGE);
        return keys;
    }

    private Map<ShipmentTable, TableSchema> awaitSchemas() {
        for (long polls = SCHEMA_PATIENCE.dividedBy(POLL); polls > 0; polls--) {
            Map<ShipmentTable, TableSchema> schemas = new EnumMap<>(ShipmentTable.class);
            versions.poll()
                    .tables()
                    .values()
                    .forEach(table ->
                            ShipmentTable.of(table.schema()).ifPresent(known -> schemas.put(known, table.schema())));
            if (schemas.size() == ShipmentTable.values().length) {
                return schemas;
            }
            bench.environment().sleep(POLL);
        }
        throw new UserError("Kestrel's tables have not reached the mirror. `tidewater status` says why.");
    }
}
