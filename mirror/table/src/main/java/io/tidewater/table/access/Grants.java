package io.tidewater.table.access;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import io.tidewater.table.schema.TableSchema;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the operator has given a user. {@link Rights} adds what the source says. A feed shows what has since been deleted, so
 * it is granted apart from its table. So is a history, which needs its table too.
 *
 * @param owner covers everything. It is never stored.
 * @param asSource whether the source's privileges take the place of {@code tables}
 * @param unrestricted the ids of the tables and views whose row security and column privileges do not hold for the user
 */
public record Grants(
        @JsonIgnore boolean owner,
        boolean asSource,
        Selection tables,
        Selection feeds,
        Set<Integer> unrestricted,

        @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = IfAny.class)
        Selection histories) {

    /** Earlier releases refuse a list of users with a field that they do not know, so it is stored only where it says something. */
    static final class IfAny {
        @Override
        public boolean equals(@Nullable Object selection) {
            return Selection.NONE.equals(selection);
        }

        @Override
        public int hashCode() {
            return Selection.NONE.hashCode();
        }
    }

    /** The attribute of a table that has been copied again, and so has a new id. */
    public static final String FIRST_ID = "first_id";

    /** The ids of the mirror's own schemas and views. Capture gives out none of them, so that grants can name all alike. */
    public static final Range<Integer> OWN_IDS = Range.closedOpen(300_000_000, 400_000_000);

    public static final Grants NONE = new Grants(Selection.NONE, Selection.NONE);
    public static final Grants AS_SOURCE = new Grants(false, true, Selection.NONE, Selection.NONE, Set.of());
    public static final Grants OWNER = new Grants(true, false, Selection.ALL, Selection.ALL, Set.of(), Selection.ALL);

    public Grants {
        unrestricted = ImmutableSortedSet.copyOf(unrestricted);
    }

    public Grants(boolean owner, boolean asSource, Selection tables, Selection feeds, Set<Integer> unrestricted) {
        this(owner, asSource, tables, feeds, unrestricted, Selection.NONE);
    }

    public Grants(Selection tables, Selection feeds) {
        this(false, false, tables, feeds, Set.of());
    }

    /** Format 1 has only the last two fields, and they hold for tables and feeds alike. Format 2 has only the selections. */
    @JsonCreator
    static Grants stored(
            @JsonProperty("as_source") boolean asSource,
            @JsonProperty("tables") @Nullable Selection tables,
            @JsonProperty("feeds") @Nullable Selection feeds,
            @JsonProperty("unrestricted") @Nullable Set<Integer> unrestricted,
            @JsonProperty("histories") @Nullable Selection histories,
            @JsonProperty("all_tables") boolean allTables,
            @JsonProperty("table_ids") Set<Integer> tableIds) {
        if (tables != null && feeds != null) {
            return new Grants(
                    false,
                    asSource,
                    tables,
                    feeds,
                    Objects.requireNonNullElse(unrestricted, Set.of()),
                    Objects.requireNonNullElse(histories, Selection.NONE));
        }
        var both = new Selection(allTables, Set.of(), tableIds);
        return new Grants(both, both);
    }

    /** What hid part of a table, or of its parent, from some roles at the source as of the schema's position. */
    public static Optional<String> restriction(TableSchema table) {
        return table.attributes().get("restricted");
    }

    /** What a grant by name knows the table by. */
    public static int firstId(TableSchema table) {
        return table.attributes().get(FIRST_ID).map(Integer::parseInt).orElse(table.id());
    }

    public Grants withUnrestricted(Set<Integer> ids) {
        return new Grants(owner, asSource, tables, feeds, ids, histories);
    }

    public Grants withHistories(Selection chosen) {
        return new Grants(owner, asSource, tables, feeds, unrestricted, chosen);
    }

    /** Whether it covers the table's past, for a user who may read the table. */
    public boolean coversHistory(TableSchema table) {
        return histories.contains(firstId(table), table.namespace());
    }

    public Grants plus(Grants more) {
        return new Grants(
                false,
                asSource || more.asSource,
                tables.plus(more.tables),
                feeds.plus(more.feeds),
                Sets.union(unrestricted, more.unrestricted),
                histories.plus(more.histories));
    }

    /** A table stays unrestricted only while it or its feed is granted by name. */
    public Grants minus(Grants fewer) {
        Selection tablesLeft = tables.minus(fewer.tables);
        Selection feedsLeft = feeds.minus(fewer.feeds);
        return new Grants(
                false,
                asSource,
                tablesLeft,
                feedsLeft,
                Sets.intersection(unrestricted, Sets.union(tablesLeft.tableIds(), feedsLeft.tableIds())),
                histories.minus(fewer.histories));
    }

    Grants commonWith(Grants other) {
        return new Grants(
                false,
                asSource && other.asSource,
                tables.commonWith(other.tables),
                feeds.commonWith(other.feeds),
                Sets.intersection(unrestricted, other.unrestricted),
                histories.commonWith(other.histories));
    }
}
