package io.tidewater.table.history;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidewater.table.access.Grants;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * The tables that keep their past.
 *
 * @param choice the setting {@code history.tables}, as the committer has it
 * @param marks a few positions, oldest first, each with a time at which it was the newest. Nothing before the first can be read.
 * @param tables by the id that each table had first, which outlasts its copies
 * @param ids those of the tables, as one object for as long as they stay the same
 */
public record Histories(String choice, List<Commit> marks, TreePMap<Integer, TableHistory> tables, Set<Integer> ids) {
    public static final Histories NONE = new Histories("", List.of(Commit.NONE), TreePMap.empty(), Set.of());

    Histories with(String newChoice, List<Commit> newMarks, TreePMap<Integer, TableHistory> newTables) {
        return new Histories(
                newChoice,
                newMarks,
                newTables,
                ids.equals(newTables.keySet()) ? ids : ImmutableSet.copyOf(newTables.keySet()));
    }

    /** Whether no table has a history, and none will get one. */
    public boolean isOff() {
        return choice.isEmpty() && tables.isEmpty();
    }

    public Commit horizon() {
        return marks.getFirst();
    }

    public Optional<TableHistory> of(TableSchema table) {
        return tables.isEmpty()
                ? Optional.empty()
                : Optional.ofNullable(tables.get(Grants.firstId(table)))
                        .filter(history -> history.table().id() == table.id());
    }

    /** The columns that a table did not have yet where its history begins. */
    public List<Column> addedColumns(TableSchema table) {
        return of(table).stream()
                .map(history -> history.schemas().at(start(table)))
                .flatMap(first -> table.columns().stream()
                        .filter(column -> first.column(column.id()).isEmpty()))
                .toList();
    }

    /** The first position that a table's history shows, or 0 without one. */
    public long start(TableSchema table) {
        return of(table)
                .map(history -> Math.max(
                        horizon().position().value(),
                        history.gaps().getFirst().end().position()))
                .orElse(0L);
    }

    public Stream<String> objects() {
        return tables.values().stream().flatMap(history -> history.objects().distinct());
    }

    /** Tells of each object that the later ones use once more, or once less. */
    @SuppressWarnings("ReferenceEquality") // Whatever an entry leaves alone is the same instance.
    public void compareUses(Histories later, BiConsumer<Stream<String>, Integer> count) {
        if (tables == later.tables) {
            return;
        }
        for (int id : Sets.union(tables.keySet(), later.tables.keySet())) {
            if (tables.get(id) != later.tables.get(id)) {
                Set<String> before = objectsOf(id);
                Set<String> after = later.objectsOf(id);
                count.accept(Sets.difference(before, after).stream(), -1);
                count.accept(Sets.difference(after, before).stream(), 1);
            }
        }
    }

    private Set<String> objectsOf(int id) {
        return Stream.ofNullable(tables.get(id)).flatMap(TableHistory::objects).collect(Collectors.toSet());
    }

    public void writeTo(ByteOutput out) {
        out.writeString(choice);
        out.writeList(marks, mark -> mark.writeTo(out));
        out.writeList(tables.values(), history -> history.writeTo(out));
    }

    public static Histories readFrom(ByteInput in) {
        return NONE.with(
                in.readString(),
                in.readList(() -> Commit.readFrom(in)),
                TreePMap.from(Maps.uniqueIndex(
                        in.readList(() -> TableHistory.readFrom(in)), history -> Grants.firstId(history.table()))));
    }
}
