package io.tidewater.maintained;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.base.Work;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.CorruptDataException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a keeper to a recent position with all its rows: from a checkpoint if there is one, and otherwise by scanning. */
final class Build {
    private static final Logger LOG = LoggerFactory.getLogger(Build.class);

    /** How often in one period of checkpoints it looks whether another node's build has ended. */
    private static final int LOOKS_PER_PERIOD = 10;

    /** Of the disk cache, for one table's columns. */
    private static final double SHARE_OF_CACHE = 0.3;

    record Done(Keeper keeper, Snapshot at) {}

    private final Recurring query;
    private final Upkeep upkeep;
    private final Environment environment;
    private final @Nullable Checkpoints checkpoints;
    private final Duration pause;
    private boolean fetching;

    Build(Recurring query, Upkeep upkeep, Environment environment, @Nullable Checkpoints checkpoints) {
        this.query = query;
        this.upkeep = upkeep;
        this.environment = environment;
        this.checkpoints = checkpoints;
        pause = upkeep.builds().checkpointPeriod().dividedBy(LOOKS_PER_PERIOD);
    }

    /** Empty if there is no checkpoint to start from, and it may not scan. */
    Optional<Done> run(boolean mayScan) {
        while (checkpoints != null) {
            Snapshot served = upkeep.outlook().snapshots().getFirst();
            var keeper = (TotalsKeeper) query.keeper(upkeep);
            Checkpoints.Name best = checkpoints.best().orElse(null);
            if (best == null && !mayScan) {
                return Optional.empty();
            }
            fetchOldRows(served);
            if (best == null && checkpoints.claim(keeper.state(), served)) {
                return Optional.of(finish(keeper, served));
            } else if (best == null || checkpoints.isGrowing(best)) {
                environment.sleep(pause);
            } else {
                Optional<Snapshot> at = resume(keeper, checkpoints, best);
                if (at.isPresent()) {
                    return Optional.of(finish(keeper, at.get()));
                }
            }
        }
        return Optional.of(
                finish(query.keeper(upkeep), upkeep.outlook().snapshots().getFirst()));
    }

    /** It runs ahead of a build, and on every node spares the first updates of old rows their wait for the store. */
    private void fetchOldRows(Snapshot at) {
        if (!fetching) {
            fetching = true;
            query.rows(at, upkeep)
                    .forEach(rows -> environment.io().execute(() -> {
                        try {
                            rows.fetchOld(SHARE_OF_CACHE);
                        } catch (RuntimeException e) {
                            LOG.debug("Could not fetch a shape's columns ahead", e);
                        }
                    }));
        }
    }

    /** Returns where the keeper then stands, or nothing if the checkpoint is of no use. */
    private Optional<Snapshot> resume(TotalsKeeper keeper, Checkpoints from, Checkpoints.Name name) {
        try {
            ByteInput in = from.take(name).orElseThrow(RebuildException::new);
            StoredTables stored = StoredTables.read(in);
            keeper.resume(in);
            Snapshot at = reaching(stored.position());
            keeper.advance(stored, at, Long.MIN_VALUE);
            LOG.info("Started a shape from the checkpoint {}.", name.key());
            return Optional.of(at);
        } catch (RebuildException | ReadException | CorruptDataException e) {
            LOG.info(
                    "The checkpoint {} is of no use: {}",
                    name.key(),
                    Objects.requireNonNullElse(e.getMessage(), "its changes cannot be followed"));
            return Optional.empty();
        }
    }

    /** Its writer may have been a little ahead of this node. */
    private Snapshot reaching(Position position) {
        for (int look = 0; look < LOOKS_PER_PERIOD; look++) {
            Snapshot served = upkeep.outlook().snapshots().getFirst();
            if (!position.isAfter(served.position())) {
                return served;
            }
            environment.sleep(pause);
        }
        throw new RebuildException();
    }

    private Done finish(Keeper keeper, Snapshot start) {
        Snapshot at = start;
        while (!keeper.isBuilt()) {
            Snapshot served = upkeep.outlook().snapshots().getFirst();
            if (upkeep.isLong() && query.awaitsIndex(served)) {
                upkeep.stop(Recurring.INDEXED);
                upkeep.check();
            }
            if (served.position().isAfter(at.position())) {
                keeper.advance(Tables.of(at), served, upkeep.raiseFloor());
            }
            at = at.position().isAfter(served.position()) ? at : served;
            keeper.build(at, upkeep.floor());
            Work.backTo(0);
            upkeep.store(keeper.state(), at);
        }
        return new Done(keeper, at);
    }
}
