package io.tidewater.table.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.Gap;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceScope;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the attributes say of a mirror's shards, and of the tables that unite theirs. */
public final class Shards {
    /** Among the database's attributes, each shard's name under its number. */
    private static final String LIST = SourceAttributes.TOPIC + ".shard";

    static final String OIDS = "shards.oid";
    static final String NUMBERS = "shards.number";
    static final String CLOSED = "shards.closed";
    static final String UNSHARED = "shards.unshared";
    static final String FEED_SINCE = "shards.feed_since";
    static final String NEXT_COLUMN = "shards.next_column";
    static final String RETIRED = "shards.retired";

    private Shards() {}

    /** By number. Empty unless the mirror is one of shards. */
    public static List<SourceScope> of(Attributes database) {
        return database.topic(LIST).values().entrySet().stream()
                .map(entry -> SourceScope.shard(Integer.parseInt(entry.getKey()), entry.getValue()))
                .sorted(Comparator.comparingInt(SourceScope::number))
                .toList();
    }

    public static String attributeName(SourceScope shard) {
        return LIST + "." + shard.number();
    }

    /** What {@code _shard} holds. */
    public static Value valueOf(SourceScope shard) {
        return new Value.OfBytes(shard.name().getBytes(UTF_8));
    }

    /** The mirror's oids of the table in each shard that has it, by the shards' numbers. Empty for any other table. */
    public static List<Long> oids(TableSchema table) {
        return table.isSharded()
                ? table.attributes().topic(OIDS).values().values().stream()
                        .map(Long::valueOf)
                        .sorted()
                        .toList()
                : List.of();
    }

    /** A column's number in the shard of that oid. */
    public static int number(Column column, long oid) {
        return column.attributes()
                .get(NUMBERS + "." + SourceScope.ofOid(oid))
                .map(Integer::valueOf)
                .orElseGet(column::number);
    }

    /** By name, why each column that some shard has cannot be read. */
    public static Map<String, String> unshared(TableSchema table) {
        return table.attributes().topic(UNSHARED).values();
    }

    /** The feed's entries before this position lack the column's values. */
    public static long feedSince(Column column) {
        return column.attributes().get(FEED_SINCE).map(Long::valueOf).orElse(0L);
    }

    /** Why a read with this filter would miss the rows of a shard, if it would. */
    public static Optional<String> obstacle(TableSchema table, Filter filter) {
        return table.attributes().topic(CLOSED).values().entrySet().stream()
                .filter(_ -> Gap.isListedIn(table))
                .filter(closed -> !gapOf(closed.getKey()).isMissedBy(filter, table))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    static Gap gapOf(String shard) {
        var only = new Filter.Bound(new Value.OfBytes(shard.getBytes(UTF_8)), true);
        return new Gap(List.of(new Filter.Range(TableSchema.SHARD.id(), only, only)));
    }

    /** Whether the store has lost some of its rows, so that no shard may join it. */
    static boolean isRetired(TableSchema table) {
        return table.attributes().get(RETIRED).isPresent();
    }
}
