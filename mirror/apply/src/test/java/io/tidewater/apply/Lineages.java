package io.tidewater.apply;

import static io.tidewater.apply.Family.NOBODY;
import static io.tidewater.apply.Family.NOTES;
import static io.tidewater.apply.Family.PROJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidewater.apply.keys.KeyDisk;
import io.tidewater.apply.work.Limits;
import io.tidewater.base.Position;
import io.tidewater.log.Entry;
import io.tidewater.objects.CreateResult;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.index.IndexRequests;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.TableSteps;
import io.tidewater.table.metalog.Truncation;
import io.tidewater.table.row.Operation;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Strays;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.state.VersionEntry;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.table.vector.VectorBuilder;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.pcollections.TreePMap;

/**
 * Projects, tasks and notes in a mirror and in plain maps. Each version that the mirror writes is checked: a vouched run's live
 * entries must lie where its strays say.
 */
final class Lineages {
    /** The key of a note. That of a task is always its own id. */
    enum Shape {
        OWN_ID,
        TASK_AND_NUMBER,
        TASK
    }

    record LiveEntry(int owner, long link, long label) {}

    private record StoredEntry(Value owner, long label, long fileId, int row) {}

    private record Write(Operation operation, int id, int owner) {}

    static final int ID = 1;
    static final int OWNER = 2;

    /** Unless notes have their own ids, a note's number is its task's times this, and its place there. */
    static final int NOTES_PER_TASK = 4;

    final TestMirror base;
    final Limits limits;
    final Shape shape;

    /** Is told the key of each object that a node reads. */
    Consumer<String> onRead = _ -> {};

    ApplyWorker worker;
    int checkedStrays;

    private final Family family;
    private final ObjectStore watched;
    private final DeleteVectors vectors;
    private final Map<Integer, TableSchema> schemas = new HashMap<>();
    private final Map<Value, Integer> numbers = new HashMap<>();
    private final Map<IndexRun, List<StoredEntry>> entries = new HashMap<>();

    /** By position, table and id, each row's owner. */
    private final TreeMap<Long, TreePMap<Integer, TreePMap<Integer, Integer>>> history = new TreeMap<>();

    private final Map<Integer, List<Write>> unpublished = new TreeMap<>();
    private TreePMap<Integer, TreePMap<Integer, Integer>> rows = TreePMap.empty();
    private MirrorState state;

    Lineages(Kind kind, Shape shape, Limits limits) {
        this.shape = shape;
        this.limits = limits;
        family = new Family(kind);
        base = new TestMirror(limits, Duration.ofMinutes(1), 1000);
        state = base.state();
        vectors = new DeleteVectors(base.clock, base.objects, 1 << 20);
        watched = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getName().equals("get")) {
                onRead.accept((String) arguments[0]);
            }
            try {
                Object result = method.invoke(base.objects, arguments);
                if (result instanceof CreateResult.Created && ((String) arguments[0]).startsWith("versions/")) {
                    follow(Entry.decode((String) arguments[0], (byte[]) arguments[1]));
                }
                return result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        restart(KeyDisk.NONE);
        for (int table = PROJECTS; table <= NOTES; table++) {
            rows = rows.plus(table, TreePMap.empty());
            schemas.put(table, schema(table, kind));
        }
        history.put(0L, rows);
        base.batches.define(List.copyOf(schemas.values()));
    }

    private TableSchema schema(int table, Kind kind) {
        List<Integer> key = table != NOTES || shape == Shape.OWN_ID
                ? List.of(ID)
                : shape == Shape.TASK ? List.of(OWNER) : List.of(OWNER, ID);
        return new TableSchema(
                table,
                1,
                "public",
                Family.NAMES.get(table - 1),
                List.of(
                        new Column(ID, "id", ColumnType.of(key.size() == 2 ? Kind.INTEGER : kind), !key.contains(ID)),
                        new Column(OWNER, "owner", ColumnType.of(kind), !key.contains(OWNER))),
                key);
    }

