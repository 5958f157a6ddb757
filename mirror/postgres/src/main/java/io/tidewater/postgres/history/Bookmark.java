package io.tidewater.postgres.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Json;
import io.tidewater.base.Position;
import io.tidewater.capture.disk.JournaledMap;
import io.tidewater.objects.ObjectStore;
import io.tidewater.postgres.connection.Server;
import io.tidewater.postgres.copy.CopyProgress;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.schema.SourceCursor;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * All that capture needs to go on after a commit. It travels in the metalog as the cursor's resume token.
 *
 * @param history drawn anew with each replication slot
 * @param run drawn anew at each resume
 * @param lineage absent up to version 0.3.0
 * @param serverStart see {@link Server.Run#started}; absent up to version 0.4.0
 * @param positionShift a position is the end of its commit in the log plus this, which is zero unless the log has gone back
 * @param previousCommit the end of the commit before, from where reading brings this commit again
 * @param commitTime with {@code commit}, tells this commit from one that another history has in its place
 * @param catalog the key of the object that holds the tables
 * @param complete whether the first copy is over
 * @param copiedThrough with {@code copy}, written only up to version 0.2.0
 */
public record Bookmark(
        long history,
        long run,
        Timelines lineage,
        String serverStart,
        long positionShift,
        long previousCommit,
        long commit,
        long commitTime,
        String catalog,
        List<CopyProgress> copies,
        long nextRowId,
        boolean complete,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int copiedThrough,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<OldCopy> copy) {
    /** The one copy that version 0.2.0 had in hand. It starts over. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    record OldCopy(int tableId) {}

    public Bookmark {
        lineage = Objects.requireNonNullElse(lineage, Timelines.UNKNOWN);
        serverStart = Objects.requireNonNullElse(serverStart, "");
        copies = Objects.requireNonNullElse(
                copies,
                copy.map(old -> List.of(CopyProgress.lost(old.tableId()))).orElse(List.of()));
    }

    public static Bookmark of(SourceCursor cursor) {
        return Json.parse(cursor.resumeToken().getBytes(UTF_8), Bookmark.class);
    }

    /** The cursor that the {@linkplain ClusterConfig#sourceName settings' source} has at the head of the metalog. */
    public static Optional<SourceCursor> newestCursor(ClusterConfig config, ObjectStore store) {
        return Metalog.chain(store, Environment.SYSTEM, config.id())
                .head()
                .map(entry -> MetalogEntry.decode(entry.payload()))
                .flatMap(entry -> entry.source(config.sourceName()).flatMap(source -> entry.cursorOf(source.number())));
    }

    /** For a foundation of the metalog, from which no log can be read on. */
    static Bookmark ofFoundation(Optional<Bookmark> last, String catalog) {
        return new Bookmark(
                last.map(Bookmark::history).orElse(0L),
                0,
                Timelines.of(last),
                last.map(Bookmark::serverStart).orElse(""),
                last.map(Bookmark::positionShift).orElse(0L),
                0,
                last.map(Bookmark::commit).orElse(0L),
                last.map(Bookmark::commitTime).orElse(0L),
                catalog,
                List.of(),
                1,
                false,
                0,
                Optional.empty());
    }

    /** For a commit of capture's own, at a later position. No commit in the log ends at its place, so none can be continued from it. */
    public Bookmark followedAt(long position) {
        return new Bookmark(
                history,
                run,
                lineage,
                serverStart,
                position - (commit + 1),
                previousCommit,
                commit + 1,
                commitTime,
                catalog,
                copies,
                nextRowId,
                complete,
                copiedThrough,
                copy);
    }

    /** Whether this very server made the commit and has run ever since, so that it cannot have been restored or promoted. */
    public boolean isFrom(Server server) {
        return server.run().equals(new Server.Run(lineage.timeline(), serverStart));
    }

    public boolean marksFoundation() {
        return previousCommit == 0;
    }

    public long position() {
        return commit + positionShift;
    }

    public JournaledMap.Point point() {
        return new JournaledMap.Point(run, position());
    }

    public SourceCursor toCursor(String identity) {
        return new SourceCursor(identity, new Position(position()), history, Json.text(this));
    }

    /** The place from which a resume reads, and so the farthest that the slot may be confirmed. */
    public long restartPoint() {
        return copies.stream().flatMapToLong(it -> it.since().stream()).reduce(previousCommit, Math::min);
    }
}
