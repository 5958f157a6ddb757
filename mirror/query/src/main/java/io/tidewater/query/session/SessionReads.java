package io.tidewater.query.session;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.engine.Failures;
import io.tidewater.follow.Database;
import io.tidewater.follow.Mirror;
import io.tidewater.follow.Read;
import io.tidewater.follow.ReadOptions;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.settings.SettingDefinition;
import io.tidewater.pgwire.server.Client;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.AsOf;
import io.tidewater.scan.snapshot.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives each statement of one session its position, and keeps its outcome back until that position is confirmed. */
public final class SessionReads {
    public static final String POSITION = "tidewater.position";

    private static final String MIN_POSITION = "tidewater.min_position";
    /**
     * Gives an error in place of data older than a limit. Off because reads then fail whenever the mirror lags, and may
     * wait for a proof that trails by about 2 s when idle. Set it where old data is worse than none. See
     * journal/max-staleness.md.
     */
    private static final String MAX_STALENESS = "tidewater.max_staleness";
    /**
     * Gives an answer where a node cannot prove its position; the availability that this gains was not measured. Off
     * because that answer may be behind other sessions' earlier reads. Turn it on where old data is better than none.
     * See journal/agreement.md.
     */
    private static final String WHEN_CUT_OFF = "tidewater.read_when_cut_off";

    public static final List<SettingDefinition> SETTINGS = List.of(
            new SettingDefinition(
                    MIN_POSITION, "0", false, value -> MinPosition.parse(value).toString()),
            SettingDefinition.duration(MAX_STALENESS, Duration.ZERO),
            SettingDefinition.bool(WHEN_CUT_OFF, false),
            PastRules.SETTING);

    private static final int MAX_MOVES = 8;

    private static final class MovingOn extends RuntimeException {
        private static final long serialVersionUID = 1;

        MovingOn() {
            super(null, null, false, false);
        }
    }

    private record Pinned(
            Snapshot snapshot,
            long sinceNanos,
            Optional<ReadOptions.OwnWrite> awaited,
            Optional<AsOf> asOf,
            Duration maxStaleness) {}

    /** The settings that concern reads, parsed. */
    private record Wishes(
            SessionSettings.State state,
            MinPosition minPosition,
            Duration maxStaleness,
            boolean whenCutOff,
            Optional<AsOf> asOf) {}

    private final Mirror mirror;
    private final Database database;
    private final Client client;
    private final Environment environment;
    private final Duration retention;
    private boolean repeatable;
    private @Nullable Pinned pinned;
    private long lastPosition = -1;

    /** Of the last read of the present, behind which no later one may be. */
    private long mark;

    private Optional<ReadOptions.OwnWrite> ownWrite = Optional.empty();
    private int movesLeft;
    private boolean reports = true;
    private @Nullable Wishes wishes;

    SessionReads(Mirror mirror, Database database, Client client, Environment environment, Duration retention) {
        this.mirror = mirror;
        this.database = database;
        this.client = client;
        this.environment = environment;
        this.retention = retention;
    }

    void beginTransaction(boolean oneRead) {
        repeatable = oneRead;
    }

    void endTransaction() {
        repeatable = false;
        pinned = null;
    }

    /** Whether the position is fixed, so that no wait can show it a later snapshot. */
    boolean isPinned() {
        return pinned != null || readsPast();
    }

    /** Whether the transaction, or the running statement, makes all its reads at one position. */
    boolean isOneRead() {
        return repeatable;
    }

    boolean mayBeCutOff() {
        return wishes().whenCutOff;
    }

    boolean readsApplied() {
        return database == Database.APPLIED;
    }

    boolean readsPast() {
        return wishes().asOf.isPresent();
    }

    /** Fixes the position of a transaction that is one read, unless it has one. */
    public void pin() {
        if (repeatable && pinned == null) {
            var _ = read(Function.identity(), _ -> {}, false);
        }
    }

    /** Makes all the reads of some work one read, as they are in a transaction that keeps its snapshot. */
    <T> T asOneRead(Supplier<T> work) {
        boolean before = repeatable;
        repeatable = true;
        try {
            var _ = read(Function.identity(), _ -> {}, false);
            return work.get();
        } finally {
            if (!before) {
                endTransaction();
            }
        }
    }