    /** The node loses its memory. */
    void restart(KeyDisk disk) {
        worker = new ApplyWorker(base.clock, watched, base.options, disk);
        worker.step(Duty.LEAD);
        base.worker = worker;
    }

    /** It only takes jobs, by the version that it has last looked at. */
    ApplyWorker standby() {
        ApplyOptions own = base.options;
        return new ApplyWorker(
                base.clock,
                watched,
                new ApplyOptions(
                        "standby",
                        own.mirror(),
                        own.interval(),
                        own.changesRetention(),
                        own.tablesRetention(),
                        limits,
                        own.indexBudget(),
                        own.purgeWithin()));
    }

    Map<Integer, Integer> rows(int table) {
        return rows.get(table);
    }

    /** The id of a note that this task can have. */
    int noteOf(int task, int place) {
        return task * NOTES_PER_TASK + (shape == Shape.TASK ? 0 : place);
    }

    void put(int table, int id, int owner) {
        write(table, new Write(rows(table).containsKey(id) ? Operation.UPDATE : Operation.INSERT, id, owner));
        rows = rows.plus(table, rows.get(table).plus(id, owner));
    }

    void delete(int table, int id) {
        if (rows(table).containsKey(id)) {
            boolean inKey = schemas.get(table).keyColumnIds().contains(OWNER);
            write(table, new Write(Operation.DELETE, id, inKey ? rows(table).get(id) : NOBODY));
            rows = rows.plus(table, rows.get(table).minus(id));
        }
    }

    private void write(int table, Write write) {
        unpublished.computeIfAbsent(table, _ -> new ArrayList<>()).add(write);
    }

    void commit() {
        List<TableSteps> steps = new ArrayList<>();
        unpublished.forEach((table, writes) -> {
            TableSchema schema = schemas.get(table);
            ColumnVector ids = schema.keyColumnIds().size() == 2
                    ? LongVector.of(writes.stream().mapToLong(Write::id).toArray())
                    : column(writes, Write::id);
            List<ColumnVector> columns = new ArrayList<>(List.of(ids, column(writes, Write::owner)));
            schema.columns().stream().skip(2).forEach(_ -> columns.add(LongVector.repeat(0, writes.size())));
            steps.add(base.batches.changes(
                    schema,
                    new RowBlock(columns),
                    writes.stream().mapToInt(it -> it.operation.ordinal()).toArray()));
        });
        unpublished.clear();
        publish(List.of(), steps);
    }

    void truncate(int table) {
        commit();
        rows = rows.plus(table, TreePMap.empty());
        var commit = new Commit(nextPosition(), base.clock.nanoTime() / 1000);
        publish(List.of(), List.of(new TableSteps(table, List.of(new Truncation(commit, 0)))));
    }

    void addColumn(int table) {
        commit();
        TableSchema old = schemas.get(table);
        List<Column> columns = new ArrayList<>(old.columns());
        columns.add(new Column(columns.size() + 1, "c" + columns.size(), ColumnType.of(Kind.BIGINT), true));
        schemas.put(
                table, new TableSchema(table, old.version() + 1, "public", old.name(), columns, old.keyColumnIds()));
        publish(List.of(new SchemaChange.Define(nextPosition(), schemas.get(table))), List.of());
    }

    private Position nextPosition() {
        return new Position(base.batches.last().through().value() + 1);
    }

    private void publish(List<SchemaChange> changes, List<TableSteps> steps) {
        history.put(nextPosition().value(), rows);
        base.batches.publish(changes, steps);
    }

    private ColumnVector column(List<Write> writes, ToIntFunction<Write> number) {
        VectorBuilder vector = VectorBuilder.of(ColumnType.of(family.kind()), writes.size());
        writes.stream().mapToInt(number).forEach(it -> vector.addValue(it == NOBODY ? null : value(it)));
        return vector.build();
    }

    private Value value(int number) {
        numbers.put(family.value(number), number);
        return family.value(number);
    }

