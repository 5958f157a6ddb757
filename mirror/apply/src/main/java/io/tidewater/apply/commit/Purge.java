package io.tidewater.apply.commit;

import io.tidewater.apply.work.Limits;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says what must be written again so that deleted rows and dropped columns leave the bucket in time. An object that may
 * hold some is due at a third of that time. So a target file is clean after one third, the index and key runs that named it
 * after two, and one is left for the work. An object's name tells its age, so nothing has to be remembered.
 */
public final class Purge {
    private final Committer committer;
    private final Limits limits;
    private final long dueMillis;
    private final Predicate<IndexRun> needsNewLabels;

    /** @param needsNewLabels the runs of children that are due sooner, for the sake of their strays */
    public Purge(Committer committer, Limits limits, Duration within, Predicate<IndexRun> needsNewLabels) {
        this.needsNewLabels = needsNewLabels;
        this.committer = committer;
        this.limits = limits;
        dueMillis = within.toMillis() / 3;
    }

    /** A small file keeps its whole pack in the bucket, whatever has become of the other files there. */
    public boolean isDue(TableSchema table, TargetFile file) {
        return isOld(file.file().object())
                && (file.deletes().count() > 0
                        || file.file().length() < limits.packedBytes()
                        || ObjectNames.owner(file.file().object()).isEmpty()
                        || holdsDroppedColumn(table, file));
    }

    /** For an index's run or a key run, which keeps the entries of files that have gone. */
    public boolean isDue(TableState table, List<Long> fileIds, Stream<String> objects) {
        return !table.files().keySet().containsAll(fileIds) && objects.anyMatch(this::isOld);
    }

    /** A child table's labels are values of rows in other tables, any of which may have gone. */
    public boolean isDue(TableState table, IndexRun run) {
        return run.links().isEmpty()
                ? isDue(table, run.fileIds(), run.objects())
                : committer.clockMillis() - run.labelled().millis() >= dueMillis || needsNewLabels.test(run);
    }

    public boolean isYounger(IndexRun run, Duration age) {
        return run.objects().limit(1).anyMatch(object -> ageMillis(object) < age.toMillis());
    }

    private static boolean holdsDroppedColumn(TableSchema table, TargetFile file) {
        Set<Integer> present = ChangeColumns.of(table).stream().map(Column::id).collect(Collectors.toSet());
        return file.file().columns().stream().anyMatch(stats -> !present.contains(stats.columnId()));
    }

    private boolean isOld(String object) {
        return ageMillis(object) >= dueMillis;
    }

    /** What capture or format 1 wrote counts as being as old as the log. */
    private long ageMillis(String object) {
        return committer.clockMillis()
                - ObjectNames.owner(object).map(ObjectNames.Owner::staging).orElse(0L);
    }
}
