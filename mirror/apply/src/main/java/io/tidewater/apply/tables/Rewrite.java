package io.tidewater.apply.tables;

import com.google.common.collect.Iterators;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.RollingWriter;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.key.KeyEncoding;
import io.tidewater.table.key.KeyMerge;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.ParquetReader;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.SchemaCodec;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;

/** A compaction of target files: their live rows, merged by key. It holds all that a node needs to carry it out. */
record Rewrite(TableSchema table, List<TargetFile> inputs) {
    /** The files that it wrote, in the order of their keys. */
    record Result(Rewrite job, List<DataFile> files) {}

    Lineage lineage() {
        return inputs.stream().map(TargetFile::lineage).reduce(Lineage::join).orElseThrow();
    }

    long bytes() {
        return inputs.stream().mapToLong(input -> input.file().length()).sum();
    }

    /** @param written sees each file while its bytes are at hand */
    Result run(
            Workbench bench,
            Inputs files,
            DeleteVectors vectors,
            Outputs outputs,
            BiConsumer<DataFile, ParquetReader> written) {
        List<DataFile> placed = new ArrayList<>();
        RollingWriter writer = new RollingWriter(
                table.columns(), table.keyColumnIds(), bench.limits().fileBytes(), encoded -> {
                    placed.add(outputs.add(encoded));
                    written.accept(
                            placed.getLast(), ParquetReader.open(placed.getLast(), ByteSource.of(encoded.bytes(), 0)));
                });
        // The files of a run follow one another, so only one of them is open at a time.
        List<Iterator<RowBlock>> streams = Run.of(inputs).stream()
                .map(run -> Iterators.concat(Iterators.transform(
                        run.files().iterator(),
                        file -> liveRows(files.open(file.file()), vectors.mask(file.deletes())))))
                .toList();
        return bench.merge(inputs.stream().mapToLong(input -> input.file().groupBytesWith(table.columns())), () -> {
            new KeyMerge(KeyEncoding.of(table), streams).forEachRemaining(merged -> writer.append(merged.rows()));
            writer.endFile();
            return new Result(this, placed);
        });
    }

    private Iterator<RowBlock> liveRows(ParquetReader reader, Mask deleted) {
        List<RowGroup> groups = reader.index().rowGroups().stream()
                .filter(group -> deleted.count(group.firstRow(), group.endRow()) < group.rows())
                .toList();
        return Iterators.transform(groups.iterator(), group -> {
            RowBlock block = group.read(reader.source(), table.columns());
            int[] live = deleted.visibleRows(group.firstRow(), group.endRow());
            return live.length == block.size() ? block : block.take(live);
        });
    }

    byte[] encode() {
        ByteOutput out = new ByteOutput();
        SchemaCodec.write(out, table);
        out.writeList(inputs, input -> input.writeTo(out));
        return out.toChecksummedBytes();
    }

    static Rewrite decode(byte[] bytes) {
        ByteInput in = ByteInput.ofChecksummed("A compaction job", bytes);
        return new Rewrite(SchemaCodec.read(in), in.readList(() -> TargetFile.readFrom(in)));
    }
}