    long code(int number) {
        return Labels.code(value(number));
    }

    long label(int tenant) {
        return tenant == NOBODY ? Labels.NULL_TENANT : Labels.of(value(tenant));
    }

    void askForIndex(int table) {
        IndexRequests.send(base.clock, base.objects, IndexRequest.create(PROJECTS, OWNER, List.of()));
        base.clock.sleep(Duration.ofMillis(1));
        IndexRequests.send(
                base.clock,
                base.objects,
                IndexRequest.want(table, OWNER, List.of())
                        .under(IntStream.range(PROJECTS, table)
                                .mapToObj(above -> new Ancestor(above, ID, OWNER))
                                .toList()
                                .reversed())
                        .sparing(IndexRequest.AMPLE_SCANS));
    }

    /** Commits, and lets the node do all that it has to. */
    void rounds(int count) {
        commit();
        IntStream.range(0, count).forEach(_ -> base.round());
    }

    TableIndex index(int table) {
        return state.table(table).indexes().lastEntry().getValue();
    }

    boolean isAllVouchedFor(int table) {
        return index(table).runs().values().stream().allMatch(index(table).strays()::vouchesFor);
    }

    List<LiveEntry> liveEntries(int table) {
        return index(table).runs().values().stream()
                .flatMap(run -> liveEntries(state.table(table), run).stream())
                .toList();
    }

    private List<LiveEntry> liveEntries(TableState table, IndexRun run) {
        return entries.computeIfAbsent(run, _ -> read(table, run)).stream()
                .filter(entry -> {
                    TargetFile file = table.files().get(entry.fileId);
                    return file != null && !vectors.mask(file.deletes()).hides(entry.row);
                })
                .map(entry -> new LiveEntry(numbers.get(entry.owner), Labels.code(entry.owner), entry.label))
                .toList();
    }

    private List<StoredEntry> read(TableState table, IndexRun run) {
        List<StoredEntry> all = new ArrayList<>();
        List<Column> columns =
                List.of(table.schema().column(OWNER).orElseThrow(), Labels.LABEL, IndexPages.FILE, IndexPages.ROW);
        for (RowBlock page : base.pages(run, run.parts(), columns)) {
            for (int i = 0; i < page.size(); i++) {
                all.add(new StoredEntry(
                        page.column(0).value(i),
                        ((LongVector) page.column(1)).get(i),
                        run.fileIds().get((int) ((LongVector) page.column(2)).get(i)),
                        (int) ((LongVector) page.column(3)).get(i)));
            }
        }
        return all;
    }

    private void follow(Entry entry) {
        state = state.next(entry.epoch(), VersionEntry.decode(entry.payload()));
        for (TableState table : state.tables().values()) {
            for (TableIndex index : table.indexes().values()) {
                Strays strays = index.strays();
                assertThat(Math.max(strays.listed().size(), strays.doubted())).isLessThanOrEqualTo(limits.strays());
                index.runs().values().stream()
                        .filter(strays::vouchesFor)
                        .flatMap(run -> liveEntries(table, run).stream())
                        .forEach(live -> check(table.id(), strays, live));
            }
        }
    }

    private void check(int table, Strays strays, LiveEntry entry) {
        Map<Integer, TreePMap<Integer, Integer>> applied =
                history.floorEntry(state.applied().position().value()).getValue();
        Integer reached = entry.owner;
        boolean doubted = false;
        for (int level = 0; level < table - PROJECTS && reached != null; level++) {
            doubted |= reached != NOBODY && strays.isDoubted(level, code(reached));
            reached = applied.get(table - 1 - level).get(reached);
        }
        if (reached == null || label(reached) != entry.label || entry.label == Labels.NONE) {
            checkedStrays++;
            if (!doubted && !strays.listed().contains(entry.link, entry.label)) {
                throw new AssertionError("Version %d of table %d has lost %s, whose tenant is %s: %s"
                        .formatted(state.version().value(), table, entry, reached, strays));
            }
        }
    }
}
