package io.tidewater.table.state;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.base.UserError;
import io.tidewater.log.BelowFloorException;
import io.tidewater.log.Chain;
import io.tidewater.log.DamagedLogException;
import io.tidewater.log.Entry;
import io.tidewater.log.Epoch;
import io.tidewater.log.LogSlot;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.SchemaChange;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a reader can get from the version log to the head of the metalog. In a bucket that was copied while nodes ran it
 * may not, since each prefix is then of another time. Only the one who alone would write the metalog may ask.
 */
public final class LogFit {
    private static final Logger LOG = LoggerFactory.getLogger(LogFit.class);

    /** A committer that runs writes several entries in this time. */
    private static final Duration SECOND_LOOK = Duration.ofSeconds(5);

    private static final int ENTRIES_AT_ONCE = 64;

    /** More than apply reads ahead of what it has merged, so that whatever has stopped it is among them. */
    private static final int CHECKED_ENTRIES = 5000;

    /**
     * @param reached the furthest batch that the version log is known to name
     * @param state the empty one, if it cannot be loaded
     */
    public record Misfit(String reason, Progress reached, MirrorState state) {
        private boolean isLike(Misfit other) {
            return reason.equals(other.reason) && reached.equals(other.reached);
        }

        private boolean isOfMetalog() {
            return !state.version().equals(LogSlot.ZERO);
        }
    }

    /** With what the metalog begins again. Its tables await their copy. */
    public record Foundation(Watermark end, SourceCursor cursor, Attributes database, List<TableSchema> tables) {}

    private final Environment environment;
    private final Chain metalog;
    private final VersionReader versions;

    public LogFit(Environment environment, ObjectStore store, UUID mirror) {
        this.environment = environment;
        metalog = Metalog.chain(store, environment, mirror);
        versions = new VersionReader(environment, store, mirror);
    }

    /**
     * What does not fit, if it lasts. Cleanup may overtake one look, and a committer that runs replaces a lost checkpoint by
     * itself. One that merges batches meanwhile only nears a gap in the metalog, so that is looked at until it stands.
     */
    public Optional<Misfit> misfit() {
        Optional<Misfit> earlier = look();
        while (earlier.isPresent()) {
            environment.sleep(SECOND_LOOK);
            Optional<Misfit> now = look();
            if (now.filter(earlier.get()::isLike).isPresent()) {
                return now;
            }
            earlier = now.filter(Misfit::isOfMetalog);
        }
        return Optional.empty();
    }

    /**
     * Begins the metalog again if the logs do not fit. That entry starts after position 0, so nobody can take it for the sequel
     * of what they hold.
     *
     * @param plan is given the misfit and the metalog's last batch
     * @return whether they did not fit
     */
    public boolean mend(BiFunction<Misfit, MetalogEntry, Foundation> plan) {
        Optional<Entry> head = finishFoundation();
        Misfit misfit = misfit().orElse(null);
        if (misfit == null) {
            return false;
        }
        LOG.warn("The logs in the store do not fit each other, so the mirror begins again. {}", misfit.reason());
        MetalogEntry last =
                head.map(entry -> MetalogEntry.decode(entry.payload())).orElse(MetalogEntry.EMPTY);
        Foundation first = plan.apply(misfit, last);
        Position position = first.end().position();
        List<SchemaChange> changes = new ArrayList<>();
        changes.add(new SchemaChange.OfDatabase(position, AttributeChange.replacingAll(first.database())));
        for (TableSchema table : first.tables()) {
            changes.add(new SchemaChange.Define(position, table));
            changes.add(new SchemaChange.Copying(position, table.id(), true));
        }
        Progress reached = misfit.reached();
        var entry = new MetalogEntry(
                Position.ZERO,
                first.end(),
                first.end(),
                Optional.of(first.cursor()),
                Math.max(last.totalRows(), reached.totalRows()),
                changes,
                List.of(),
                List.of());
        LogSlot taken = Comparators.max(head.map(Entry::slot).orElse(LogSlot.ZERO), reached.batch());
        Epoch epoch = Comparators.max(head.map(Entry::epoch).orElse(Epoch.ZERO), reached.captureEpoch());
        var _ = metalog.found(Comparators.max(taken, new LogSlot(1)).next(), epoch.next(), entry.encode());
        return true;
    }

    /** A foundation's writer may have stopped before it raised the floor. Returns the metalog's head. */
    @CanIgnoreReturnValue
    public Optional<Entry> finishFoundation() {
        Optional<Entry> head = metalog.head();
        head.filter(Entry::isFoundation).map(Entry::slot).ifPresent(metalog::raiseFloor);
        return head;
    }

    private Optional<Misfit> look() {
        try {
            return compare();
        } catch (CancellationException e) {
            throw e;
        } catch (UserError | DamagedLogException | CorruptDataException | IllegalStateException _) {
            // A newer format or a damaged head is no sign of a restore, and the nodes that need it report it.
            return Optional.empty();
        }
    }

    private Optional<Misfit> compare() {
        Optional<Entry> head = versions.chain().head();
        Progress applied = head.map(
                        entry -> VersionEntry.decode(entry.payload()).applied())
                .orElse(Progress.START);
        Optional<LogSlot> awaited = metalog.foundation().map(Entry::slot).filter(applied.batch()::isBefore);
        if (awaited.filter(metalog::isWholeFrom).isPresent()) {
            return Optional.empty();
        }
        MirrorState state;
        try {
            versions.reload();
            state = versions.poll();
        } catch (MissingFileException | CorruptDataException | DamagedLogException e) {
            return Optional.of(new Misfit(
                    "Version %s cannot be loaded: %s"
                            .formatted(head.map(Entry::slot).orElse(LogSlot.ZERO), e.getMessage()),
                    applied,
                    MirrorState.EMPTY));
        }
        Progress compacted = state.compacted();
        return continues(compacted)
                ? Optional.empty()
                : Optional.of(new Misfit(
                        "The metalog does not go on from batch %s, at which the tables stand."
                                .formatted(compacted.batch()),
                        compacted,
                        state));
    }

    private boolean continues(Progress compacted) {
        Entry head = metalog.head().orElse(null);
        if (head == null || head.slot().isBefore(compacted.batch())) {
            return compacted.batch().equals(LogSlot.ZERO);
        }
        if (head.slot().equals(compacted.batch())) {
            return MetalogEntry.decode(head.payload()).through().equals(compacted.position());
        }
        LogSlot next = compacted.batch().next();
        try {
            return isSoundFrom(next, compacted.position()) && metalog.isWholeFrom(next);
        } catch (BelowFloorException | DamagedLogException _) {
            return false;
        }
    }

    /** An entry may be damaged, or a store may have let a second writer replace it. */
    private boolean isSoundFrom(LogSlot first, Position after) {
        List<Entry> entries = metalog.read(first, ENTRIES_AT_ONCE);
        if (entries.isEmpty()
                || !MetalogEntry.decode(entries.getFirst().payload()).after().equals(after)) {
            return false;
        }
        for (int read = 0; read < CHECKED_ENTRIES && entries.size() == ENTRIES_AT_ONCE; read += ENTRIES_AT_ONCE) {
            entries = metalog.readAfter(entries.getLast(), ENTRIES_AT_ONCE);
        }
        return true;
    }
}
