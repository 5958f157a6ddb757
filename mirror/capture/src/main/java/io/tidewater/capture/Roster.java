package io.tidewater.capture;

import io.tidewater.base.Position;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.table.metalog.FurtherSources;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.shard.ShardCommit;
import io.tidewater.table.shard.Shards;
import io.tidewater.table.shard.UnitedTables;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Makes the commit by which a new leader adds sources to the mirror, and removes others with their tables. A shard is removed once a {@link Departure} has deleted its rows. */
final class Roster {
    private Roster() {}

    /** A table's rows are stored otherwise for a shard, so no source can become one, or cease to be one. */
    static void requireSameKinds(MetalogEntry last, SourceList list) {
        SourceScope first = last.source("").orElseThrow();
        if (last.through().isAfter(Position.ZERO) && !first.equals(firstOf(list))) {
            throw new UserError(
                    "The mirror begins with %s, and this node's file with %s. Correct %s, or make a new mirror."
                            .formatted(first, firstOf(list), Settings.SOURCE_SHARDS.name()));
        }
        for (SourceMark mark : last.head().sources()) {
            String name = mark.source().name();
            if (mark.source().isShard() != list.shards().contains(name)
                    && list.wanted().contains(name)) {
                throw new UserError("The mirror has %s, and %s says otherwise."
                        .formatted(mark.source(), Settings.SOURCE_SHARDS.name()));
            }
        }
    }

    private static SourceScope firstOf(SourceList list) {
        return list.shards().isEmpty()
                ? SourceScope.FIRST
                : SourceScope.shard(0, list.shards().getFirst());
    }

    /** @param fence an entry that changes nothing. It is returned if the mirror has the sources that it should. */
    static MetalogEntry amended(MetalogEntry fence, SourceList list, Optional<UnitedTables> united) {
        Watermark last = fence.head();
        List<String> added = list.wanted().stream()
                .filter(name -> fence.source(name).isEmpty())
                .toList();
        List<SourceScope> removed = list.unwanted().stream()
                .flatMap(name -> fence.source(name).stream())
                .filter(source -> united.stream()
                        .allMatch(tables -> tables.tablesOf(source).isEmpty()))
                .toList();
        boolean isFirst = last.sources().isEmpty();
        if (added.isEmpty() && removed.isEmpty() && !isFirst) {
            return fence;
        }
        var position = new Position(last.position().value() + (isFirst ? SourceAttributes.NUMBERING_GAP : 1));
        List<SchemaChange> changes = new ArrayList<>();
        List<SourceMark> marks = new ArrayList<>(last.sources());
        if (isFirst) {
            marks.add(
                    new SourceMark(firstOf(list), last.position().value(), last.freshAsOfMicros(), fence.totalRows()));
            changes.add(new SchemaChange.OfDatabase(position, SourceAttributes.numberingAfter(last.position())));
        }
        Map<Integer, SourceCursor> cursors = new HashMap<>(fence.further().cursors());
        for (SourceScope source : removed) {
            marks.removeIf(mark -> mark.source().equals(source));
            cursors.remove(source.number());
            list.tablesAt(last.position()).stream()
                    .filter(source::hasId)
                    .forEach(id -> changes.add(new SchemaChange.Drop(position, id)));
            changes.add(new SchemaChange.OfDatabase(
                    position, SourceAttributes.replacingAllOf(source.number(), Attributes.NONE)));
        }
        int number = fence.further().lastNumber();
        for (String name : added) {
            if (++number > SourceScope.MAX_NUMBER) {
                throw new UserError(
                        "The source %s cannot be added: a mirror may have %d further sources, counting those that were removed."
                                .formatted(name, SourceScope.MAX_NUMBER));
            }
            marks.add(new SourceMark(new SourceScope(number, name, list.shards().contains(name)), 0, 0, 0));
        }
        Map<String, String> shards = marks.stream()
                .map(SourceMark::source)
                .filter(SourceScope::isShard)
                .collect(Collectors.toMap(Shards::attributeName, SourceScope::name));
        united.ifPresent(tables -> changes.addAll(tables.commit(ShardCommit.describing(new AttributeChange(
                        Attributes.of(shards),
                        Optional.of(removed.stream().map(Shards::attributeName).toList()))))
                .apply(position)));
        long time = Math.max(last.commitTimeMicros(), last.freshAsOfMicros()) + 1;
        return new MetalogEntry(
                last.position(),
                new Watermark(position, time, last.freshAsOfMicros(), List.copyOf(marks)),
                fence.served(),
                fence.cursor(),
                fence.totalRows(),
                changes,
                List.of(),
                List.of(),
                Optional.empty(),
                new FurtherSources(number, cursors, Map.of(), List.of()));
    }
}
