package io.tidewater.postgres.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.postgres.connection.Server;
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
public record Timelines(
        String timeline,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Departure> left) {
    static final Timelines UNKNOWN = new Timelines("", List.of());

    /** Each entry of the metalog repeats them. */
    private static final int DEPARTURES_KEPT = 8;

    /**
     * @param commit the end of the last commit that was published from that timeline
     * @param history the mirror's at that commit, or zero if it is not known
     */
    record Departure(String timeline, long commit, long history) {}

    public Timelines {
        left = Objects.requireNonNullElse(left, List.of());
    }

    public static Timelines of(Optional<Bookmark> published) {
        return published.map(Bookmark::lineage).orElse(UNKNOWN);
    }

    /**
     * That of the commits which come from this server after the published one.
     *
     * @param mayHaveForked whether the server may be another than the last, even if its timeline has the same number
     */
    public static Timelines continuedOn(Server server, Optional<Bookmark> published, boolean mayHaveForked) {
        String next = server.run().timeline();
        Stream<Departure> last = published.stream()
                .map(it -> new Departure(it.lineage().timeline(), it.commit(), it.history()))
                .filter(it -> !it.timeline().isEmpty()
                        && (mayHaveForked || !it.timeline().equals(next)));
        return new Timelines(
                next,
                Stream.concat(last, of(published).left().stream())
                        .limit(DEPARTURES_KEPT)
                        .toList());
    }

    /** A name that changes with each departure, and never comes back. */
    public String stage() {
        return left.stream()
                .findFirst()
                .map(last -> "%s after %d of %d".formatted(timeline, last.commit(), last.history()))
                .orElse("first " + timeline);
    }

    boolean isOn(Server server) {
        return server.run().timeline().equals(timeline) && !hasLeft(server);
    }

    /** Of servers that take writes side by side, all but the one that the mirror follows. That is all, if nothing tells which it is. */
    List<Server> rivalsAmong(List<Server> primaries) {
        if (equals(UNKNOWN)) {
            return List.of();
        }
        List<Server> fitting =
                primaries.stream().filter(it -> isOn(it) && !isRival(it)).toList();
        // A copy of its disk has its timeline, but another start.
        List<Server> followed = fitting.size() == 1
                ? fitting
                : fitting.stream().filter(it -> it.trace().isOfThisRun()).toList();
        return primaries.stream().filter(it -> !followed.contains(it)).toList();
    }

    boolean precedes(Server server) {
        return !timeline.isEmpty()
                && new Server.Run(timeline, "").precedes(server.run().timeline());
    }

    /** Whether the server has been among {@link #rivalsAmong} since the last departure. */
    boolean isRival(Server server) {
        return server.trace().rivals().equals(stage());
    }

    /**
     * Whether the server may be a former primary. One whose log lacks a commit that it would have written is a backup.
     * Nothing tells any other backup of a former primary from the server itself, so that takes the operator's word.
     */
    boolean hasLeft(Server server) {
        if (server.trace().succeeds().equals(stage())) {
            return false;
        }
        String its = server.run().timeline();
        List<Departure> departures = left.stream()
                .filter(it -> it.timeline().equals(its))
                // A restore may keep its timeline's number, and two promotions may draw the same.
                .filter(it -> !its.equals(timeline)
                        || (it.history() != 0 && it.history() == server.trace().history()))
                .toList();
        return departures.isEmpty()
                ? server.run().precedes(timeline)
                : departures.stream().anyMatch(it -> it.commit() <= server.endOfLog());
    }
}
