package io.tidewater.scan.history;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.base.Suppliers;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.tidewater.base.Position;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.run.Reading;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.MirrorSnapshot;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.scan.snapshot.Stamp;
import io.tidewater.scan.split.Split;
import io.tidewater.table.access.Grants;
import io.tidewater.table.history.HistoryGap;
import io.tidewater.table.history.PastSchemas;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ClockFall;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The tables that keep their past, at a place that the logs no longer reach. They have the names and columns of then. Views,
 * functions, types and rules of access are the present's, and no other table can be read.
 */
public final class HistorySnapshot implements Snapshot {
    /** Translations are kept for one list object. */
    private static final Interner<List<TableSchema>> TABLE_LISTS = Interners.newWeakInterner();

    private final MirrorSnapshot present;
    private final Versions versions;
    private final AsOf place;
    private final long position;

    /** The first position that is known to lie after the place. Between the two, no row of any such table changed. */
    private final long next;

    private final Supplier<List<TableSchema>> tables = Suppliers.memoize(this::listTables);

    private HistorySnapshot(MirrorSnapshot present, AsOf place, long position, long next) {
        this.present = present;
        versions = present.versions();
        this.place = place;
        this.position = position;
        this.next = next;
    }

    /** Empty if no table has a history. */
    public static Optional<HistorySnapshot> at(AsOf place, MirrorSnapshot present, Cancellation cancellation) {
        Versions versions = present.versions();
        if (versions.histories().tables().isEmpty()) {
            return Optional.empty();
        }
        Commit horizon = versions.histories().horizon();
        if (place.excludes(horizon)) {
            throw tooOld("%s lies further back than history.retention".formatted(place));
        }
        HistorySnapshot known = versions.places().getIfPresent(place);
        if (known == null) {
            known = switch (place) {
                case AsOf.AtPosition(Position at) -> new HistorySnapshot(present, place, at.value(), at.value() + 1);
                case AsOf.AtTime time -> atTime(time, present, cancellation);
            };
            versions.places().put(place, known);
        }
        return Optional.of(known);
    }

    private static HistorySnapshot atTime(AsOf.AtTime place, MirrorSnapshot present, Cancellation cancellation) {
        Versions versions = present.versions();
        Object key = List.of(
                place,
                versions.ofPresentTables().stream()
                        .filter(TableHistory::owesOnlyPresentCopy)
                        .map(history -> history.table().id())
                        .toList());
        Cache<Object, TimeSearch> times = versions.caches().historyParts().times();
        TimeSearch found = times.getIfPresent(key);
        if (found == null) {
            found = new Reading(versions.caches().storage(), cancellation)
                    .run(() -> new TimeSearch(versions, place.micros(), cancellation));
            // Otherwise later commits may still come before it.
            if (found.next() != Long.MAX_VALUE) {
                times.put(key, found);
            }
        }
        if (found.last() >= found.next()
                || ClockFall.all(present.database()).stream().anyMatch(fall -> fall.repeats(place.micros()))) {
            throw new ReadException(
                    ReadException.Reason.NO_SUCH_POSITION,
                    "%s has no one position, since the times of commits stepped back over it. Give a position instead"
                            .formatted(place));
        }
        return new HistorySnapshot(present, place, found.last(), found.next());
    }

    /** Whether some table's history knows the place to lie in a gap. */
    public boolean isInGap() {
        return versions.histories().tables().values().stream()
                .anyMatch(history -> history.gaps().stream().skip(1).anyMatch(this::mayLieIn));
    }

    private boolean mayLieIn(HistoryGap gap) {
        return gap.first().position() < next && position < gap.end().position();
    }

    /** Throws if a table has a history, with a gap there that has ended. */
    public static void requireNoGap(Snapshot present, TableSchema table, Position position) {
        Stream.ofNullable(
                        present instanceof MirrorSnapshot known
                                ? known.versions().histories().tables().get(Grants.firstId(table))
                                : null)
                .flatMap(history -> history.gaps().stream().skip(1))
                .filter(gap -> gap.contains(position.value()) && !gap.isOpen())
                .findFirst()
                .ifPresent(gap -> {
                    throw inGap(new AsOf.AtPosition(position), table, gap);
                });
    }

