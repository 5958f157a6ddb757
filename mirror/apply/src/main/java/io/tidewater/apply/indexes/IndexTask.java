package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TargetFile;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Work on an index that one node does: it sorts some files into a run, or merges a range of some runs. The node
 * takes the files' deletes and the parents from its own state, since any from this version on gives a right run.
 *
 * @param fileIds those of the run that it writes, or writes a range of. A share of a build may get a run for only some.
 * @param merged none if it sorts. They have only the parts and links that this task reads.
 */
record IndexTask(long version, int tableId, long indexId, List<Long> fileIds, List<IndexRun> merged, ValueRange range) {
    sealed interface Result {
        default byte[] encode() {
            var out = new ByteOutput();
            switch (this) {
                case Written(IndexRun run) -> {
                    out.write(0);
                    run.writeTo(out);
                }
                case Refused(List<Long> files) -> {
                    out.write(1);
                    out.writeList(files, out::writeVarLong);
                }
                case Unreadable(String missingObject, String message) -> {
                    out.write(2);
                    out.writeString(missingObject);
                    out.writeString(message);
                }
                case Obsolete() -> out.write(3);
            }
            return out.toByteArray();
        }

        static Result decode(byte[] bytes) {
            var in = new ByteInput("The result of work on an index", bytes);
            return switch (in.readByte()) {
                case 0 -> new Written(IndexRun.readFrom(in));
                case 1 -> new Refused(in.readList(in::readVarLong));
                case 2 -> new Unreadable(in.readString(), in.readString());
                default -> new Obsolete();
            };
        }
    }

    record Written(IndexRun run) implements Result {}

    /** These files hold values that are too long for an index. */
    record Refused(List<Long> files) implements Result {}

    /** @param missingObject empty if one is damaged instead */
    record Unreadable(String missingObject, String message) implements Result {
        static Unreadable by(RuntimeException cause) {
            return new Unreadable(
                    cause instanceof MissingFileException missing ? missing.object() : "",
                    String.valueOf(cause.getMessage()));
        }
    }

    /** The node's state lacks the index, or all of the files. */
    record Obsolete() implements Result {}

    /** Empty if the task cannot be done in this state. */
    Optional<PlacedIndex> indexIn(MirrorState state) {
        return PlacedIndex.find(state, tableId, indexId)
                .filter(index -> state.version().value() >= version
                        && index.fits(state)
                        && !index.filesAmong(fileIds).isEmpty());
    }

    /** Throws {@link MissingFileException} or {@link CorruptDataException} if it cannot read its inputs. */
    Result run(
            Workbench bench,
            DeleteVectors vectors,
            MirrorState state,
            Supplier<String> names,
            RunSorter.Means means,
            IndexSource.Watch watch) {
        PlacedIndex index = indexIn(state).orElse(null);
        if (index == null) {
            return new Obsolete();
        }
        List<TargetFile> files = index.filesAmong(fileIds);
        var writer = new IndexRunWriter(bench, names, vectors, state, tableId, index.definition());
        if (!merged.isEmpty()) {
            return new Written(writer.merge(merged, fileIds, files, range, means.threads()));
        }
        IndexRunWriter.Outcome outcome = writer.sort(files, means, watch);
        return outcome.run().<Result>map(Written::new).orElseGet(() -> new Refused(outcome.refused()));
    }

    /** For only the newest of its files that take so many stored bytes, unless all take little more. */
    IndexTask within(long storedBytes, MirrorState state) {
        List<TargetFile> files =
                indexIn(state).map(index -> index.filesAmong(fileIds)).orElse(List.of());
        if (OnePassBuild.storedBytes(files) <= storedBytes + storedBytes / 4) {
            return this;
        }
        List<Long> newest =
                Tiers.within(storedBytes, OnePassBuild.newestFirst(files), OnePassBuild::storedBytes)
                        .getFirst()
                        .stream()
                        .map(TargetFile::id)
                        .sorted()
                        .toList();
        return new IndexTask(version, tableId, indexId, newest, merged, range);
    }

    byte[] encode() {
        var out = new ByteOutput();
        out.writeVarLong(version);
        out.writeVarLong(tableId);
        out.writeVarLong(indexId);
        out.writeList(fileIds, out::writeVarLong);
        out.writeList(merged, run -> run.writeTo(out));
        range.writeTo(out);
        return out.toChecksummedBytes();
    }

    static IndexTask decode(byte[] bytes) {
        ByteInput in = ByteInput.ofChecksummed("A job for an index", bytes);
        return new IndexTask(
                in.readVarLong(),
                in.readVarInt(),
                in.readVarLong(),
                in.readList(in::readVarLong),
                in.readList(() -> IndexRun.readFrom(in)),
                ValueRange.readFrom(in));
    }
}
