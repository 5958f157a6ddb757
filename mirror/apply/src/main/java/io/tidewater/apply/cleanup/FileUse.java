package io.tidewater.apply.cleanup;

import com.google.common.collect.Streams;
import io.tidewater.apply.work.Inputs;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An object that a table cannot do without.
 *
 * @param leastSize zero where the state does not say
 * @param feedOnly whether the table's rows can be read all the same
 */
record FileUse(int tableId, String object, long leastSize, boolean feedOnly) {
    static Stream<FileUse> all(MirrorState state) {
        return Stream.concat(
                state.tables().values().stream().flatMap(FileUse::of),
                state.pending().values().stream()
                        .flatMap(span -> span.tables().stream())
                        .flatMap(table -> table.segments().stream()
                                .map(segment -> of(table.tableId(), Inputs.extent(segment.file()), false))));
    }

    private static Stream<FileUse> of(TableState table) {
        int id = table.id();
        return Streams.concat(
                table.files().values().stream().map(file -> of(id, Inputs.extent(file.file()), false)),
                table.files().values().stream()
                        .flatMap(file -> file.deletes().stored().stream())
                        .map(deletes -> of(id, deletes.extent(), false)),
                table.feed()
                        .unpagedSteps()
                        .flatMap(step -> step instanceof Segment segment
                                ? Stream.of(of(id, Inputs.extent(segment.file()), true))
                                : Stream.empty()),
                table.feed().pages().stream().map(page -> of(id, page.extent(), true)),
                table.feed().pages().stream()
                        .flatMap(page -> page.objects().keys().stream())
                        .map(object -> new FileUse(id, object, 0, true)));
    }

    private static FileUse of(int tableId, Extent extent, boolean feedOnly) {
        return new FileUse(tableId, extent.object(), extent.offset() + extent.length(), feedOnly);
    }

    FileUse worse(FileUse other) {
        return feedOnly && !other.feedOnly ? other : this;
    }

    boolean isMetBy(Map<String, Long> sizes) {
        return sizes.getOrDefault(object, -1L) >= leastSize;
    }
}
