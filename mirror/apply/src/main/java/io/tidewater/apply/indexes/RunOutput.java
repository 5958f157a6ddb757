package io.tidewater.apply.indexes;

import io.tidewater.apply.work.Outputs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.IndexRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Stores the parts that some threads write for one run, and at last their dictionaries. */
final class RunOutput {
    /** Large tenants' parts fill at about the same time, and a thread that waited for each would read nothing meanwhile. */
    private static final int UPLOADS_PER_THREAD = 2;

    private final Workbench bench;
    private final Supplier<String> names;
    private final Dictionaries dictionaries = new Dictionaries();

    /** A small run's parts, links and dictionaries make one object. */
    private final Outputs common;

    RunOutput(Workbench bench, Supplier<String> names) {
        this.bench = bench;
        this.names = names;
        common = new Outputs(bench, names);
    }

    Dictionaries dictionaries() {
        return dictionaries;
    }

    /**
     * @param fences see {@link PartWriter}
     * @param isAlone whether no other thread writes meanwhile
     */
    List<DataFile> write(EntryLayout layout, List<Value> fences, boolean isAlone, Consumer<PartWriter> entries) {
        Outputs outputs = isAlone ? common : newOutputs();
        List<DataFile> parts = write(layout, fences, outputs, entries);
        if (!isAlone) {
            outputs.finish();
        }
        return parts;
    }

    /** The caller finishes the outputs. */
    List<DataFile> write(EntryLayout layout, List<Value> fences, Outputs outputs, Consumer<PartWriter> entries) {
        var writer = new PartWriter(bench.limits(), layout, dictionaries, outputs, fences);
        entries.accept(writer);
        return writer.finish();
    }

    Outputs newOutputs() {
        return new Outputs(bench, names, UPLOADS_PER_THREAD);
    }

    IndexRun finish(List<Long> fileIds, List<DataFile> parts, List<DataFile> links, IndexRun.Labelled labelled) {
        Map<Extent, Extent> ofParts = new HashMap<>();
        if (!dictionaries.isEmpty()) {
            Extent stored = common.add(dictionaries.encode());
            parts.forEach(part -> ofParts.put(Extent.of(part), stored));
        }
        common.finish();
        return new IndexRun(fileIds, parts, links, labelled, true, ofParts);
    }
}
