package io.tidewater.postgres.schema;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.install.Exclusions;
import io.tidewater.table.schema.Attributes;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A backlog's descriptions were written under the settings of their time. This keeps them from bringing into the mirror
 * a table or column that is excluded by now. Such a table awaits a copy, which begins only under a present description.
 */
public final class LateExclusions {
    private final MirrorCatalog catalog;
    private final Supplier<SourceConnection> link;
    private final Supplier<Attributes> choice;

    public LateExclusions(MirrorCatalog catalog, Supplier<SourceConnection> link) {
        this.catalog = catalog;
        this.link = link;
        this.choice = Suppliers.memoize(() -> Exclusions.lastChoice(link.get()));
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
