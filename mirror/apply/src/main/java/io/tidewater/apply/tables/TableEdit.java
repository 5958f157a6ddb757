package io.tidewater.apply.tables;

import static java.util.Objects.requireNonNull;

import io.tidewater.apply.work.Masks;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.state.Change;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.pcollections.TreePMap;
import org.roaringbitmap.RoaringBitmap;

/** What one version does to the files of one table. */
final class TableEdit {
    /** New files are numbered from here until they are published. */
    private static final long NEW_IDS = 1L << 62;

    private final int tableId;
    private final DeleteVectors vectors;
    private final Map<Long, RoaringBitmap> hidden = new TreeMap<>();
    private TreePMap<Long, TargetFile> files;

    private final Set<Long> removed = new TreeSet<>();
    private final Map<Long, Mask> deleted = new TreeMap<>();
    private long nextId = NEW_IDS;

    TableEdit(MirrorState state, int tableId, DeleteVectors vectors) {
        this.tableId = tableId;
        this.vectors = vectors;
        files = state.tables().containsKey(tableId) ? state.table(tableId).files() : TreePMap.empty();
    }

    /** The files as they stand now. */
    NavigableMap<Long, TargetFile> files() {
        return files;
    }

    int tableId() {
        return tableId;
    }

    /** The files of a settled edit, with all their deletes. */
    NavigableMap<Long, TargetFile> filesAfter() {
        TreePMap<Long, TargetFile> after = files;
        for (Map.Entry<Long, Mask> rows : deleted.entrySet()) {
            TargetFile file = requireNonNull(files.get(rows.getKey()));
            after = after.plus(file.id(), file.with(file.deletes().plus(rows.getValue())));
        }
        return after;
    }

    /** Above the id of every file so far. */
    long nextId() {
        return nextId;
    }

    NavigableMap<Long, TargetFile> addedFiles() {
        return files.tailMap(NEW_IDS, true);
    }

    /** Rows to delete, by file id. Some may be deleted already. */
    Map<Long, RoaringBitmap> hidden() {
        return hidden;
    }

    /** The file joins the run of the one added before it if its keys follow on. */
    void add(DataFile file, Mask dead, Lineage lineage) {
        TargetFile previous = files.get(nextId - 1);
        boolean follows = previous != null
                && previous.lineage().kind() == lineage.kind()
                && previous.file().keys().max().compareTo(file.keys().min()) < 0;
        long run = previous != null && follows ? previous.lineage().run() : nextId;
        files = files.plus(nextId, new TargetFile(nextId, file, Deletes.of(dead), lineage.inRun(run)));
        nextId++;
    }

    void remove(long id) {
        files = files.minus(id);
        hidden.remove(id);
        if (id < NEW_IDS) {
            removed.add(id);
        }
    }

    /** Works out which hidden rows are newly deleted, which may read stored deletes. Files with no row left go. */
    TableEdit settle(Workbench bench) {
        List<TargetFile> touched = hidden.keySet().stream()
                .map(id -> requireNonNull(files.get(id)))
                .toList();
        Map<Long, Mask> masks = Masks.of(bench, vectors, touched);
        for (TargetFile file : touched) {
            Mask rows = Mask.wrap(requireNonNull(hidden.remove(file.id()))).minus(requireNonNull(masks.get(file.id())));
            if (rows.count() == file.liveRows()) {
                remove(file.id());
            } else if (file.id() >= NEW_IDS) {
                files = files.plus(file.id(), file.with(file.deletes().plus(rows)));
            } else if (!rows.isEmpty()) {
                deleted.put(file.id(), rows);
            }
        }
        addedFiles().values().stream().filter(file -> file.liveRows() == 0).forEach(file -> remove(file.id()));
        return this;
    }

    /** The changes of settled edits, with ids for their new files from {@code firstId} on. */
    static List<Change> changes(List<TableEdit> edits, long firstId) {
        List<Change> changes = new ArrayList<>();
        long base = firstId;
        for (TableEdit edit : edits) {
            edit.removed.forEach(id -> changes.add(new Change.FileRemoved(edit.tableId, id)));
            edit.deleted.forEach((id, rows) -> changes.add(new Change.RowsDeleted(edit.tableId, id, rows)));
            long shift = base - NEW_IDS;
            for (TargetFile file : edit.addedFiles().values()) {
                Lineage lineage = file.lineage().inRun(file.lineage().run() + shift);
                changes.add(new Change.FileAdded(
                        edit.tableId, new TargetFile(file.id() + shift, file.file(), file.deletes(), lineage)));
            }
            base = edit.nextId + shift;
        }
        return changes;
    }
}
