package io.tidewater.capture;

import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.table.metalog.FurtherSources;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.source.SourceAttributes;
import io.tidewater.table.source.SourceMark;
import io.tidewater.table.source.SourceScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes the commit by which a new leader adds sources to the mirror, and removes others with their tables. */
final class Roster {
    private Roster() {}

    /** @param fence an entry that changes nothing. It is returned if the mirror has the sources that it should. */
    static MetalogEntry amended(MetalogEntry fence, SourceList list) {
        Watermark last = fence.head();
        List<String> added = list.wanted().stream()
                .filter(name -> fence.source(name).isEmpty())
                .toList();
        List<SourceScope> removed = list.unwanted().stream()
                .flatMap(name -> fence.source(name).stream())
                .toList();
        if (added.isEmpty() && removed.isEmpty()) {
            return fence;
        }
        boolean isFirst = last.sources().isEmpty();
        var position = new Position(last.position().value() + (isFirst ? SourceAttributes.NUMBERING_GAP : 1));
        List<SchemaChange> changes = new ArrayList<>();
        List<SourceMark> marks = new ArrayList<>(last.sources());
        if (isFirst) {
            marks.add(new SourceMark(
                    SourceScope.FIRST, last.position().value(), last.freshAsOfMicros(), fence.totalRows()));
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
            marks.add(new SourceMark(new SourceScope(number, name), 0, 0, 0));
        }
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