    private TableHistory readable(TableSchema table) {
        TableHistory history = versions.of(
                table,
                name -> tooOld("%s lies further back than tables.retention, and table \"%s\" keeps no history"
                        .formatted(place, name)));
        Stream.concat(history.gaps().stream(), history.losses().stream())
                .filter(this::mayLieIn)
                .findFirst()
                .ifPresent(gap -> {
                    throw inGap(place, table, gap);
                });
        for (PastSchemas.Shape shape : history.schemas().shapes()) {
            if (shape.since().position() > position && shape.since().position() < next) {
                throw new ReadException(
                        ReadException.Reason.NO_SUCH_POSITION,
                        "%s cannot be shown exactly: the mirror does not know whether the change of schema at position %d came before it. Give that position, or %d"
                                .formatted(place, shape.since().position(), position));
            }
        }
        return history;
    }

    private static ReadException inGap(AsOf place, TableSchema table, HistoryGap gap) {
        String end =
                gap.isOpen() ? "the end of its copy" : "position " + gap.end().position();
        return tooOld(
                gap.first().position() == 0
                        ? "%s is before the history of table \"%s\", which begins at %s"
                                .formatted(place, table.name(), end)
                        : "%s lies in a gap of the history of table \"%s\", from position %d up to %s"
                                .formatted(place, table.name(), gap.first().position(), end));
    }

    private static ReadException tooOld(String why) {
        return new ReadException(ReadException.Reason.EXPIRED, "snapshot too old: " + why);
    }

    @Override
    public void requireReadable(ScanRequest request) {
        TableSchema table = present.table(request.tableId());
        if (request.feed()) {
            throw tooOld("%s lies further back than tables.retention, so only the tables themselves can be read there"
                    .formatted(place));
        }
        for (Column column : readable(table).schemas().at(position).columns()) {
            if (request.uses(column.id()) && table.column(column.id()).isEmpty()) {
                throw tooOld("column \"%s\" of table \"%s\" has since been dropped or excluded, and its history with it"
                        .formatted(column.name(), table.name()));
            }
        }
    }

    @Override
    public List<Scan> scan(List<ScanRequest> requests, Cancellation cancellation) {
        requests.forEach(this::requireReadable);
        return versions.scanAt(position, requests, cancellation, this::readable);
    }

    @Override
    public Split plan(ScanRequest request) {
        throw new IllegalStateException("No other process reads a share of the past");
    }

    @Override
    public Set<Integer> historyIds() {
        return present.historyIds();
    }

    @Override
    public Optional<Snapshot> rebuiltFrom() {
        return Optional.of(present);
    }

    @Override
    public Position position() {
        return new Position(position);
    }

    @Override
    public Optional<Instant> commitTime() {
        return Optional.empty();
    }

    /** No node has it at hand. */
    @Override
    public Stamp stamp() {
        return new Stamp(0, position, Long.MIN_VALUE);
    }

    @Override
    public List<TableSchema> tables() {
        return tables.get();
    }

    /** The present's very list if nothing differs. A table that had a name then takes it from one that has it now. */
    private List<TableSchema> listTables() {
        Map<Integer, TableSchema> then = new HashMap<>();
        for (TableHistory history : versions.ofPresentTables()) {
            if (!history.gaps().getFirst().contains(position)) {
                then.put(history.table().id(), history.schemas().at(position));
            }
        }
        if (then.values().stream().allMatch(table -> table.equals(present.table(table.id())))) {
            return present.tables();
        }
        return TABLE_LISTS.intern(present.tables().stream()
                .filter(table ->
                        then.containsKey(table.id()) || then.values().stream().noneMatch(table::hasNameOf))
                .map(table -> then.getOrDefault(table.id(), table))
                .toList());
    }

    @Override
    public Attributes database() {
        return present.database();
    }

    @Override
    public TableSummary summary(int tableId) {
        return present.summary(tableId);
    }

    /** Only an erasure changes the past. */
    @Override
    public Object contents(int tableId) {
        TableHistory history = readable(present.table(tableId));
        return List.of(versions.caches(), position, history.table(), history.erasures());
    }
}
