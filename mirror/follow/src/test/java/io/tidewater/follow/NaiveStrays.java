package io.tidewater.follow;

import io.tidewater.base.Environment;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.LinkPairs;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Strays;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;

/** Works out each version's strays afresh from the model. It says no more than it must, and picks at random among the ways to say it. */
final class NaiveStrays implements Function<MirrorState, List<Change>> {
    private final Random random;
    private final WrittenMirror mirror;
    private final TableCaches caches;

    /** The share of runs that it vouches for. */
    private final double vouched;

    NaiveStrays(Random random, Environment environment, WrittenMirror mirror, double vouched) {
        this.random = random;
        this.mirror = mirror;
        this.vouched = vouched;
        caches = new TableCaches(
                new Storage(mirror.store, environment, 1 << 26, 1 << 26, null),
                new DeleteVectors(environment, mirror.store, 1 << 20));
    }

    @Override
    public List<Change> apply(MirrorState state) {
        List<Change> changes = new ArrayList<>();
        for (TableState table : state.tables().values()) {
            for (TableIndex index : table.indexes().values()) {
                if (index.definition().isChild()
                        && index.definition().ancestors().stream().allMatch(above -> isByKey(above, state))) {
                    edits(state, table, index)
                            .forEach(edit -> changes.add(new Change.StraysEdited(table.id(), index.id(), edit)));
                }
            }
        }
        return changes;
    }

    private static boolean isByKey(Ancestor above, MirrorState state) {
        return state.table(above.tableId()).schema().keyColumnIds().equals(List.of(above.joinColumnId()));
    }

    private List<Strays.Edit> edits(MirrorState state, TableState table, TableIndex index) {
        List<Ancestor> way = index.definition().ancestors();
        List<Map<Value, Model.Event>> ancestors =
                way.stream().map(above -> byKey(above, state)).toList();
        List<Value> links = rows(table.schema(), state).stream()
                .map(row -> row.row().get(index.definition().columnId()))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        var listed = new LinkPairs.Builder();
        List<LinkPairs.Builder> doubted =
                Stream.generate(LinkPairs.Builder::new).limit(way.size()).toList();
        List<Strays.Edit> edits = new ArrayList<>(List.of(
                new Strays.Distrusted(), new Strays.Unlisted(index.strays().listed())));
        for (IndexRun run : index.runs().values()) {
            try {
                if (random.nextDouble() < vouched) {
                    for (Value link : links) {
                        for (long label : caches.runPages().labelsOf(table.id(), run, new long[] {Labels.code(link)})) {
                            account(link, label, way, ancestors, listed, doubted);
                        }
                    }
                    edits.add(new Strays.Vouched(run.id()));
                }
            } catch (CorruptDataException | MissingFileException _) {
                // The test has damaged it, so it stays unvouched for.
            }
        }
        edits.add(new Strays.Listed(listed.build()));
        for (int level = 0; level < way.size(); level++) {
            if (doubted.get(level).size() > 0) {
                edits.add(new Strays.Doubted(
                        new Strays.Doubts(level, doubted.get(level).build())));
            }
        }
        return edits;
    }

    private void account(
            Value link,
            long label,
            List<Ancestor> way,
            List<Map<Value, Model.Event>> ancestors,
            LinkPairs.Builder listed,
            List<LinkPairs.Builder> doubted) {
        List<Value> keys = new ArrayList<>();
        Value next = link;
        for (int level = 0; level < way.size() && next != null; level++) {
            keys.add(next);
            Model.Event row = ancestors.get(level).get(next);
            next = row == null ? null : row.row().get(way.get(level).nextColumnId());
            if (row != null
                    && level == way.size() - 1
                    && label == (next == null ? Labels.NULL_TENANT : Labels.of(next))) {
                return;
            }
        }
        if (random.nextInt(keys.size() == 1 ? 4 : 40) == 0) {
            int level = random.nextInt(keys.size());
            doubted.get(level).add(Labels.code(keys.get(level)), Labels.NONE);
        } else {
            listed.add(Labels.code(link), label);
        }
    }

    private Map<Value, Model.Event> byKey(Ancestor above, MirrorState state) {
        Map<Value, Model.Event> rows = new HashMap<>();
        rows(state.table(above.tableId()).schema(), state)
                .forEach(row -> rows.put(row.row().get(above.joinColumnId()), row));
        return rows;
    }

    private List<Model.Event> rows(TableSchema table, MirrorState state) {
        return mirror.model.rows(table, state.applied().position().value());
    }
}
