package io.tidewater.apply.cleanup;

import com.google.common.collect.Streams;
import io.tidewater.apply.work.Inputs;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.metalog.Segment;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.state.Damage;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.FeedPage;
import io.tidewater.table.state.MirrorState;
import io.tidewater.table.state.TableState;
import io.tidewater.table.state.TargetFile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An object that a table cannot do without.
 *
 * @param leastSize zero where the state does not say
 * @param feedOnly whether the table's rows can be read all the same
 */
record FileUse(int tableId, String object, long leastSize, boolean feedOnly, Optional<Damage> damage) {
    private FileUse(int tableId, String object, long leastSize, boolean feedOnly) {
        this(tableId, object, leastSize, feedOnly, Optional.empty());
    }

    /** Reads all that lies in the object. */
    static List<FileUse> damagedIn(String object, MirrorState state, Workbench bench) {
        return all(state)
                .filter(use -> use.object.equals(object))
                .map(use -> new FileUse(use.tableId, object, 0, use.feedOnly))
                .distinct()
                .flatMap(use -> use.examine(state, bench)
                        .limit(1)
                        .map(damage -> new FileUse(use.tableId, object, 0, use.feedOnly, Optional.of(damage))))
                .toList();
    }

    private Stream<Damage> examine(MirrorState state, Workbench bench) {
        return Stream.concat(
                lists(state)
                        .filter(list -> list.object().equals(object))
                        .flatMap(list -> Damage.find(bench.environment(), bench.store(), list).stream()),
                files(state, bench)
                        .filter(file -> file.object().equals(object))
                        .flatMap(file -> Damage.find(bench.environment(), bench.store(), file).stream()));
    }

    /** Of a feed's files, or of deleted rows. */
    private Stream<Extent> lists(MirrorState state) {
        return Stream.ofNullable(state.tables().get(tableId))
                .flatMap(table -> feedOnly
                        ? table.feed().pages().stream().map(FeedPage::extent)
                        : table.files().values().stream()
                                .flatMap(file -> file.deletes().stored().stream())
                                .map(Deletes.Stored::extent));
    }

    private Stream<DataFile> files(MirrorState state, Workbench bench) {
        if (feedOnly) {
            Feed feed = state.table(tableId).feed();
            return Stream.concat(
                            feed.pages().stream()
                                    .filter(page -> page.objects().keys().contains(object))
                                    .flatMap(page ->
                                            page
                                                    .decode(page.extent().read(bench.environment(), bench.store()))
                                                    .stream()),
                            feed.unpagedSteps())
                    .flatMap(step -> step instanceof Segment segment ? Stream.of(segment.file()) : Stream.empty());
        }
        return Stream.concat(
                Stream.ofNullable(state.tables().get(tableId))
                        .flatMap(table -> table.files().values().stream())
                        .map(TargetFile::file),
                state.pending().values().stream()
                        .flatMap(span -> span.tables().stream())
                        .filter(table -> table.tableId() == tableId)
                        .flatMap(table -> table.segments().stream())
                        .map(Segment::file));
    }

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
