package io.tidewater.table.access;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tables and the change feeds that a user may read. A feed shows what has since been deleted, so it is granted apart.
 *
 * @param owner covers everything. It is never stored.
 */
public record Grants(@JsonIgnore boolean owner, Selection tables, Selection feeds) {
    /** The attribute of a table that has been copied again, and so has a new id. */
    public static final String FIRST_ID = "first_id";

    public static final Grants NONE = new Grants(Selection.NONE, Selection.NONE);
    public static final Grants OWNER = new Grants(true, Selection.ALL, Selection.ALL);

    public Grants(Selection tables, Selection feeds) {
        this(false, tables, feeds);
    }

    /** Format 1 has only the last two fields, and they hold for tables and feeds alike. */
    @JsonCreator
    static Grants stored(
            @JsonProperty("tables") @Nullable Selection tables,
            @JsonProperty("feeds") @Nullable Selection feeds,
            @JsonProperty("all_tables") boolean allTables,
            @JsonProperty("table_ids") Set<Integer> tableIds) {
        if (tables != null && feeds != null) {
            return new Grants(tables, feeds);
        }
        var both = new Selection(allTables, Set.of(), tableIds);
        return new Grants(both, both);
    }

    /** What hides part of a table from some roles at the source. The mirror cannot, so it wants a grant by name. */
    public static Optional<String> restriction(TableSchema table) {
        return table.attributes().get("restricted");
    }

    /** What a grant by name knows the table by. */
    public static int firstId(TableSchema table) {
        return table.attributes().get(FIRST_ID).map(Integer::parseInt).orElse(table.id());
    }

    /** Whether the user may read the table itself. */
    public boolean covers(TableSchema table) {
        return covers(table, false);
    }

    public boolean covers(TableSchema table, boolean feed) {
        return owner || (feed ? feeds : tables).contains(table);
    }

    /** @param restricted whether it, or anything that it reads, has a {@link #restriction} */
    public boolean covers(SourceView view, boolean restricted) {
        return owner || tables.contains(view.id(), view.heading().namespace(), restricted);
    }

    public boolean coversTableOrFeed(TableSchema table) {
        return covers(table, false) || covers(table, true);
    }

    public boolean dependsOnRestrictions() {
        return !owner && (tables.isWide() || feeds.isWide());
    }

    public Grants plus(Grants more) {
        return new Grants(tables.plus(more.tables), feeds.plus(more.feeds));
    }

    public Grants minus(Grants fewer) {
        return new Grants(tables.minus(fewer.tables), feeds.minus(fewer.feeds));
    }
}
