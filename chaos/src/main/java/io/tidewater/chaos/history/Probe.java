package io.tidewater.chaos.history;

/**
 * A question about one table, answered by a {@link Digest}.
 *
 * @param after the position after which a {@link Kind#FEED} begins
 */
public record Probe(Table table, Kind kind, long after) {
    public enum Kind {
        ROWS,
        /** The rows with a negative amount. A filter must not revive a replaced row. */
        OVERDRAWN,
        /** All rows, with their notes, and the names and values of added columns. */
        COLUMNS,
        FEED,
        /** The whole feed, with a hash that depends on its order. */
        ORDERED_FEED
    }

    public static Probe of(Table table, Kind kind) {
        return new Probe(table, kind, 0);
    }

    public boolean readsFeed() {
        return kind == Kind.FEED || kind == Kind.ORDERED_FEED;
    }
}
