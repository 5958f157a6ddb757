package io.tidewater.apply;

import io.tidewater.apply.commit.Committer;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Workbench;
import io.tidewater.log.LogSlot;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.Directory;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.page.PartSource;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.state.VersionReader;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.FaultyStore;
import io.tidewater.testkit.Measured;
import io.tidewater.testkit.MemoryStore;
import io.tidewater.testkit.SeededEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One apply node over a store in memory, stepped on the calling thread. */
final class TestMirror {
    private static final Set<Duty> INDEXING = EnumSet.range(Duty.BUILD_INDEXES, Duty.RUN_INDEX_JOBS);

    private static final Duration ROLL_CALL = Duration.ofSeconds(2);

    final SeededEnvironment clock = new SeededEnvironment(1);
    final MemoryStore objects = new MemoryStore();
    final FaultyStore store = new FaultyStore(objects);
    final Batches batches = new Batches(objects, clock);
    final Set<Duty> duties = EnumSet.allOf(Duty.class);
    ApplyOptions options;
    ApplyWorker worker;
    KeyDisk keyDisk = KeyDisk.NONE;

    TestMirror(Limits limits, Duration changesRetention) {
        this(limits, changesRetention, 0);
    }

    TestMirror(Limits limits, Duration changesRetention, double indexBudget) {
        options = new ApplyOptions(
                "apply",
                Batches.MIRROR,
                Duration.ofSeconds(10),
                changesRetention,
                Duration.ofMinutes(1),
                limits,
                indexBudget,
                Duration.ofDays(30));
        restart();
    }

    /** Its last column is a value, and the others are the key. */
    static TableSchema table(int id, ColumnType.Kind... key) {
        List<Column> columns = new ArrayList<>();
        for (ColumnType.Kind kind : key) {
            columns.add(new Column(columns.size() + 1, "k" + columns.size(), ColumnType.of(kind), false));
        }
        List<Integer> keyIds = columns.stream().map(Column::id).toList();
        columns.add(new Column(columns.size() + 1, "v", ColumnType.of(ColumnType.Kind.BIGINT), true));
        return new TableSchema(id, 1, "public", "t" + id, columns, keyIds);
    }

    /** The node loses its caches. */
    void restart() {
        worker = new ApplyWorker(clock, store, options, keyDisk);
        worker.step(Duty.LEAD);
    }

    void restart(Limits limits) {
        options = new ApplyOptions(
                options.name(),
                options.mirror(),
                options.interval(),
                options.changesRetention(),
                options.tablesRetention(),
                limits,
                options.indexBudget(),
                options.purgeWithin());
        restart();
    }

    /** Fences the node, so that the caller can write versions of its own. */
    Committer takeOver() {
        VersionReader reader = new VersionReader(clock, store, Batches.MIRROR);
        reader.poll();
        return Committer.takeOver(new Workbench(clock, store, options.limits()), options.name(), reader)
                .orElseThrow();
    }

    MirrorState state() {
        return worker.state();
    }

    long gauge(String name) {
        return (long) Measured.gauge(worker::register, name).orElseThrow();
    }

    /** Lets one interval pass, in which the node does all that it has to do. */
    void round() {
        clock.sleep(options.interval());
        for (Duty duty : duties) {
            while (step(duty) && duty != Duty.COMPACT_TABLES) {
                // More is due at once.
            }
        }
        if (duties.containsAll(INDEXING) && isOnBoard("-roll5")) {
            clock.sleep(ROLL_CALL);
            INDEXING.forEach(worker::step);
        }
        while (duties.containsAll(INDEXING) && (isOnBoard("-index5") || isOnBoard("-build5"))) {
            INDEXING.forEach(worker::step);
        }
    }

    private boolean isOnBoard(String suffix) {
        String epoch = "jobs/%010d/".formatted(state().epoch().value());
        return objects.list(epoch, "", 1000).stream()
                .anyMatch(object -> object.key().endsWith(suffix));
    }

    /** Returns whether more is due within the interval, as it is after a pause that only spreads the writing of runs. */
    private boolean step(Duty duty) {
        LogSlot before = state().version();
        return worker.step(duty).isZero()
                || (EnumSet.range(Duty.BUILD_INDEXES, Duty.MERGE_INDEXES).contains(duty)
                        && !state().version().equals(before));
    }

    List<RowBlock> pages(TableIndex index, Function<IndexRun, List<DataFile>> parts, List<Column> columns) {
        return index.runs().values().stream()
                .flatMap(run -> pages(run, parts.apply(run), columns).stream())
                .toList();
    }

    List<RowBlock> pages(IndexRun run, List<DataFile> parts, List<Column> columns) {
        var reader = new PageReader();
        List<RowBlock> pages = new ArrayList<>();
        for (DataFile part : parts) {
            var source = PartSource.of(
                    new Directory(part.object(), IndexPages.directoryOf(part).read(clock, objects)),
                    run.dictionariesOf(part)
                            .map(stored -> Dictionaries.decode(stored.object(), stored.read(clock, objects)))
                            .orElseGet(Dictionaries::new),
                    ByteSource.of(clock, objects, part));
            for (int page = 0; page < source.directory().pageCount(); page++) {
                reader.open(source, page);
                pages.add(reader.read(columns));
            }
        }
        return pages;
    }

    /** The rows that an index with all of the table's columns has live entries for. */
    List<RowBlock> liveEntries(TableState table, TableIndex index) {
        Map<Long, Mask> masks = new HashMap<>();
        DeleteVectors vectors = new DeleteVectors(clock, objects, 1 << 20);
        table.files().forEach((id, file) -> masks.put(id, vectors.mask(file.deletes())));
        int width = table.schema().columns().size();
        List<RowBlock> rows = new ArrayList<>();
        for (IndexRun run : index.runs().values()) {
            for (RowBlock entries : pages(
                    run, run.parts(), IndexPages.entryColumns(table.schema().columns()))) {
                int[] live = IntStream.range(0, entries.size())
                        .filter(i -> {
                            Mask mask = masks.get(run.fileIds().get((int) ((LongVector) entries.column(width)).get(i)));
                            return mask != null && !mask.hides((int) ((LongVector) entries.column(width + 1)).get(i));
                        })
                        .toArray();
                rows.add(new RowBlock(entries.columns().subList(0, width)).take(live));
            }
        }
        return rows;
    }

    /** The live rows of the target table. */
    List<RowBlock> read(TableSchema table) {
        return read(table, state().table(table.id()).files().values());
    }

    List<RowBlock> read(TableSchema table, Collection<TargetFile> files) {
        DeleteVectors vectors = new DeleteVectors(clock, objects, 1 << 20);
        return files.stream()
                .map(file -> ParquetReader.open(file.file(), ByteSource.of(clock, objects, file.file()))
                        .readAll(table.columns())
                        .take(vectors.mask(file.deletes())
                                .visibleRows(0, file.file().rows())))
                .toList();
    }
}
