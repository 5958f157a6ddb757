package io.tidewater.source;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableRangeMap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.source.commitlog.LogState.Head;
import io.tidewater.source.schema.Catalog;
import io.tidewater.source.schema.Table;
import io.tidewater.table.access.Grants;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The ids that tables have in the mirror, where each new copy takes a new one. They travel in the cursor.
 *
 * @param shifts by the source's id, what to add to it
 * @param awaitCopy whether the mirror is closed until every table has been copied
 * @param token the two as text
 */
record MirrorIds(ImmutableRangeMap<Integer, Integer> shifts, boolean awaitCopy, String token) {
    static final MirrorIds UNCHANGED = new MirrorIds(ImmutableRangeMap.of(), false);

    private static final int FIRST_SHIFT = 100_000_000;
    private static final String CLOSED = "closed";

    private MirrorIds(ImmutableRangeMap<Integer, Integer> shifts, boolean awaitCopy) {
        this(
                shifts,
                awaitCopy,
                Stream.concat(
                                shifts.asMapOfRanges().entrySet().stream()
                                        .map(run -> run.getKey().lowerEndpoint() + ","
                                                + run.getKey().upperEndpoint() + "," + run.getValue()),
                                awaitCopy ? Stream.of(CLOSED) : Stream.empty())
                        .collect(Collectors.joining(" ")));
    }

    static MirrorIds of(SourceCursor cursor) {
        var shifts = ImmutableRangeMap.<Integer, Integer>builder();
        List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(cursor.resumeToken());
        words.stream()
                .filter(word -> !word.equals(CLOSED))
                .map(word -> Splitter.on(',')
                        .splitToStream(word)
                        .map(Integer::valueOf)
                        .toList())
                .forEach(run -> shifts.put(Range.closedOpen(run.get(0), run.get(1)), run.get(2)));
        return new MirrorIds(shifts.build(), words.contains(CLOSED));
    }

    /** The hash takes the ids in, so that a release which does not know them refuses to go on from there. */
    SourceCursor cursorAt(Head head) {
        return new SourceCursor(head.identity(), new Position(head.position()), head.hash() ^ token.hashCode(), token);
    }

    TableSchema inMirror(TableSchema table) {
        Integer shift = shifts.get(table.id());
        return shift == null
                ? table
                : new TableSchema(
                        table.id() + shift,
                        table.version(),
                        table.namespace(),
                        table.name(),
                        table.columns(),
                        table.keyColumnIds(),
                        table.attributes().with(Grants.FIRST_ID, Optional.of(Integer.toString(table.id()))));
    }

    MirrorIds closed() {
        return new MirrorIds(shifts, true);
    }

    /** With ids for these tables that none has had. */
    MirrorIds renewed(Collection<Table> tables, Catalog catalog) {
        int shift = shifts.asMapOfRanges().values().stream().reduce(FIRST_SHIFT, Math::max) + catalog.lastId();
        if (catalog.lastId() >= FIRST_SHIFT || shift + catalog.lastId() >= Grants.OWN_IDS.lowerEndpoint()) {
            throw new UserError(
                    "No ids are left for new copies of tables. Empty the bucket, and the source fills it again.");
        }
        RangeMap<Integer, Integer> renewed = TreeRangeMap.create();
        renewed.putAll(shifts);
        if (tables.size() == catalog.tables().size()) {
            renewed.put(Range.closedOpen(0, catalog.lastId() + 1), shift);
        } else {
            tables.forEach(table -> renewed.putCoalescing(
                    Range.closedOpen(table.schema().id(), table.schema().id() + 1), shift));
        }
        return new MirrorIds(ImmutableRangeMap.copyOf(renewed), false);
    }
}
