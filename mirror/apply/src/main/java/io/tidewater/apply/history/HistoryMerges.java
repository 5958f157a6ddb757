package io.tidewater.apply.history;

import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Limits;
import io.tidewater.apply.work.Tiers;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.HistoryFile;
import io.tidewater.table.history.PastSchemas;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.schema.Column;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Chooses the history files to write again. Only neighbours in time merge, so a read skips what ended before it, and files expire whole. */
final class HistoryMerges {
    private static final int SMALLEST_BYTES = 4096;

    private final Limits limits;
    private final long spanMicros;

    /** @param span the most time between the first and the last end in a merged file */
    HistoryMerges(Limits limits, Duration span) {
        this.limits = limits;
        spanMicros = Math.max(1, TimeUnit.MICROSECONDS.convert(span));
    }

    /** The first job that is due. A file with a column that has gone is due at once. */
    Optional<List<HistoryFile>> next(TableHistory history) {
        PastSchemas schemas = history.schemas();
        List<List<HistoryFile>> alike = new ArrayList<>();
        Object kind = "";
        for (HistoryFile file : history.files()) {
            List<Column> columns = schemas.keptColumns(file.copyId(), file.file());
            if (file.file().columns().size()
                    > columns.stream().filter(file.file()::has).count() + HistoryColumns.ALL.size()) {
                return Optional.of(List.of(file));
            }
            Object own = List.of(
                    file.copyId(),
                    columns,
                    HistoryColumns.greatest(file.file(), HistoryColumns.TO_TIME) / spanMicros,
                    file.file().length() < limits.settledBytes());
            if (!own.equals(kind)) {
                alike.add(new ArrayList<>());
            }
            kind = own;
            alike.getLast().add(file);
        }
        return alike.stream()
                .filter(files -> files.getFirst().file().length() < limits.settledBytes())
                .flatMap(files ->
                        Tiers.ripe(files, file -> file.file().length(), SMALLEST_BYTES, limits.fanIn()).stream())
                .flatMap(ripe -> Tiers.within(limits.taskBytes(), ripe, HistoryMerges::weight).stream())
                .filter(job -> job.size() > 1)
                .findFirst();
    }

    private static long weight(HistoryFile file) {
        return Inputs.fetchedBytes(file.file()) + Inputs.openBytes(file.file(), List.of());
    }
}
