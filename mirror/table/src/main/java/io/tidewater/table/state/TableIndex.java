package io.tidewater.table.state;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * An index on one column of a table. It is only ever a shortcut: the files that none of its runs covers are scanned.
 *
 * @param runs by id
 */
public record TableIndex(IndexDefinition definition, TreePMap<Long, IndexRun> runs, Strays strays) {
    private static final int MOST_SETTLED_RUNS = 48;

    public TableIndex(IndexDefinition definition, TreePMap<Long, IndexRun> runs) {
        this(definition, runs, Strays.NONE);
    }

    public long id() {
        return definition.id();
    }

    public long bytes() {
        return runs.values().stream().mapToLong(IndexRun::bytes).sum();
    }

    /** The table's files that no run covers, by rising id. */
    public List<TargetFile> uncovered(TableState table) {
        Set<Long> covered =
                runs.values().stream().flatMap(run -> run.fileIds().stream()).collect(Collectors.toSet());
        return table.files().values().stream()
                .filter(file -> !covered.contains(file.id()))
                .toList();
    }

    /** Whether it has more runs than merging leaves, as after its first build. Searches are slow until then. */
    public boolean isBeingMerged() {
        return runs.size() > MOST_SETTLED_RUNS;
    }

    /** How many of the table's rows it covers. */
    public long liveRows(TableState table) {
        return runs.values().stream().mapToLong(run -> run.liveRows(table)).sum();
    }

    TableIndex with(IndexRun run) {
        return new TableIndex(definition, runs.plus(run.id(), run), strays);
    }

    TableIndex withoutRun(long id) {
        return new TableIndex(definition, runs.minus(id), strays.withoutRun(id));
    }

    TableIndex with(IndexDefinition newDefinition) {
        return new TableIndex(newDefinition, runs, strays);
    }

    TableIndex with(Strays newStrays) {
        return new TableIndex(definition, runs, newStrays);
    }

    Stream<String> objects() {
        return runs.values().stream().flatMap(IndexRun::objects);
    }

    void writeTo(ByteOutput out) {
        definition.writeTo(out);
        out.writeList(runs.values(), run -> run.writeTo(out));
    }

    static TableIndex readFrom(ByteInput in) {
        TableIndex index = new TableIndex(IndexDefinition.readFrom(in), TreePMap.empty());
        for (IndexRun run : in.readList(() -> IndexRun.readFrom(in))) {
            index = index.with(run);
        }
        return index;
    }
}
