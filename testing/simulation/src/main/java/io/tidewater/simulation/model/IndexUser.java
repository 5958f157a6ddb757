package io.tidewater.simulation.model;

import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Asks for indexes at random. The simulated tables are too small for queries to do so. */
public final class IndexUser {
    private IndexUser() {}

    /** Empty while there is no table. */
    public static Optional<IndexRequest> draw(MirrorState state, RandomGenerator random) {
        if (state.tables().isEmpty()) {
            return Optional.empty();
        }
        TableState table = pick(List.copyOf(state.tables().values()), random);
        List<Integer> columns =
                table.schema().columns().stream().map(Column::id).toList();
        int column = pick(columns, random);
        List<Integer> held = random.nextBoolean() ? columns : List.of();
        List<String> objects = table.indexes().values().stream()
                .filter(index -> index.definition().columnId() == column)
                .flatMap(index -> index.runs().values().stream().flatMap(IndexRun::objects))
                .toList();
        IndexRequest want = IndexRequest.want(table.id(), column, held).sparing(IndexRequest.AMPLE_SCANS);
        return Optional.of(
                switch (random.nextInt(14)) {
                    case 0 -> IndexRequest.drop(table.id(), column);
                    case 1 -> want;
                    case 2 -> IndexRequest.repair(table.id(), column, objects.isEmpty() ? "" : pick(objects, random));
                    case 3, 4, 5, 6 ->
                        want.under(way(state, table.schema().column(column).orElseThrow(), random));
                    case 7, 8 -> underKey(state, random).orElse(want);
                    default -> IndexRequest.create(table.id(), column, held).orderedBy(pick(columns, random));
                });
    }

    /** Strays are kept only under a parent's whole key, which a way that is drawn freely hardly ever has. */
    private static Optional<IndexRequest> underKey(MirrorState state, RandomGenerator random) {
        List<IndexRequest> requests = new ArrayList<>();
        for (TableState parent : state.tables().values()) {
            List<Column> key = parent.schema().keyColumns();
            for (TableIndex tenants : key.size() == 1 ? parent.indexes().values() : List.<TableIndex>of()) {
                var step = new Ancestor(
                        parent.id(), key.getFirst().id(), tenants.definition().columnId());
                state.tables()
                        .values()
                        .forEach(child -> child.schema().columns().stream()
                                .filter(column -> column.type().kind()
                                        == key.getFirst().type().kind())
                                .forEach(column -> requests.add(IndexRequest.want(child.id(), column.id(), List.of())
                                        .sparing(IndexRequest.AMPLE_SCANS)
                                        .under(List.of(step)))));
            }
        }
        return requests.isEmpty() ? Optional.empty() : Optional.of(pick(requests, random));
    }

    /** Any column of a like type will do as a parent's key, in any table. Values are few, so many rows have none or several parents. */
    private static List<Ancestor> way(MirrorState state, Column referring, RandomGenerator random) {
        List<Ancestor> steps = state.tables().values().stream()
                .flatMap(parent -> parent.schema().columns().stream()
                        .filter(join -> join.type().kind() == referring.type().kind())
                        .map(join -> new Ancestor(
                                parent.id(),
                                join.id(),
                                parent.indexes().isEmpty()
                                        ? pick(parent.schema().columns(), random)
                                                .id()
                                        : pick(List.copyOf(parent.indexes().values()), random)
                                                .definition()
                                                .columnId())))
                .toList();
        Ancestor step = pick(steps, random);
        // An index outlasts its column for a moment.
        Optional<Column> next = state.table(step.tableId()).schema().column(step.nextColumnId());
        return random.nextInt(4) > 0 || next.isEmpty()
                ? List.of(step)
                : Stream.concat(Stream.of(step), way(state, next.get(), random).stream())
                        .toList();
    }

    private static <T> T pick(List<T> items, RandomGenerator random) {
        return items.get(random.nextInt(items.size()));
    }
}
