package io.tidewater.cli.node;

import io.tidewater.base.NodeContext;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.VersionReader;
import java.util.Comparator;
import java.util.List;

/** The target tables, for the status page. It reads the version log only while someone watches. */
final class TableSizes {
    record TableSize(String name, long rows, int files, long bytes) {}

    private final VersionReader versions;

    TableSizes(NodeContext context, ObjectStore store) {
        versions =
                new VersionReader(context.environment(), store, context.config().id());
    }

    /** Largest first. While the store is away it gives what it read last. */
    synchronized List<TableSize> read() {
        MirrorState state;
        try {
            state = versions.poll();
        } catch (StoreException _) {
            state = versions.state();
        }
        return state.tables().values().stream()
                .map(table -> new TableSize(
                        table.schema().name(),
                        table.liveRows(),
                        table.files().size(),
                        table.files().values().stream()
                                .mapToLong(file -> file.file().length())
                                .sum()))
                .sorted(Comparator.comparingLong(TableSize::bytes).reversed())
                .toList();
    }
}