    /** Runs some work as a further part of an earlier read. */
    <T> T again(Snapshot snapshot, long sinceNanos, Supplier<T> work) {
        Pinned before = pinned;
        pinned = before != null
                ? before
                : new Pinned(snapshot, sinceNanos, ownWrite(), wishes().asOf, wishes().maxStaleness);
        try {
            return work.get();
        } finally {
            pinned = before;
        }
    }

    /** The position of the last read, or nothing before the first. */
    String lastPosition() {
        return lastPosition < 0 ? "" : Long.toString(lastPosition);
    }

    Optional<Snapshot> latest() {
        return mirror.latest(database);
    }

    /** The snapshot whose schemas the next read will probably see, if that can be told without waiting. */
    Optional<Snapshot> likely() {
        if (pinned == null && readsPast() && latest().isPresent()) {
            try {
                return latest().filter(wishes().asOf.orElseThrow()::excludes).isPresent() ? past() : latest();
            } catch (ReadException _) {
                // The read will say why. Until then the session must be able to take the setting back.
                return latest();
            }
        }
        return pinned != null
                ? Optional.of(pinned.snapshot())
                : mirror.latest(database)
                        .filter(latest -> ownWrite()
                                .map(write -> write.isSurelyIn(latest))
                                .orElse(true));
    }

    private Optional<Snapshot> past() {
        return wishes().asOf.map(asOf -> mirror.asOf(database, asOf, this::checkWanted));
    }

    /** The snapshot that a read would see now. It does not fix the position of a transaction. */
    Snapshot probe() {
        return pinned != null
                ? pinned.snapshot()
                : attempt(Function.identity(), _ -> {}, false).snapshot();
    }

    /**
     * Runs {@code work} at the statement's position, while the head check is still under way.
     *
     * @param discard releases a result that turns out to be at no valid position
     * @param early whether the work may start on a guessed position, and so often run twice
     */
    <T> T read(Function<Snapshot, T> work, Consumer<T> discard, boolean early) {
        if (pinned != null) {
            checkStillValid(pinned);
            report(pinned.snapshot().position().value());
            return work.apply(pinned.snapshot());
        }
        long began = environment.nanoTime();
        Outcome<T> outcome = attempt(work, discard, early);
        long position = outcome.snapshot().position().value();
        mark = readsPast() ? mark : position;
        if (repeatable) {
            pinned = new Pinned(outcome.snapshot(), began, ownWrite(), wishes().asOf, wishes().maxStaleness);
        }
        report(position);
        return outcome.get();
    }

    /** Brings the node's {@code live}, whose privileges hold for every read, up to date, unless the next read does that itself. */
    void catchUpWithLive() {
        if (database == Database.LIVE && pinned == null) {
            return;
        }
        try {
            mirror.catchUp(new ReadOptions(
                    Position.ZERO, null, client.settings().getBoolean(WHEN_CUT_OFF), this::checkWanted));
        } catch (ReadException e) {
            throw Failures.of(e);
        }
    }

    /** Starts the work of the current {@link #read} again on a new read, unless its position is fixed or it has moved enough. */
    void moveOn() {
        if (mayMove()) {
            movesLeft--;
            throw new MovingOn();
        }
    }

    boolean mayMove() {
        return movesLeft > 0;
    }

    private void report(long position) {
        if (reports) {
            lastPosition = position;
            client.reportParameter(POSITION, Long.toString(position));
        }
    }

    /**
     * A driver may look a type up between a result and the application's look at that result's position, so such a query
     * leaves the reported position as it is.
     */
    <T> T onBehalfOf(PreparedQuery query, Supplier<T> work) {
        boolean before = reports;
        reports &= !query.looksUpTypes();
        try {
            return work.get();
        } finally {
            reports = before;
        }
    }

    /** For more rows of an earlier read. */
    public void reportAgain(long position) {
        if (position != lastPosition) {
            report(position);
        }
    }

    private record Outcome<T>(
            Snapshot snapshot, @Nullable T value, @Nullable RuntimeException failure) {
        T get() {
            if (value == null) {
                throw Objects.requireNonNull(failure);
            }
            return value;
        }
    }

