package io.tidewater.chaos.client;

import io.tidewater.base.NodeSpec;
import io.tidewater.chaos.history.Digest;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.FailedRead;
import io.tidewater.chaos.history.Event.Ledger;
import io.tidewater.chaos.history.Event.Read;
import io.tidewater.chaos.history.Event.Session;
import io.tidewater.chaos.history.Event.Shown;
import io.tidewater.chaos.history.Panel;
import io.tidewater.chaos.history.Probe;
import io.tidewater.chaos.history.Probe.Kind;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.chaos.history.Table;
import io.tidewater.chaos.history.Times;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** Reads one database on one query node, and records what it was told. */
final class Analyst implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final long MAX_STALENESS = 4 * Times.SECOND;
    private static final List<Kind> SELECTIVE = List.of(Kind.KEYS, Kind.MIXED, Kind.JOINED, Kind.FIRST);
    private static final AtomicLong SESSIONS = new AtomicLong();

    private final Recorder recorder;
    private final Link link;
    private Session session;
    private long lastPosition;

    Analyst(Endpoints endpoints, Recorder recorder, NodeSpec node, String database, boolean cutOffAllowed) {
        this.recorder = recorder;
        link = new Link(PATIENCE, options -> endpoints.mirror(node, database, options));
        session = new Session(SESSIONS.incrementAndGet(), node.name(), database, cutOffAllowed);
    }

    /** Asks a few probes, as one statement or as a REPEATABLE READ block, now and then for a recent commit. */
    Optional<Read> readSomething(RandomGenerator random, long recentCommit) {
        List<Probe> probes = new ArrayList<>(List.of(Probe.of(Table.ACCOUNTS, Kind.ROWS)));
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            Table table = Table.values()[random.nextInt(Table.values().length)];
            probes.add(
                    switch (random.nextInt(5)) {
                        case 0 -> Probe.of(table, Kind.OVERDRAWN);
                        case 1 ->
                            new Probe(
                                    table, Kind.FEED, random.nextInt(10) == 0 ? 0 : lastPosition - random.nextInt(500));
                        case 2 -> Probe.of(table, SELECTIVE.get(random.nextInt(SELECTIVE.size())));
                        default -> Probe.of(table, Kind.ROWS);
                    });
        }
        if (random.nextInt(3) == 0) {
            probes.add(Probe.of(random.nextInt(8) == 0 ? Table.ITEMS : Table.SHIFTING, Kind.COLUMNS));
        }
        boolean waits = session.database().equals(Session.LIVE) && random.nextInt(20) == 0;
        return read(probes, waits ? recentCommit : 0, random.nextInt(5) == 0 ? MAX_STALENESS : 0, () -> {});
    }

    /** Asks one panel, with its value as a parameter or as a literal. Its rows are few, so only without Java does it come to a shape. */
    boolean show(Panel panel, boolean literal, boolean withoutJava) {
        return attempt(() -> {
                    link.run(withoutJava ? "SET tidewater.java_rows = 0" : "RESET tidewater.java_rows");
                    long start = recorder.now();
                    Digest digest = Probes.panel(link, panel, literal);
                    var read = new Read(start, recorder.now(), session, 0, 0, List.of(reportedPosition()), List.of());
                    recorder.add(read);
                    recorder.add(new Shown(read, panel, digest));
                    return read;
                })
                .isPresent();
    }

    /** Holds one REPEATABLE READ block open while its files are replaced, and perhaps deleted. */
    Optional<Read> readSlowly(Runnable betweenStatements) {
        List<Probe> probes = List.of(
                Probe.of(Table.SHIFTING, Kind.COLUMNS),
                Probe.of(Table.ITEMS, Kind.ROWS),
                Probe.of(Table.BULK, Kind.ROWS));
        return read(probes, 0, 0, betweenStatements);
    }

    Optional<Read> readEverything() {
        List<Probe> probes = new ArrayList<>();
        for (Table table : Table.values()) {
            Stream.concat(Stream.of(Kind.ROWS, Kind.OVERDRAWN, Kind.FEED, Kind.COLUMNS), SELECTIVE.stream())
                    .forEach(kind -> probes.add(Probe.of(table, kind)));
        }
        probes.add(Probe.of(Table.ITEMS, Kind.ORDERED_FEED));
        return read(probes, 0, 0, () -> {});
    }

    boolean sees(long transaction) {
        return attempt(() -> {
                    List<Long> found = new ArrayList<>();
                    link.query(
                            "SELECT id FROM %s WHERE id = %d".formatted(Table.LEDGER.sqlName(), transaction),
                            row -> found.add(row.getLong(1)));
                    return !found.isEmpty();
                })
                .orElse(false);
    }

    Optional<Ledger> ledger() {
        return attempt(() -> {
            List<Ledger.Entry> entries = new ArrayList<>();
            link.query(
                    "SELECT id, _position FROM " + Table.LEDGER.feedName(),
                    row -> entries.add(new Ledger.Entry(row.getLong(1), row.getLong(2))));
            return new Ledger(reportedPosition(), entries);
        });
    }

    private Optional<Read> read(List<Probe> probes, long minPosition, long maxStaleness, Runnable betweenStatements) {
        return attempt(() -> {
            link.run(
                    "SET statement_timeout = '10s'; SET tidewater.min_position = %d; SET tidewater.read_when_cut_off = %s"
                            .formatted(minPosition, session.cutOffAllowed() ? "on" : "off"));
            link.run(
                    maxStaleness == 0
                            ? "RESET tidewater.max_staleness"
                            : "SET tidewater.max_staleness = '%ds'".formatted(maxStaleness / Times.SECOND));
            List<Long> positions = new ArrayList<>();
            List<Answer> answers = new ArrayList<>();
            long start = recorder.now();
            if (probes.stream().noneMatch(probe -> probe.kind() == Kind.COLUMNS)) {
                answers.addAll(Probes.sums(link, probes, positions));
                positions.add(reportedPosition());
            } else {
                link.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
                for (Probe probe : probes) {
                    switch (probe.kind()) {
                        case COLUMNS -> answers.add(Probes.columns(link, probe));
                        case ORDERED_FEED -> answers.add(Probes.orderedFeed(link, probe));
                        case ROWS, OVERDRAWN, KEYS, MIXED, JOINED, FIRST, FEED ->
                            answers.addAll(Probes.sums(link, List.of(probe), positions));
                    }
                    positions.add(reportedPosition());
                    betweenStatements.run();
                }
                link.run("COMMIT");
            }
            var read = new Read(
                    start,
                    recorder.now(),
                    session,
                    minPosition,
                    maxStaleness,
                    positions.stream().distinct().toList(),
                    answers);
            recorder.add(read);
            lastPosition = read.position();
            return read;
        });
    }

    private long reportedPosition() throws SQLException {
        String position = link.connection().unwrap(PGConnection.class).getParameterStatus("tidewater.position");
        return position == null ? -1 : Long.parseLong(position);
    }

    private interface Attempt<T> {
        T run() throws SQLException;
    }

    private <T> Optional<T> attempt(Attempt<T> attempt) {
        long start = recorder.now();
        try {
            return Optional.of(attempt.run());
        } catch (SQLException e) {
            recorder.add(new FailedRead(
                    start,
                    recorder.now(),
                    session.node(),
                    session.database(),
                    String.valueOf(e.getSQLState()),
                    String.valueOf(e.getMessage())));
            link.close();
            session = new Session(
                    SESSIONS.incrementAndGet(), session.node(), session.database(), session.cutOffAllowed());
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        link.close();
    }
}
