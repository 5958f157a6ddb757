package io.tidewater.postgres.schema;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ChoiceMarks;
import io.tidewater.table.schema.ExcludedColumn;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A backlog's descriptions were written under the settings of their time. This keeps them from bringing into the mirror
 * a table or column that is excluded by now. Such a table awaits a copy, which begins only under a present description.
 */
public final class LateExclusions {
    private final MirrorCatalog catalog;
    private final Supplier<SourceConnection> link;
    private final Supplier<Attributes> choice;
    private final Set<Long> stopped = new HashSet<>();
    private long foreseenAt = -1;

    public LateExclusions(MirrorCatalog catalog, Supplier<SourceConnection> link) {
        this.catalog = catalog;
        this.link = link;
        this.choice = Suppliers.memoize(() -> Exclusions.lastChoice(link.get()));
    }

    /**
     * Stops the flow of what a new choice leaves out, ahead of the descriptions that say so. A table awaits a copy that never
     * begins, since only its own notice keeps its name from passing to a namesake.
     *
     * @param describe gets each table that loses only columns, without those
     */
    void foresee(Consumer<Notice.Described> describe) {
        Attributes database = catalog.database();
        if (!ChoiceMarks.isAhead(database) || catalog.revision() == foreseenAt) {
            return;
        }
        for (MirroredTable table : catalog.tables()) {
            long oid = table.source().oid();
            if (!ChoiceMarks.excludesAhead(database, oid, 0)) {
                without(table.source(), number -> ChoiceMarks.excludesAhead(database, oid, number))
                        .map(rest ->
                                new Notice.Described(oid, Optional.of(rest), Map.of(), Set.of(), Set.of(), Map.of()))
                        .ifPresent(describe);
            } else if (stopped.add(oid)) {
                catalog.copyAgain(table, "it has been excluded");
            }
        }
        foreseenAt = catalog.revision();
    }

    /** Empty if none of its columns' numbers is left out. */
    private static Optional<SourceTable> without(SourceTable table, IntPredicate isLeftOut) {
        Map<Boolean, List<SourceColumn>> byLeftOut =
                table.columns().stream().collect(Collectors.partitioningBy(column -> isLeftOut.test(column.number())));
        List<SourceColumn> gone = byLeftOut.getOrDefault(true, List.of());
        if (gone.isEmpty()) {
            return Optional.empty();
        }
        List<ExcludedColumn> excluded = Stream.concat(
                        ExcludedColumn.of(table.attributes()).stream(),
                        gone.stream().map(column -> new ExcludedColumn(column.number(), column.name())))
                .toList();
        SourceTable rest = table.with(
                table.namespace(),
                byLeftOut.getOrDefault(false, List.of()),
                table.spellings(),
                ExcludedColumn.listedIn(table.attributes(), excluded));
        return Optional.of(table.key().stream().anyMatch(isLeftOut::test) ? rest.withKey(List.of()) : rest);
    }

    /** Comes after a table has got a description, and before any row under that. */
    void check(Optional<SourceTable> before, MirroredTable table) {
        List<Integer> added = table.source().columns().stream()
                .map(SourceColumn::number)
                .filter(number -> before.flatMap(it -> it.column(number)).isEmpty())
                .toList();
        if (added.isEmpty()
                || catalog.isCopying(table)
                || catalog.database().topic(Exclusions.IN_FORCE).equals(choice.get())) {
            return;
        }
        if (link.get().test("""
                SELECT @mirror@.obstacle(root) ~ '^(excluded|withheld)' IS TRUE OR EXISTS (
                  SELECT FROM @mirror@.hidden_columns(root) WHERE NOT allowed AND (hidden).number = ANY (?::int[]))
                FROM CAST(?::bigint AS oid) root""", Ints.toArray(added), table.source().oid())) {
            catalog.copyAgain(table, "its log has values that have since been excluded");
        }
    }
}
