package io.tidewater.simulation.check;

import io.tidewater.table.index.IndexPages;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.Strays;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks at each version that every live entry of a run that is vouched for lies where a reader who searches no links will look. */
final class StoredStrays {
    private final StoredTables stored;
    private final StoredRuns runs;
    private long found;

    StoredStrays(StoredTables stored, StoredRuns runs) {
        this.stored = stored;
        this.runs = runs;
    }

    long found() {
        return found;
    }

    @SuppressWarnings("ReferenceEquality") // A state shares what has not changed.
    void check(MirrorState before, MirrorState state) {
        if (before.tables() == state.tables()) {
            return;
        }
        for (TableState table : state.tables().values()) {
            for (TableIndex index : table.indexes().values()) {
                if (index.strays().vouchesForAny()) {
                    String what = "%s in version %d"
                            .formatted(index.definition(), state.version().value());
                    List<Map<Value, Optional<Value>>> ancestors = index.definition().ancestors().stream()
                            .map(ancestor -> nextByKey(state, ancestor, what))
                            .toList();
                    index.runs().values().stream()
                            .filter(index.strays()::vouchesFor)
                            .forEach(run -> check(table, index, run, ancestors, what));
                }
            }
        }
    }

    private Map<Value, Optional<Value>> nextByKey(MirrorState state, Ancestor ancestor, String what) {
        TableState table = state.tables().get(ancestor.tableId());
        Promise.PREFIX.require(
                table != null
                        && table.schema().keyColumnIds().equals(List.of(ancestor.joinColumnId()))
                        && table.schema().column(ancestor.nextColumnId()).isPresent(),
                "%s is vouched for without its ancestor's key and tenant",
                what);
        TableState upper = state.table(ancestor.tableId());
        Map<Value, Optional<Value>> next = new HashMap<>();
        for (TargetFile file : upper.files().values()) {
            List<List<Optional<Value>>> rows =
                    stored.read(file.file(), upper.schema().columns());
            for (int row : stored.liveRows(file)) {
                next.put(
                        rows.get(row)
                                .get(upper.schema().indexOf(ancestor.joinColumnId()))
                                .orElseThrow(),
                        rows.get(row).get(upper.schema().indexOf(ancestor.nextColumnId())));
            }
        }
        return next;
    }

    private void check(
            TableState table,
            TableIndex index,
            IndexRun run,
            List<Map<Value, Optional<Value>>> ancestors,
            String what) {
        Column referring = table.schema().column(index.definition().columnId()).orElseThrow();
        Strays strays = index.strays();
        for (List<Optional<Value>> entry :
                runs.read(run, run.parts(), List.of(referring, Labels.LABEL, IndexPages.FILE, IndexPages.ROW))) {
            TargetFile file = table.files().get(run.fileIds().get((int) StoredTables.number(entry.get(2))));
            if (file == null
                    || Arrays.binarySearch(stored.liveRows(file), (int) StoredTables.number(entry.get(3))) < 0) {
                continue;
            }
            long label = StoredTables.number(entry.get(1));
            Optional<Value> reached = entry.getFirst();
            boolean whole = true;
            boolean doubted = false;
            for (int level = 0; level < ancestors.size() && whole; level++) {
                doubted |= reached.isPresent() && strays.isDoubted(level, Labels.code(reached.get()));
                whole = reached.filter(ancestors.get(level)::containsKey).isPresent();
                reached = reached.map(ancestors.get(level)::get).flatMap(next -> next);
            }
            if (!whole || label != reached.map(Labels::of).orElse(Labels.NULL_TENANT)) {
                found++;
                Promise.PREFIX.require(
                        doubted
                                || strays.listed()
                                        .contains(Labels.code(entry.getFirst().orElseThrow()), label),
                        "the strays of %s lack a child of %s",
                        what,
                        entry.getFirst());
            }
        }
    }
}
