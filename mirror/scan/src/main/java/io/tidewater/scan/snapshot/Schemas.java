package io.tidewater.scan.snapshot;

import com.google.common.collect.Maps;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.filter.Gap;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.MaterializedViews;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.shard.Shards;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceScope;
import io.tidewater.table.source.TableRenaming;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The tables that exist after one batch.
 *
 * @param copying the ids of those that cannot be read yet
 */
public record Schemas(
        SortedMap<Integer, TableSchema> byId, List<TableSchema> list, Set<Integer> copying, Attributes database) {
    Schemas(SortedMap<Integer, TableSchema> byId, Set<Integer> copying, Attributes database) {
        this(byId, List.copyOf(byId.values()), copying, database);
    }

    /** Those of the version's target tables. */
    public static Schemas applied(MirrorState version) {
        SortedMap<Integer, TableSchema> byId = new TreeMap<>();
        Set<Integer> copying = new TreeSet<>();
        for (TableState table : version.tables().values()) {
            byId.put(table.id(), table.schema());
            if (table.copying()) {
                copying.add(table.id());
            }
        }
        return new Schemas(byId, copying, version.database());
    }

    /** This very object if there are no changes. */
    Schemas after(List<SchemaChange> changes) {
        if (changes.isEmpty()) {
            return this;
        }
        SortedMap<Integer, TableSchema> tables = new TreeMap<>(byId);
        Set<Integer> nowCopying = new TreeSet<>(copying);
        Attributes nowDatabase = database;
        for (SchemaChange change : changes) {
            switch (change) {
                case SchemaChange.Define define -> tables.put(define.tableId(), define.table());
                case SchemaChange.Copying flag when flag.copying() -> nowCopying.add(flag.tableId());
                case SchemaChange.Copying flag -> nowCopying.remove(flag.tableId());
                case SchemaChange.OfDatabase described ->
                    nowDatabase = described.change().applyTo(nowDatabase);
                case SchemaChange.Succession _ -> {}
                case SchemaChange.Drop drop -> {
                    tables.remove(drop.tableId());
                    nowCopying.remove(drop.tableId());
                }
            }
        }
        return new Schemas(tables, nowCopying, nowDatabase);
    }

    /** Those of one source, as it has described them. */
    Schemas of(SourceScope source) {
        var renaming = new TableRenaming(source);
        return new Schemas(
                new TreeMap<>(Maps.transformValues(Maps.filterKeys(byId, source::hasId), renaming::atSource)),
                copying,
                SourceAttributes.asPublishedBy(source.number(), database));
    }

    /** As if no table or column were being copied. */
    Schemas withPartialCopies() {
        return new Schemas(new TreeMap<>(Maps.transformValues(byId, Refill::ignoredIn)), Set.of(), database);
    }

    /** As if no rows awaited a comparison with the source. */
    Schemas withUnverified() {
        return new Schemas(new TreeMap<>(Maps.transformValues(byId, Gap::trusting)), copying, database);
    }

    /** The request's table, unless the request needs a column that awaits its {@link Refill}, or rows of a {@link Gap}. */
    TableSchema table(ScanRequest request) {
        TableSchema table = table(request.tableId());
        if (!request.feed() && MaterializedViews.isUnpopulated(table)) {
            throw new ReadException(
                    ReadException.Reason.INCOMPLETE,
                    "materialized view \"%s\" has not been populated".formatted(table.name()));
        }
        Shards.obstacle(table, request.filter()).ifPresent(reason -> {
            throw new ReadException(ReadException.Reason.INCOMPLETE, reason);
        });
        // Unverified rows may have changed without an entry.
        if ((request.feed() && !Gap.unverified(table).isEmpty())
                || !Gap.of(table).stream().allMatch(gap -> gap.isMissedBy(request.filter(), table))) {
            throw new ReadException(
                    ReadException.Reason.INCOMPLETE,
                    Gap.unverified(table).isEmpty()
                            ? "a partition of table \"%s\" that this query may read is still being copied from the source"
                                    .formatted(table.name())
                            : "table \"%s\" has a new file or definition at the source, and is still being checked"
                                    .formatted(table.name()));
        }
        for (Column column : table.columns()) {
            if (Refill.since(column).isPresent() && request.uses(column.id())) {
                throw new ReadException(
                        ReadException.Reason.INCOMPLETE,
                        "column \"%s\" of table \"%s\" was rewritten, and is still being copied from the source"
                                .formatted(column.name(), table.name()));
            }
        }
        return table;
    }

    void requireOpen(TableSchema table) {
        if (copying.contains(table.id())) {
            throw new ReadException(
                    ReadException.Reason.INCOMPLETE,
                    "%s \"%s\" is still being copied from the source"
                            .formatted(
                                    MaterializedViews.isOne(table.attributes()) ? "materialized view" : "table",
                                    table.name()));
        }
    }

    TableSchema table(int id) {
        TableSchema table = byId.get(id);
        if (table == null) {
            throw new IllegalArgumentException("There is no table %d at this position".formatted(id));
        }
        return table;
    }
}