    /**
     * Even an error can tell of the data, so it too waits for the check. A read of the past proves the present as well, since the
     * present's rights hold for it, and its position may come from a node that is ahead.
     */
    private <T> Outcome<T> attempt(Function<Snapshot, T> work, Consumer<T> discard, boolean early) {
        movesLeft = readsPast() ? 0 : MAX_MOVES;
        try {
            Read read = early && hasReachedPast()
                    ? mirror.beginEarly(database, options())
                    : mirror.begin(database, options());
            while (true) {
                T value = null;
                RuntimeException failure = null;
                Snapshot snapshot = past().orElse(read.snapshot());
                try {
                    value = work.apply(snapshot);
                } catch (MovingOn _) {
                    read = mirror.begin(database, options());
                    continue;
                } catch (RuntimeException e) {
                    client.checkCancelled();
                    failure = e;
                }
                boolean confirmed = false;
                try {
                    confirmed = read.confirm();
                } finally {
                    if (!confirmed && value != null) {
                        discard.accept(value);
                    }
                }
                if (confirmed) {
                    return new Outcome<>(snapshot, value, failure);
                }
                client.checkCancelled();
                read = read.successor().orElseGet(() -> mirror.begin(database, options()));
            }
        } catch (ReadException e) {
            throw Failures.of(e);
        } finally {
            movesLeft = 0;
        }
    }

    /** If not, only a proven present can tell whether the place is still to come. */
    private boolean hasReachedPast() {
        return switch (wishes().asOf.orElse(null)) {
            case null -> true;
            case AsOf.AtPosition(Position position) ->
                latest().filter(now -> now.position().isAtOrAfter(position)).isPresent();
            case AsOf.AtTime _ -> false;
        };
    }

    private ReadOptions options() {
        Wishes now = wishes();
        return new ReadOptions(
                new Position(Math.max(mark, now.minPosition.source().isEmpty() ? now.minPosition.position() : 0)),
                now.maxStaleness.isZero() ? null : now.maxStaleness,
                now.whenCutOff,
                this::checkWanted,
                ownWrite());
    }

    @SuppressWarnings("ReferenceEquality") // The state is one object until it changes.
    private Wishes wishes() {
        SessionSettings settings = client.settings();
        if (wishes == null || wishes.state != settings.state()) {
            wishes = new Wishes(
                    settings.state(),
                    MinPosition.parse(settings.get(MIN_POSITION)),
                    settings.getDuration(MAX_STALENESS),
                    settings.getBoolean(WHEN_CUT_OFF),
                    PastRules.parse(settings.get(PastRules.AS_OF), settings.zone()));
        }
        return wishes;
    }

    private Optional<ReadOptions.OwnWrite> ownWrite() {
        MinPosition wanted = wishes().minPosition;
        if (!ownWrite.map(write -> new MinPosition(write.source(), write.position()))
                .orElse(MinPosition.NONE)
                .equals(wanted)) {
            ownWrite = wanted.equals(MinPosition.NONE)
                    ? Optional.empty()
                    : Optional.of(new ReadOptions.OwnWrite(wanted.position(), environment.nanoTime(), wanted.source()));
        }
        return ownWrite;
    }

    /** Throws if the statement has been cancelled or its client has gone. Any thread may call this. */
    void checkWanted() {
        client.cancelIfAbandoned();
        client.checkCancelled();
    }

    /** Stops work on a read that has outlasted the retention of replaced files. Any thread may call this. */
    void checkAge(long sinceNanos) {
        if (environment.nanoTime() - sinceNanos > retention.toNanos()) {
            throw new PgException(SqlState.SNAPSHOT_TOO_OLD, "snapshot too old")
                    .withHint("One read may last as long as the setting tables.retention. Start a new one.");
        }
    }

    private static PgException setTooLate(Pinned read, String setting) {
        return new PgException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "this transaction reads at position %d, so %s must be set before its first query"
                        .formatted(read.snapshot().position().value(), setting));
    }

    private void checkStillValid(Pinned read) {
        checkAge(read.sinceNanos());
        Optional<AsOf> asOf = wishes().asOf;
        if (!asOf.equals(read.asOf())
                && !asOf.equals(Optional.of(new AsOf.AtPosition(read.snapshot().position())))) {
            throw setTooLate(read, PastRules.AS_OF);
        }
        Duration allowed = wishes().maxStaleness;
        if (!allowed.isZero() && (read.maxStaleness().isZero() || allowed.compareTo(read.maxStaleness()) < 0)) {
            throw setTooLate(read, MAX_STALENESS);
        }
        if (!ownWrite().equals(read.awaited())
                && !ownWrite().stream().allMatch(write -> write.isSurelyIn(read.snapshot()))) {
            throw new PgException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "this transaction reads at position %d, which is before %s"
                            .formatted(read.snapshot().position().value(), MIN_POSITION));
        }
    }
}
