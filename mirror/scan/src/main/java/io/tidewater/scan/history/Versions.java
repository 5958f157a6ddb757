package io.tidewater.scan.history;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.split.Part;
import io.tidewater.scan.split.TableParts;
import io.tidewater.scan.view.Group;
import io.tidewater.scan.view.TableCaches;
import io.tidewater.scan.view.TableView;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.history.Endings;
import io.tidewater.table.history.Histories;
import io.tidewater.table.history.HistoryColumns;
import io.tidewater.table.history.HistoryFold;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.key.KeyRange;
import io.tidewater.table.key.Keys;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * The versions of rows that one snapshot knows. They are scanned as a table is, without its indexes: the target files, the history
 * files, and the segments and rows that are on their way from the one to the other.
 */
public final class Versions {
    private final MirrorSnapshot snapshot;
    private final TableCaches caches;
    private final Histories histories;

    /** A statement asks for its snapshot several times, and a page of panels asks for one place. */
    private final Cache<AsOf, HistorySnapshot> places =
            Caffeine.newBuilder().executor(Runnable::run).maximumSize(16).build();

    public Versions(MirrorSnapshot snapshot, TableCaches caches) {
        this.snapshot = snapshot;
        this.caches = caches;
        histories = HistoryFold.foreseen(snapshot.state(), snapshot.spans());
    }

    public Histories histories() {
        return histories;
    }

    /** Without those whose tables have left the mirror. */
    List<TableHistory> ofPresentTables() {
        return histories.tables().values().stream()
                .filter(history -> snapshot.has(history.table().id()))
                .toList();
    }

    Cache<AsOf, HistorySnapshot> places() {
        return places;
    }

    TableCaches caches() {
        return caches;
    }

    /** Throws unless its versions can be listed. */
    TableHistory of(TableSchema table, Function<String, ReadException> withoutOne) {
        TableHistory history = histories.of(table).orElseThrow(() -> withoutOne.apply(table.name()));
        if (!history.owesOnlyPresentCopy()) {
            throw new ReadException(
                    ReadException.Reason.INCOMPLETE,
                    "table \"%s\" has been copied again, and its earlier rows are still being moved into its history"
                            .formatted(table.name()));
        }
        return history;
    }

    TableParts parts(TableHistory history) {
        caches.of(history.table().id()).noteQuery();
        return caches.historyParts().of(snapshot.state(), history, snapshot.batch());
    }

    /** The scans of a statement that reads some table's {@code $history}. */
    public List<Scan> scan(List<ScanRequest> requests, Cancellation cancellation) {
        List<ScanRequest> kept = new ArrayList<>(requests);
        kept.replaceAll(request -> request.kind() == ScanRequest.Kind.HISTORY
                ? request.narrowed(
                        request.kind(),
                        endingAfter(histories.horizon().position().value()))
                : request);
        return scan(kept, cancellation, table -> {
            TableHistory history = of(
                    table,
                    name -> new ReadException(
                            ReadException.Reason.INCOMPLETE,
                            "table \"%s\" keeps no history. Add it to the setting history.tables".formatted(name)));
            if (history.isClosed()) {
                throw new ReadException(
                        ReadException.Reason.INCOMPLETE,
                        "some rows or columns of table \"%s\" are still being copied from the source"
                                .formatted(table.name()));
            }
            return history;
        });
    }

    /** The rows that some tables had at a position.  */
    List<Scan> scanAt(
            long position,
            List<ScanRequest> requests,
            Cancellation cancellation,
            Function<TableSchema, TableHistory> readable) {
        Filter then = Filter.and(
                Filter.below(HistoryColumns.FROM_POSITION.id(), new Value.OfLong(position), true),
                endingAfter(position));
        return scan(
                Lists.transform(requests, request -> request.narrowed(ScanRequest.Kind.HISTORY, then)),
                cancellation,
                readable);
    }

    private static Filter endingAfter(long position) {
        int id = HistoryColumns.TO_POSITION.id();
        return Filter.or(new Filter.IsNull(id), Filter.above(id, new Value.OfLong(position), false));
    }

    private List<Scan> scan(
            List<ScanRequest> requests, Cancellation cancellation, Function<TableSchema, TableHistory> readable) {

        Map<Integer, TableParts> parts = new HashMap<>();
        List<ScanRequest> inner = new ArrayList<>();
        List<UnaryOperator<Scan>> finishes = new ArrayList<>();
        var reading = new Reading(caches.storage(), cancellation);
        for (ScanRequest wanted : requests) {
            ScanRequest request = wanted.withJoins(wanted.semiJoins().stream()
                    .filter(join -> !isSpan(wanted, join.columnId())
                            && !isSpan(requests.get(join.otherScan()), join.otherColumnId()))
                    .toList());
            UnaryOperator<Scan> finish = UnaryOperator.identity();
            if (request.kind() == ScanRequest.Kind.HISTORY) {
                TableHistory history = readable.apply(snapshot.table(request.tableId()));
                PastValues.requirePresentLabels(history.schemas(), request);
                TableParts files = parts.computeIfAbsent(request.tableId(), _ -> reading.run(() -> parts(history)));
                TableView view = caches.view(files.table());
                if (!SettledReads.include(request, history, snapshot.position().value())) {
                    Endings endings = reading.run(() -> endings(history, view));
                    var plan = SpannedScan.Plan.of(history, request, endings.needsKeys());
                    request = plan.inner();
                    finish = scan -> new SpannedScan(scan, plan, endings, reading::run);
                }
                ScanRequest stored = request;
                var _ = reading.run(() -> {
                    PastValues.requireShown(history.table(), files, wanted, stored.filter(), view, cancellation);
                    return true;
                });
            }
            inner.add(request);
            finishes.add(finish);
        }
        return Streams.zip(finishes.stream(), snapshot.scan(inner, parts, cancellation).stream(), UnaryOperator::apply)
                .toList();
    }

    private static boolean isSpan(ScanRequest request, int columnId) {
        return request.kind() == ScanRequest.Kind.HISTORY && HistoryColumns.isOne(columnId);
    }

    private Endings endings(TableHistory history, TableView view) {
        return new Endings(
                history.debts().stream().flatMap(debt -> debt.enders().stream()).toList(),
                segments -> {
                    List<Part.Feed> files = segments.stream().map(Part.Feed::of).toList();
                    files.forEach(view::readIndexAhead);
                    return files.stream()
                            .flatMap(file -> view.groups(file).stream())
                            .map(group -> changesIn(group, history.table()))
                            .toList();
                },
                history.gaps(),
                snapshot.position().value());
    }

    private static Endings.Changes changesIn(Group group, TableSchema table) {
        return new Endings.Changes() {
            @Override
            public KeyRange range() {
                return group.keys();
            }

            @Override
            public Keys keys() {
                return group.keys(table);
            }

            @Override
            public RowBlock take(int[] rows) {
                group.readAhead(HistoryColumns.OF_CHANGE);
                return new RowBlock(Lists.transform(
                        HistoryColumns.OF_CHANGE, column -> group.column(column).take(rows)));
            }
        };
    }
}
