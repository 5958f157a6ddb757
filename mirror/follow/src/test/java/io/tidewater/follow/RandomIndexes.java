package io.tidewater.follow;

import io.tidewater.apply.indexes.IndexRunWriter;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Workbench;
import io.tidewater.base.Environment;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Indexes a written mirror with apply's own writer, at random: some columns, some files, some merges, some losses. */
final class RandomIndexes {
    private final Random random;
    private final WrittenMirror mirror;
    private final Workbench bench;
    private final DeleteVectors vectors;
    private final Set<String> damaged = new HashSet<>();
    private int objects;

    /** Pages, parts and the memory for sorting are small next to a file of about so many rows. */
    RandomIndexes(Random random, Environment environment, WrittenMirror mirror, int rows) {
        this.random = random;
        this.mirror = mirror;
        bench = new Workbench(
                environment,
                mirror.store,
                new Limits(1, 500L * rows, 1000, 4000 + 20 * rows, 100, 4, 1 << 20, 1, 4, 512));
        vectors = new DeleteVectors(environment, mirror.store, 1 << 20);
    }

    void step() {
        step(_ -> true, _ -> List.of());
    }

    /** @param ancestors of the table with an id */
    void step(Predicate<Column> indexed, IntFunction<List<Ancestor>> ancestors) {
        for (int tableId : mirror.state().tables().keySet()) {
            for (Column column : mirror.state().table(tableId).schema().columns()) {
                if (indexed.test(column)) {
                    define(mirror.state().table(tableId), column, ancestors.apply(tableId));
                }
            }
            TableState table = mirror.state().table(tableId);
            table.indexes().values().stream()
                    .filter(index -> index.definition().fits(table.schema()))
                    .forEach(index -> change(table, index));
        }
    }

    private void define(TableState table, Column indexed, List<Ancestor> ancestors) {
        if (table.indexes().values().stream()
                .noneMatch(index -> index.definition().columnId() == indexed.id())) {
            boolean all = random.nextInt(4) > 0;
            List<Integer> held = table.schema().columns().stream()
                    .map(Column::id)
                    .filter(id -> all
                            || id == indexed.id()
                            || table.schema().keyColumnIds().contains(id))
                    .toList();
            OptionalInt order = table.schema().columns().stream()
                    .filter(column -> column.type().kind() == ColumnType.Kind.TIMESTAMPTZ)
                    .mapToInt(Column::id)
                    .filter(id -> id != indexed.id() && held.contains(id) && random.nextBoolean())
                    .findFirst();
            long id = mirror.state().version().next().value();
            var index =
                    new IndexDefinition(id, indexed.id(), ancestors, order, held, IndexDefinition.Origin.COMMAND, 0);
            boolean byTenant = Labels.hasCodes(indexed.type()) && random.nextInt(4) > 0;
            mirror.commit(List.of(new Change.IndexDefined(table.id(), byTenant ? index.sortedByTenant() : index)));
        }
    }

    private void damage(String object) {
        damaged.add(object);
        mirror.store.damage(object, random.nextInt(mirror.store.get(object).orElseThrow().length));
    }

    private void change(TableState table, TableIndex index) {
        var writer = new IndexRunWriter(
                bench, () -> "index/" + ++objects, vectors, mirror.state(), table.id(), index.definition());
        List<IndexRun> whole = index.runs().values().stream()
                .filter(run -> run.objects()
                        .allMatch(object -> mirror.store.get(object).isPresent() && !damaged.contains(object)))
                .toList();
        List<Change> changes = new ArrayList<>();
        switch (random.nextInt(40)) {
            case 0 -> changes.add(new Change.IndexDropped(table.id(), index.id()));
            case 1 -> whole.stream().flatMap(IndexRun::objects).limit(1).forEach(mirror.store::delete);
            case 7 -> whole.stream().flatMap(IndexRun::objects).limit(1).forEach(this::damage);
            case 2, 3, 4, 5, 6 -> {
                List<Long> files = whole.stream()
                        .flatMap(run -> run.fileIds().stream())
                        .filter(table.files()::containsKey)
                        .sorted()
                        .toList();
                index.runs()
                        .keySet()
                        .forEach(run -> changes.add(new Change.IndexRunRemoved(table.id(), index.id(), run)));
                if (!files.isEmpty()) {
                    changes.add(new Change.IndexRunAdded(
                            table.id(),
                            index.id(),
                            writer.write(files.stream().map(table::file).toList(), whole)
                                    .run()
                                    .orElseThrow()));
                }
            }
            default -> {
                List<TargetFile> files = index.uncovered(table).stream()
                        .filter(_ -> random.nextInt(4) > 0)
                        .toList();
                if (!files.isEmpty()) {
                    changes.add(new Change.IndexRunAdded(
                            table.id(),
                            index.id(),
                            writer.write(files, List.of()).run().orElseThrow()));
                }
            }
        }
        if (!changes.isEmpty()) {
            mirror.commit(changes);
        }
    }
}
