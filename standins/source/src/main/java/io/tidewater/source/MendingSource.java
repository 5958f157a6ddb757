package io.tidewater.source;

import io.tidewater.base.Environment;
import io.tidewater.base.Position;
import io.tidewater.capture.ChangeSink;
import io.tidewater.capture.ChangeSource;
import io.tidewater.capture.ResumeRequest;
import io.tidewater.log.Chain;
import io.tidewater.source.commitlog.LogRecord;
import io.tidewater.source.commitlog.LogState;
import io.tidewater.source.commitlog.LogState.Head;
import io.tidewater.source.replica.Replica;
import io.tidewater.source.replica.View;
import io.tidewater.source.schema.Catalog;
import io.tidewater.source.schema.Table;
import io.tidewater.table.metalog.Commit;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import io.tidewater.table.metalog.Watermark;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.SourceCursor;
import io.tidewater.table.schema.Superseded;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.LogFit;
import io.tidewater.table.state.NewestTables;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's log as capture reads it, with a {@link NewCopy} of whatever the bucket has lost. A table that has lost a file is
 * copied once the log has been passed on up to the copy's view. A bucket that the log cannot continue is closed, and then gets
 * all tables. Each of those steps is one commit, after which capture resumes, so a crash only repeats one.
 */
final class MendingSource implements ChangeSource, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MendingSource.class);

    private final LeaderDuties.Shared shared;
    private final Environment environment;
    private final UUID mirror;
    private final Chain metalog;
    private final Replica replica;
    private final LogChangeSource log;
    private final Supplier<OptionalLong> emptyCommit;

    private boolean continues;
    private @Nullable NewCopy copy;
    private volatile Optional<String> problem = Optional.empty();
    private boolean closed;

    /** @param emptyCommit makes one and gives its position, unless the source takes no writes yet */
    MendingSource(
            LeaderDuties.Shared shared, Replica replica, CaptureAuthority leader, Supplier<OptionalLong> emptyCommit) {
        this.shared = shared;
        this.replica = replica;
        this.emptyCommit = emptyCommit;
        environment = shared.context().environment();
        mirror = shared.context().config().id();
        metalog = Metalog.chain(shared.store(), environment, mirror);
        log = new LogChangeSource(replica, shared.log(), leader);
    }

    /** What is being copied, and why. Any thread may ask. */
    Optional<String> problem() {
        return problem;
    }

    @Override
    public void resume(Optional<SourceCursor> published) {
        setCopy(null);
        continues = log.tryResume(published);
        problem = continues
                ? Optional.empty()
                : Optional.of(
                        "Copying every table again: the store has gone back, as after a restore, or has lost part of a log.");
        if (!continues || shared.watch().doubtsLogs()) {
            if (new LogFit(environment, shared.store(), mirror).mend((misfit, _) -> foundation(misfit))) {
                throw new ResumeRequest("the metalog has been begun again");
            }
            shared.watch().logsFit();
        }
    }

    private LogFit.Foundation foundation(LogFit.Misfit misfit) {
        LogState state = replica.state();
        log.requireReached(misfit.reached().position());
        Collection<Table> tables = state.catalog().tables().values();
        MirrorIds ids = log.ids().renewed(tables, state.catalog()).closed();
        Head head = state.head();
        return new LogFit.Foundation(
                new Watermark(new Position(head.position()), head.commitTimeMicros(), head.commitTimeMicros()),
                ids.cursorAt(head),
                Attributes.NONE,
                tables.stream().map(table -> ids.inMirror(table.schema())).toList());
    }

    @Override
    public boolean read(ChangeSink sink, Duration patience) {
        if (shared.watch().doubtsLogs()) {
            throw new ResumeRequest("the logs in the store may not fit each other");
        }
        if (copy == null && (!continues || !lostIn(replica.state().catalog()).isEmpty())) {
            emptyCommit.get().ifPresentOrElse(position -> begin(sink, position), () -> environment.sleep(patience));
            return false;
        }
        NewCopy current = copy;
        OptionalLong transaction = continues ? log.heldCommit() : OptionalLong.of(LogRecord.UNCHUNKED);
        if (current == null || transaction.isEmpty()) {
            return log.read(sink, patience) && current == null;
        }
        if (current.step(sink, transaction.getAsLong())) {
            sink.drain();
            throw new ResumeRequest("the new copy is published");
        }
        return false;
    }

    private List<Table> lostIn(Catalog catalog) {
        Set<Integer> lost = shared.watch().lostTables();
        return lost.isEmpty()
                ? List.of()
                : catalog.tables().values().stream()
                        .filter(table ->
                                lost.contains(log.ids().inMirror(table.schema()).id()))
                        .toList();
    }

    /** @param unused the position of an empty commit that has just been made */
    private void begin(ChangeSink sink, long unused) {
        if (continues) {
            copyFromView(this::copyOfLost);
        } else if (log.ids().awaitCopy()) {
            List<TableSchema> stored = NewestTables.in(environment, shared.store(), mirror);
            copyFromView(view -> {
                var position = new Position(view.state().head().position());
                sink.describeDatabase(
                        LogRecord.UNCHUNKED, Superseded.endedBy(position, LostLog.mark(unused, Commit.NONE)));
                return copyOf(view, view.state().catalog().tables().values(), stored);
            });
        } else {
            closeBucket(sink, unused);
        }
        problem.ifPresent(what -> LOG.warn("{}", what));
    }

    private NewCopy copyOfLost(View view) {
        List<Table> lost = lostIn(view.state().catalog());
        problem = Optional.of("Copying %s again: the store has lost a file. Later commits wait for that."
                .formatted(lost.stream().map(Table::name).sorted().collect(Collectors.joining(", "))));
        log.holdCommit(view.state().head().position());
        return copyOf(
                view,
                lost,
                lost.stream().map(table -> log.ids().inMirror(table.schema())).toList());
    }

    private NewCopy copyOf(View view, Collection<Table> tables, List<TableSchema> replaced) {
        return new NewCopy(
                view, tables, replaced, log.ids().renewed(tables, view.state().catalog()));
    }

    private void copyFromView(Function<View, NewCopy> plan) {
        View view = replica.view();
        try {
            setCopy(plan.apply(view));
        } catch (RuntimeException e) {
            view.close();
            throw e;
        }
    }

    /** Its rows keep their time, so that no time and no client's position comes to mean them. */
    private void closeBucket(ChangeSink sink, long position) {
        Head newest = replica.state().head();
        long time = metalog.head()
                .map(entry -> MetalogEntry.decode(entry.payload()).head().commitTimeMicros())
                .filter(micros -> micros > 0)
                .orElse(newest.commitTimeMicros());
        sink.describeDatabase(LogRecord.UNCHUNKED, Superseded.BUCKET.announcement());
        SourceCursor cursor = log.ids().closed().cursorAt(new Head(newest.identity(), position, 0, time));
        sink.commit(LogRecord.UNCHUNKED, cursor.position(), time, () -> cursor);
        sink.drain();
        throw new ResumeRequest("the bucket has gone back, and is closed until every table has been copied");
    }

    /** The replica cannot close while a copy has a view of it. */
    private synchronized void setCopy(@Nullable NewCopy next) {
        Optional.ofNullable(copy).ifPresent(NewCopy::close);
        copy = next;
        if (closed && next != null) {
            next.close();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        setCopy(copy);
    }

    @Override
    public boolean stillLeads() {
        return log.stillLeads();
    }

    @Override
    public Optional<Position> acknowledgedPosition() {
        return log.acknowledgedPosition();
    }

    @Override
    public void published(SourceCursor cursor) {
        log.published(cursor);
    }

    @Override
    public void pendingRows(long rows, Position through) {
        log.pendingRows(rows, through);
    }
}
