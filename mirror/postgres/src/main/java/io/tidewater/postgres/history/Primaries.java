package io.tidewater.postgres.history;

import static java.util.stream.Collectors.joining;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.RetryPolicy;
import io.tidewater.base.UserError;
import io.tidewater.objects.ObjectStore;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.Server;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.connection.SourceDatabase;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Decides which server is the database's primary. The driver would take the first that accepts writes. */
public final class Primaries {
    /** What the other hosts get once the expected primary has answered. {@link PrimaryWatch} hears the slower ones. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final RetryPolicy UNTIL_FOLLOWED =
            RetryPolicy.every(Duration.ofMillis(500)).atMost(120);

    /** A promoted standby has the position of its primary. */
    private static final Comparator<Server> LAST_FOLLOWED = Comparator.comparingLong(
                    (Server server) -> server.trace().position())
            .thenComparing(server -> server.trace().isOfThisRun())
            .thenComparing(Server::hasSlot);

    private Primaries() {}

    /** The database on the one server that takes writes, for a command that cannot ask the store. */
    public static SourceDatabase sole(ClusterConfig config) {
        SourceDatabase database = SourceDatabase.of(config);
        return database.on(choose(database, Timelines.UNKNOWN, true));
    }

    /** The database on the server that the mirror follows. After a failover, capture gets a minute to arrive there. */
    public static SourceDatabase followed(ClusterConfig config, ObjectStore store) {
        SourceDatabase database = SourceDatabase.of(config);
        Server server = choose(database, published(config, store), false);
        if (!UNTIL_FOLLOWED.poll(
                database.environment(),
                () -> {
                    Timelines now = published(config, store);
                    return now.equals(Timelines.UNKNOWN) || now.isOn(server);
                },
                Boolean::booleanValue)) {
            throw new UserError("The mirror does not yet follow the primary at %s. `tidewater status` says why."
                    .formatted(server.host()));
        }
        return database.on(server);
    }

    /**
     * Puts a question to the primary on which capture resumed last, which takes neither the store nor a running node.
     * Empty if none answers, which capture reports.
     */
    public static <T> Optional<T> askLastFollowed(
            ClusterConfig config, Duration patience, Function<SourceConnection, T> question) {
        SourceDatabase database = SourceDatabase.of(config);
        Optional<SourceDatabase> chosen = database.url().eachHost().size() == 1
                ? Optional.of(database)
                : found(ask(database, _ -> true)).stream().max(LAST_FOLLOWED).map(database::on);
        return chosen.flatMap(server -> {
            try (SourceConnection link = server.connect(patience)) {
                return Optional.of(question.apply(link));
            } catch (DatabaseException _) {
                return Optional.empty();
            }
        });
    }

    private static Timelines published(ClusterConfig config, ObjectStore store) {
        return Timelines.of(Bookmark.newestCursor(config, store).map(Bookmark::of));
    }

