package io.tidewater.apply.tables;

import io.tidewater.apply.indexes.IndexLane;
import io.tidewater.apply.jobs.JobRunner;
import io.tidewater.apply.keys.KeyCache;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.TargetFile;
import java.util.Optional;

/**
 * Does a compaction that {@link TargetCompactor} has posted, and indexes its files.
 *
 * @param keys learns the files' keys, on the committer
 */
public record RewriteRunner(Workbench bench, DeleteVectors vectors, IndexLane lane, Optional<KeyCache> keys)
        implements JobRunner.Work {
    @Override
    public byte[] run(JobRunner.Claimed job) {
        Rewrite rewrite = Rewrite.decode(job.description());
        Outputs outputs = new Outputs(bench, job.names());
        Inputs inputs = new Inputs(bench, rewrite.inputs().stream().map(TargetFile::file));
        Rewrite.Result result = rewrite.run(
                bench,
                inputs,
                vectors,
                outputs,
                (file, reader) -> keys.ifPresent(cache -> cache.learn(rewrite.table(), file, reader)));
        outputs.finish();
        return lane.cover(rewrite.table().id(), result.files(), rewrite.lineage(), job.names())
                .encode();
    }
}
