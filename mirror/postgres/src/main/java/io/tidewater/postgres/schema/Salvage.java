package io.tidewater.postgres.schema;

import com.google.common.collect.Sets;
import io.tidewater.table.access.Grants;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ExcludedColumn;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Catalogs that are good only for a new copy of everything. They keep what identifies each table, and what is withheld. */
public final class Salvage {
    /** Tables that came and went have left no trace, and their ids must not be used again. */
    private static final int SKIPPED_IDS = 10_000;

    private Salvage() {}

    /** From what the mirror itself says. */
    public static MirrorCatalog.Stored fromMirror(List<TableSchema> tables, Attributes database) {
        int highest = IntStream.concat(
                        tables.stream().mapToInt(TableSchema::id),
                        SourceView.all(database).stream().mapToInt(SourceView::id))
                .max()
                .orElse(0);
        return fromAnotherTime(new MirrorCatalog.Stored(
                highest + 1,
                tables.stream().map(Salvage::outline).toList(),
                database,
                Optional.of(Set.of()),
                List.of(),
                Set.of(),
                Optional.of(Set.of()),
                Map.of(),
                Sightings.NONE,
                Authorship.Stored.NONE));
    }

    /** From a catalog that the mirror may have gone on from. */
    public static MirrorCatalog.Stored fromAnotherTime(MirrorCatalog.Stored catalog) {
        return copy(
                catalog,
                catalog.nextId() + SKIPPED_IDS + 1,
                Sets.union(catalog.formerNames(), Set.of(FormerNames.FORGOTTEN)));
    }

    /** The same catalog, except that it hands out only higher ids. */
    public static MirrorCatalog.Stored pastId(MirrorCatalog.Stored catalog, int id) {
        return copy(catalog, Math.max(catalog.nextId(), id + 1), catalog.formerNames());
    }

    /** Releases up to 0.5.0 could raise the next id into those of the mirror's own views. */
    public static MirrorCatalog.Stored pastOwnIds(MirrorCatalog.Stored catalog) {
        return Grants.OWN_IDS.contains(catalog.nextId()) ? pastId(catalog, Grants.OWN_IDS.upperEndpoint()) : catalog;
    }

    private static MirrorCatalog.Stored copy(MirrorCatalog.Stored catalog, int nextId, Set<String> formerNames) {
        return new MirrorCatalog.Stored(
                nextId,
                catalog.tables(),
                catalog.database(),
                catalog.pending(),
                catalog.absentees(),
                Set.copyOf(formerNames),
                catalog.unproven(),
                catalog.files(),
                catalog.sightings(),
                catalog.authorship());
    }

    /** A table that was stored without its oid gets one that no table has, so a grant by name lapses. */
    private static MirroredTable outline(TableSchema table) {
        long oid = table.attributes().get("oid").map(Long::parseLong).orElse((long) -table.id());
        int lastColumn = Stream.concat(
                        table.sourceColumns().stream().map(Column::id),
                        ExcludedColumn.of(table).stream().map(ExcludedColumn::id))
                .mapToInt(Column::place)
                .max()
                .orElse(0);
        var source = new SourceTable(
                oid,
                table.namespace(),
                table.name(),
                List.of(),
                List.of(),
                0,
                lastColumn,
                List.of(),
                List.of(),
                Map.of(),
                table.attributes(),
                0,
                LogTies.UNKNOWN);
        return new MirroredTable(source, table, false, Set.of(), EnumLabels.NONE, List.of());
    }
}
