package io.tidewater.scan.page;

import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.PartTree;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides a table's target files between the runs of an index and a plain scan, so that each is read exactly once.
 *
 * @param runs those that cover any of the files
 * @param covered by file id
 * @param filesByRun for each run by its id, those of its files that are covered
 */
public record Coverage(
        List<IndexRun> runs,
        Map<Long, Part.Target> covered,
        Map<Long, RunFiles> filesByRun,
        long coveredRows,
        PartTree uncovered) {
    /** Leaves out the files that hold only changes from after the position. */
    public static Coverage of(PartTree targets, Map<Long, TargetFile> files, Map<Long, IndexRun> runs, long position) {
        Map<Part.Identity, Part.Target> left = new LinkedHashMap<>();
        targets.matching(_ -> true).forEach(part -> left.put(part.identity(), (Part.Target) part));
        for (TargetFile file : files.values()) {
            if (file.lineage().firstPosition().value() > position) {
                left.remove(identityOf(file));
            }
        }
        List<IndexRun> used = new ArrayList<>();
        Map<Long, Part.Target> covered = new HashMap<>();
        Map<Long, RunFiles> filesByRun = new HashMap<>();
        long coveredRows = 0;
        for (IndexRun run : runs.values()) {
            int before = covered.size();
            var ofRun = new Part.@Nullable Target[run.fileIds().size()];
            for (int place = 0; place < ofRun.length; place++) {
                long id = run.fileIds().get(place);
                TargetFile file = files.get(id);
                Part.Target target = file == null ? null : left.remove(identityOf(file));
                if (target != null) {
                    covered.put(id, target);
                    ofRun[place] = target;
                    coveredRows += target.rows();
                }
            }
            if (covered.size() > before) {
                used.add(run);
                filesByRun.put(run.id(), new RunFiles(ofRun));
            }
        }
        return new Coverage(used, covered, filesByRun, coveredRows, targets.next(List.copyOf(left.values())));
    }

    private static Part.Identity identityOf(TargetFile file) {
        return new Part.Target(file.file(), file.deletes(), 0).identity();
    }
}