    /**
     * The one primary that the mirror has not left. A higher timeline proves nothing: a standby may be promoted for a
     * trial.
     *
     * @param hearAll whether to wait for hosts that hang even if the expected primary answers
     * @throws UserError if there is none, or several
     */
    public static Server choose(SourceDatabase database, Timelines lineage, boolean hearAll) {
        List<CompletableFuture<Optional<Server>>> answers = ask(database, server -> !hearAll && lineage.isOn(server));
        List<Server> primaries = found(answers);
        if (primaries.isEmpty()) {
            throw whyNone(database, answers);
        }
        List<Server> candidates =
                primaries.stream().filter(server -> !lineage.hasLeft(server)).toList();
        if (candidates.isEmpty()) {
            tell(database, primaries, link -> Trace.refuse(link, lineage.stage()));
            throw new UserError(
                    "%s leads to a former primary or a backup of one, which lacks the commits since the mirror left it. Tidewater waits for the present primary. To give those commits up and copy every table from this server, run `tidewater postgres install`."
                            .formatted(primaries.getFirst().host()));
        }
        if (candidates.stream().map(Server::run).distinct().count() > 1) {
            tell(database, lineage.rivalsAmong(candidates), link -> Trace.noteRivalry(link, lineage.stage()));
            throw new UserError(
                    "%s each take writes, and Tidewater cannot tell which is the primary. Stop the wrong one, or take it out of source.url."
                            .formatted(candidates.stream().map(Server::host).collect(joining(" and "))));
        }
        Server chosen = candidates.getFirst();
        // A silent host may be the real primary, which is only restarting or cut off.
        if (lineage.isRival(chosen)
                && answers.stream().anyMatch(answer -> answer.state() != CompletableFuture.State.SUCCESS)) {
            tell(database, List.of(chosen), link -> Trace.refuse(link, lineage.stage()));
            throw new UserError(
                    "%s took writes beside the primary, as after a promotion for a trial, and another host does not answer. Tidewater waits for that host. To follow this server, and give up the commits that it lacks, run `tidewater postgres install`."
                            .formatted(chosen.host()));
        }
        return chosen;
    }

    /** As {@link #choose}. A server that was promoted before the last published commit took writes beside its primary too. */
    public static Server chooseAfter(SourceDatabase database, Optional<Bookmark> published, boolean hearAll) {
        Timelines lineage = Timelines.of(published);
        Server chosen = choose(database, lineage, hearAll);
        if (published.isEmpty() || !lineage.precedes(chosen)) {
            return chosen;
        }
        try (SourceConnection link = database.on(chosen).connect(PATIENCE)) {
            if (!Promotion.wasWellBefore(link, chosen.run(), published.get().commitTime())) {
                return chosen;
            }
            Trace.noteEarlyPromotion(link, lineage.stage());
        }
        return choose(database, lineage, hearAll);
    }

    private static void tell(SourceDatabase database, List<Server> servers, Consumer<SourceConnection> note) {
        for (Server server : servers) {
            try (SourceConnection link = database.on(server).connect(PATIENCE)) {
                note.accept(link);
            }
        }
    }

    /** @param isExpected once such a server has answered, the other hosts get only a moment more */
    private static List<CompletableFuture<Optional<Server>>> ask(
            SourceDatabase database, Predicate<Server> isExpected) {
        List<CompletableFuture<Optional<Server>>> answers = database.url().eachHost().stream()
                .map(host -> CompletableFuture.supplyAsync(
                        () -> Server.at(database, host).filter(server -> takesWrites(database, server)),
                        database.environment().io()))
                .toList();
        CompletableFuture<Boolean> all = CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .handle((_, _) -> true);
        while (!database.environment().await(all, POLL)) {
            if (found(answers).stream().anyMatch(isExpected)) {
                var _ = database.environment().await(all, GRACE);
                break;
            }
        }
        return answers;
    }

    /** Among several hosts, clients too pass over one that is read-only by default. */
    static boolean takesWrites(SourceDatabase database, Server server) {
        return !server.readOnly() || database.url().eachHost().size() == 1;
    }

    private static List<Server> found(List<CompletableFuture<Optional<Server>>> answers) {
        return answers.stream()
                .filter(answer -> answer.state() == CompletableFuture.State.SUCCESS)
                .flatMap(answer -> answer.resultNow().stream())
                .toList();
    }

    private static RuntimeException whyNone(
            SourceDatabase database, List<CompletableFuture<Optional<Server>>> answers) {
        return answers.stream()
                .filter(answer -> answer.state() == CompletableFuture.State.FAILED)
                .map(CompletableFuture::exceptionNow)
                .map(cause -> cause instanceof RuntimeException failure ? failure : new CompletionException(cause))
                .findFirst()
                .orElseGet(
                        () -> new UserError("%s is a standby. Tidewater goes on once its address leads to the primary."
                                .formatted(database)));
    }
}
