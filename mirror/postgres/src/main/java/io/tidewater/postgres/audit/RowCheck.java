package io.tidewater.postgres.audit;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.postgres.copy.Copier;
import io.tidewater.postgres.read.Leaf;
import io.tidewater.postgres.read.OpenWriters;
import io.tidewater.postgres.read.OwnerSession;
import io.tidewater.postgres.read.Standby;
import io.tidewater.postgres.read.StandbyChoice;
import io.tidewater.postgres.read.TableChanged;
import io.tidewater.postgres.read.VisibleTransactions;
import io.tidewater.postgres.rows.UnfitValueException;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.ExactReader;
import io.tidewater.scan.snapshot.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares {@link RowSample}s of a few tables at a time, going round all of them. */
final class RowCheck {
    private static final Logger LOG = LoggerFactory.getLogger(RowCheck.class);
    private static final String TOO_SLOW = "PostgreSQL takes too long to read a sample.";
    private static final int TABLES_AT_A_TIME = 8;
    private static final Duration WRITER_POLL = Duration.ofMillis(50);
    private static final int WRITER_POLLS = 20;
    private static final Duration CAPTURE_PATIENCE = Duration.ofSeconds(10);

    /** For each table. It ends a lookup that no file's bounds can narrow. */
    private static final Duration SCAN_BUDGET = Duration.ofSeconds(3);

    private record Seat(Standby standby, OwnerSession session) {}

    private final Environment environment;
    private final SourceAuditor.Mirror mirror;
    private final Copier.Requests requests;

    private final LongAdder comparedRows;
    private final Misses misses;
    private final StandbyChoice standbys;
    private Optional<Seat> seat = Optional.empty();
    private long checkedThrough;
    private long deadlineNanos;
    private long waitedNanos;

    RowCheck(
            Environment environment,
            StandbyChoice standbys,
            SourceAuditor.Mirror mirror,
            Copier.Requests requests,
            LongAdder comparedRows,
            Misses misses) {
        this.environment = environment;

        this.misses = misses;
        this.standbys = standbys;
        this.mirror = mirror;
        this.requests = requests;
        this.comparedRows = comparedRows;
    }

    /** How much of the last call's time was spent waiting for others. */
    long waitedNanos() {
        return waitedNanos;
    }

    /** @param tables by oid, those that can be read at the position */
    List<Finding> next(
            SourceConnection link, OwnerSession session, NavigableMap<Long, MirroredTable> tables, long position) {
        waitedNanos = 0;
        misses.keepOnly(tables.values().stream().map(MirroredTable::id).collect(Collectors.toSet()));
        List<MirroredTable> due = Stream.concat(
                        tables.tailMap(checkedThrough, false).values().stream(),
                        tables.headMap(checkedThrough, true).values().stream())
                .limit(TABLES_AT_A_TIME)
                .toList();
        if (due.isEmpty()) {
            return List.of();
        }
        checkedThrough = due.getLast().source().oid();
        ExactReader reader = mirror.open();
        Snapshot before =
                await(reader, Math.max(position, mirror.publishedPosition())).orElse(null);
        if (before == null) {
            return List.of();
        }
        List<RowSample> samples = new ArrayList<>();
        List<MirroredTable> quiet = withoutWriters(link, due);
        Optional<OwnerSession> standby = standbyAsOf(link);
        for (MirroredTable table : quiet) {
            if (before.tables().contains(table.schema())) {
                attempt(table, () -> {
                    List<Leaf> leaves = Leaf.of(link, table.source().leaves());
                    try {
                        samples.add(sample(table, before, standby.orElse(session), leaves));
                    } catch (Standby.Unusable _) {
                        samples.add(sample(table, before, session, leaves));
                    }
                });
            }
        }
        long end = mirror.positionOf(VisibleTransactions.of(link).endOfLog());
        requests.tick();
        List<Finding> findings = new ArrayList<>();
        await(reader, end)
                .ifPresent(after -> samples.forEach(sample -> attempt(sample.table, () -> {
                    if (sample.differs(after)) {
                        findings.add(new Finding(
                                sample.table.source().oid(), Optional.of(sample.table), Optional.of("its rows")));
                    }
                    comparedRows.add(sample.rows());
                    misses.compared(sample.table);
                })));
        return findings;
    }

    private RowSample sample(MirroredTable table, Snapshot before, OwnerSession session, List<Leaf> leaves) {
        var sample = new RowSample(table, before, environment.random(), this::checkBudget);
        sample.take(session, leaves);
        return sample;
    }

    /** One that has replayed all that the primary has now. */
    private Optional<OwnerSession> standbyAsOf(SourceConnection primary) {
        long start = environment.nanoTime();
        try {
            return standbys.await().map(standby -> {
                if (seat.filter(it -> it.standby().equals(standby)).isEmpty()) {
                    seat = Optional.of(new Seat(standby, OwnerSession.on(standby, SourceAuditor.LIMITS)));
                }
                long endOfLog = VisibleTransactions.of(primary).endOfLog();
                requests.tick();
                standby.awaitReplay(endOfLog);
                return seat.orElseThrow().session();
            });
        } catch (Standby.Unusable _) {
            return Optional.empty();
        } finally {
            waitedNanos += environment.nanoTime() - start;
        }
    }

    /** Those whose present {@link OpenWriters} end soon. The others are left for their next turn. */
    private List<MirroredTable> withoutWriters(SourceConnection link, List<MirroredTable> tables) {
        List<OpenWriters> writers = tables.stream()
                .map(table -> new OpenWriters(link, table.source().leaves()))
                .toList();
        for (int poll = 0; poll < WRITER_POLLS && !writers.stream().allMatch(it -> it.haveEnded(link)); poll++) {
            environment.sleep(WRITER_POLL);
            waitedNanos += WRITER_POLL.toNanos();
        }
        return IntStream.range(0, tables.size())
                .filter(i -> writers.get(i).haveEnded(link))
                .mapToObj(tables::get)
                .toList();
    }

    private Optional<Snapshot> await(ExactReader reader, long position) {
        long start = environment.nanoTime();
        Optional<Snapshot> snapshot = reader.at(new Position(position), CAPTURE_PATIENCE);
        waitedNanos += environment.nanoTime() - start;
        return snapshot;
    }

    private void attempt(MirroredTable table, Runnable work) {
        deadlineNanos = environment.nanoTime() + SCAN_BUDGET.toNanos();
        try {
            work.run();
        } catch (OwnerSession.TimedOut _) {
            misses.missed(table, TOO_SLOW);
        } catch (ReadException e) {
            misses.missed(table, "In the mirror: " + e.getMessage());
        } catch (TableChanged | OwnerSession.Refused | UnfitValueException | OverBudget e) {
            LOG.debug("{} is not compared this time", table.source(), e);
        } catch (DatabaseException e) {
            if (OwnerSession.isTimeout(e)) {
                misses.missed(table, TOO_SLOW);
            } else if (!e.isLockFailure() && !e.isUnconvertibleText()) {
                throw e;
            }
        }
    }

    private void checkBudget() {
        if (environment.nanoTime() - deadlineNanos > 0) {
            throw new OverBudget();
        }
    }

    private static final class OverBudget extends RuntimeException {}
}
