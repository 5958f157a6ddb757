package io.tidewater.simulation.check;

import com.google.common.collect.Comparators;
import io.tidewater.table.index.IndexPages;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.Directory;
import io.tidewater.table.page.PageReader;
import io.tidewater.table.page.PartSource;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.ValueOrder;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.RowBlock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares each run of an index, as it enters the log, with the files that it names. */
final class StoredRuns {
    private final StoredTables stored;
    private final Set<IndexRun> checked = new HashSet<>();

    /** By table and index, the links of its runs so far. */
    private final Map<List<Long>, Set<List<Long>>> earlierLinks = new HashMap<>();

    StoredRuns(StoredTables stored) {
        this.stored = stored;
    }

    void check(MirrorState state) {
        for (TableState table : state.tables().values()) {
            for (TableIndex index : table.indexes().values()) {
                for (IndexRun run : index.runs().values()) {
                    if (index.definition().fits(table.schema()) && checked.add(run)) {
                        String what = "run %d of %s in version %d"
                                .formatted(
                                        run.id(),
                                        index.definition(),
                                        state.version().value());
                        checkEntries(table, index.definition(), run, what);
                        checkOrder(run, run.parts(), index.definition().sortColumn(table.schema()), what);
                        if (index.definition().isChild()) {
                            checkLinks(table, index.definition(), run, "the links of " + what);
                        } else if (index.definition().byTenant()) {
                            checkLabels(table, index.definition(), run, what);
                        }
                    }
                }
            }
        }
    }

    private void checkEntries(TableState table, IndexDefinition index, IndexRun run, String what) {
        List<Column> held = index.heldColumns(table.schema());
        Map<List<Long>, List<List<Optional<Value>>>> byPlace =
                read(run, run.parts(), IndexPages.entryColumns(held)).stream()
                        .collect(Collectors.groupingBy(
                                entry -> entry.subList(held.size(), entry.size()).stream()
                                        .map(StoredTables::number)
                                        .toList(),
                                Collectors.mapping(entry -> entry.subList(0, held.size()), Collectors.toList())));
        for (int place = 0; place < run.fileIds().size(); place++) {
            TargetFile file = table.files().get(run.fileIds().get(place));
            if (file != null) {
                List<List<Optional<Value>>> rows =
                        stored.read(file.file(), table.schema().columns());
                for (int row : stored.liveRows(file)) {
                    List<Optional<Value>> values = rows.get(row);
                    Promise.requireSameRows(
                            byPlace.getOrDefault(List.of((long) place, (long) row), List.of()),
                            Stream.of(values.get(table.schema().indexOf(index.columnId())))
                                    .filter(value -> value.isPresent() || (index.byTenant() && !index.isChild()))
                                    .map(_ -> held.stream()
                                            .map(column ->
                                                    values.get(table.schema().indexOf(column.id())))
                                            .toList())
                                    .toList(),
                            what);
                }
            }
        }
    }

    private void checkLabels(TableState table, IndexDefinition index, IndexRun run, String what) {
        Column tenant = table.schema().column(index.columnId()).orElseThrow();
        for (List<Optional<Value>> entry : read(run, run.parts(), List.of(tenant, Labels.LABEL))) {
            Promise.PREFIX.require(
                    entry.getFirst().map(Labels::of).orElse(Labels.NULL_TENANT) == StoredTables.number(entry.getLast()),
                    "%s has an entry under another tenant's label",
                    what);
        }
    }

    private void checkLinks(TableState table, IndexDefinition index, IndexRun run, String what) {
        checkOrder(run, run.links(), Labels.LINK, what);
        Column referring = table.schema().column(index.columnId()).orElseThrow();
        List<List<Long>> links = pairs(read(run, run.links(), Labels.LINK_COLUMNS));
        List<List<Long>> needed = pairs(read(run, run.parts(), List.of(referring, Labels.LABEL)));
        Set<List<Long>> earlier =
                earlierLinks.computeIfAbsent(List.of((long) table.id(), index.id()), _ -> new HashSet<>());
        // A merge leaves out the entries of rows that have gone, and keeps their links.
        Promise.requireSameRows(
                links.stream()
                        .filter(link -> needed.contains(link)
                                || !(earlier.contains(link) || hasLostRowWith(table, run, referring, link.getFirst())))
                        .toList(),
                needed,
                what);
        earlier.addAll(links);
    }

    private boolean hasLostRowWith(TableState table, IndexRun run, Column referring, long code) {
        return run.fileIds().stream().anyMatch(id -> {
            TargetFile file = table.files().get(id);
            if (file == null) {
                return true;
            }
            List<List<Optional<Value>>> rows = new ArrayList<>(stored.read(file.file(), List.of(referring)));
            for (int row : stored.liveRows(file)) {
                rows.set(row, List.of());
            }
            return rows.stream()
                    .flatMap(List::stream)
                    .flatMap(Optional::stream)
                    .anyMatch(value -> Labels.code(value) == code);
        });
    }

    private static List<List<Long>> pairs(List<List<Optional<Value>>> rows) {
        return rows.stream()
                .map(row -> row.stream()
                        .map(value -> Labels.code(value.orElseThrow()))
                        .toList())
                .distinct()
                .toList();
    }

    private void checkOrder(IndexRun run, List<DataFile> parts, Column column, String what) {
        List<Value> values = read(run, parts, List.of(column)).stream()
                .map(row -> row.getFirst().orElseThrow())
                .toList();
        Promise.PREFIX.require(Comparators.isInOrder(values, ValueOrder.of(column.type())), "%s is not sorted", what);
    }

    List<List<Optional<Value>>> read(IndexRun run, List<DataFile> parts, List<Column> columns) {
        return parts.stream()
                .flatMap(part -> stored.read(part, columns, () -> read(run, part, columns)).stream())
                .toList();
    }

    private RowBlock read(IndexRun run, DataFile part, List<Column> columns) {
        var source = PartSource.of(
                new Directory(part.object(), stored.read(IndexPages.directoryOf(part))),
                run.dictionariesOf(part)
                        .map(extent -> Dictionaries.decode(extent.object(), stored.read(extent)))
                        .orElseGet(Dictionaries::new),
                stored.bytesOf(part));
        var reader = new PageReader();
        return RowBlock.concat(IntStream.range(0, source.directory().pageCount())
                .mapToObj(page -> {
                    reader.open(source, page);
                    return reader.read(columns);
                })
                .toList());
    }
}
