package io.tidewater.follow;

import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.share.ScanSizes;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.snapshot.Stamp;
import io.tidewater.scan.split.Split;
import io.tidewater.scan.split.TableParts;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.state.TableState;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A snapshot whose scans stop once the guard throws.
 *
 * @param staleSources by number, why the read may not use their tables
 */
record GuardedSnapshot(Snapshot snapshot, Map<Integer, String> staleSources, Cancellation guard) implements Snapshot {
    @Override
    public Position position() {
        return snapshot.position();
    }

    @Override
    public Stamp stamp() {
        return snapshot.stamp();
    }

    @Override
    public Optional<Instant> commitTime() {
        return snapshot.commitTime();
    }

    @Override
    public List<TableSchema> tables() {
        return snapshot.tables();
    }

    @Override
    public Attributes database() {
        return snapshot.database();
    }

    @Override
    public List<SourceMark> sources() {
        return snapshot.sources();
    }

    @Override
    public void requireFresh(int tableId) {
        String reason = staleSources.isEmpty() || !SourceScope.isUnited(tableId)
                ? staleSources.get(SourceScope.ofId(tableId))
                : sources().stream()
                        .filter(mark -> mark.source().isShard())
                        .flatMap(mark ->
                                Stream.ofNullable(staleSources.get(mark.source().number())))
                        .findFirst()
                        .orElse(null);
        if (reason != null) {
            throw new ReadException(ReadException.Reason.TOO_STALE, reason);
        }
    }

    @Override
    public void requireReadable(ScanRequest request) {
        snapshot.requireReadable(request);
    }

    @Override
    public Set<Integer> historyIds() {
        return snapshot.historyIds();
    }

    @Override
    public long historyStart(TableSchema table) {
        return snapshot.historyStart(table);
    }

    @Override
    public List<Column> addedDuringHistory(TableSchema table) {
        return snapshot.addedDuringHistory(table);
    }

    @Override
    public Optional<Snapshot> rebuiltFrom() {
        return snapshot.rebuiltFrom();
    }

    @Override
    public TableSummary summary(int tableId) {
        return snapshot.summary(tableId);
    }

    @Override
    public boolean feedHasBreaks(int tableId) {
        return snapshot.feedHasBreaks(tableId);
    }

    @Override
    public Optional<TableState> target(int tableId) {
        return snapshot.target(tableId);
    }

    @Override
    public Object contents(int tableId) {
        return snapshot.contents(tableId);
    }

    @Override
    public Object definition(int tableId, Set<Integer> columnIds) {
        return snapshot.definition(tableId, columnIds);
    }

    @Override
    public Optional<ScanSizes> sizes(List<ScanRequest> requests, Cancellation cancellation) {
        return snapshot.sizes(requests, cancellation.and(guard));
    }

    @Override
    public Snapshot beside(List<TableParts> others) {
        return new GuardedSnapshot(snapshot.beside(others), staleSources, guard);
    }

    @Override
    public Split plan(ScanRequest request) {
        return snapshot.plan(request);
    }

    @Override
    public List<Scan> scan(List<ScanRequest> requests, Cancellation cancellation) {
        requests.forEach(request -> requireFresh(request.tableId()));
        return snapshot.scan(requests, cancellation.and(guard));
    }
}
