package io.tidewater.apply.tables;

import io.tidewater.apply.work.Inputs;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.schema.Column;
import io.tidewater.table.state.Lineage;
import io.tidewater.table.state.TargetFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Target files that were written together, in the order of their keys, which do not overlap. */
record Run(List<TargetFile> files, KeyRange keys, long liveBytes) {
    private Run(List<TargetFile> files) {
        this(
                files,
                files.getFirst().file().keys().span(files.getLast().file().keys()),
                files.stream()
                        .mapToLong(file -> (long) file.file().length()
                                * file.liveRows()
                                / file.file().rows())
                        .sum());
    }

    /** From files in the order of their ids. */
    static List<Run> of(Collection<TargetFile> files) {
        Map<Long, List<TargetFile>> runs = new LinkedHashMap<>();
        files.forEach(file -> runs.computeIfAbsent(file.lineage().run(), _ -> new ArrayList<>())
                .add(file));
        return runs.values().stream().map(Run::new).toList();
    }

    Lineage lineage() {
        return files.getFirst().lineage();
    }

    /** The heap that reading these columns of it takes. */
    long weight(List<Column> columns) {
        return files.stream()
                        .mapToLong(file -> Inputs.fetchedBytes(file.file()))
                        .sum()
                + files.stream()
                        .mapToLong(file -> Inputs.openBytes(file.file(), columns))
                        .max()
                        .orElse(0);
    }
}
