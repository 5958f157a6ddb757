package io.tidewater.postgres;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.postgres.database.Server;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The timelines that the mirror has followed. They tell a former primary that has come back from a restored backup.
 *
 * @param timeline the present one, or empty if nothing says which it is
 * @param left the newest first
 */
record Lineage(
        String timeline,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Departure> left) {
    static final Lineage UNKNOWN = new Lineage("", List.of());

    /** Each entry of the metalog repeats them. */
    private static final int DEPARTURES_KEPT = 8;

    /** @param commit the end of the last commit that was published from that timeline */
    record Departure(String timeline, long commit) {
        /** A base backup has no slot, and the log in a copy of the disk ends before the commit. */
        boolean wasFrom(Server server) {
            return server.run().timeline().equals(timeline)
                    && server.slotConfirmed().orElse(Long.MAX_VALUE) <= commit
                    && commit <= server.endOfLog();
        }
    }

    Lineage {
        left = Objects.requireNonNullElse(left, List.of());
    }

    static Lineage of(Optional<Bookmark> published) {
        return published.map(Bookmark::lineage).orElse(UNKNOWN);
    }

    /** That of the commits which come from this server after the published one. */
    static Lineage continuedOn(Server server, Optional<Bookmark> published) {
        String next = server.run().timeline();
        Stream<Departure> last =
                published.stream().map(it -> new Departure(it.lineage().timeline(), it.commit()));
        return new Lineage(
                next,
                Stream.concat(last, of(published).left().stream())
                        .filter(it -> !it.timeline().isEmpty() && !it.timeline().equals(next))
                        .limit(DEPARTURES_KEPT)
                        .toList());
    }

    boolean isOn(Server server) {
        return server.run().timeline().equals(timeline);
    }

    boolean hasLeft(Server server) {
        return left.stream().anyMatch(departure -> departure.wasFrom(server));
    }
}
