package io.tidewater.consensus;

import io.tidewater.base.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Presents a {@link StateMachine} to Ratis, and orders its leadership events among its entries. */
final class MachineAdapter extends BaseStateMachine {
    private final GroupConfig config;
    private final StateMachine machine;
    private final Snapshots snapshots;
    private final IncomingSnapshots incoming;
    private final DurableNames names;
    private final PeerChannels peers;
    private final Consumer<Throwable> onFailure;
    private final Object applying = new Object();
    private volatile RaftServer.@Nullable Division division;
    private volatile @Nullable TermLeadership leadership;
    private volatile boolean paused;
    private volatile LogPosition applied = LogPosition.EMPTY;
    private long restoredIndex;
    private long lastLedTerm;

    MachineAdapter(
            GroupConfig config,
            StateMachine machine,
            Snapshots snapshots,
            IncomingSnapshots incoming,
            DurableNames names,
            PeerChannels peers,
            Consumer<Throwable> onFailure) {
        this.config = config;
        this.machine = machine;
        this.snapshots = snapshots;
        this.incoming = incoming;
        this.names = names;
        this.peers = peers;
        this.onFailure = onFailure;
    }

    /** Null for the group's own entries: configurations, and the empty ones that vouch for a member. */
    static @Nullable Entry toEntry(LogEntryProto entry) {
        ByteString data = entry.getStateMachineLogEntry().getLogData();
        return data.isEmpty() ? null : new Entry(entry.getIndex(), entry.getTerm(), data.asReadOnlyByteBuffer());
    }

    Optional<TermLeadership> leadership() {
        return Optional.ofNullable(leadership).filter(TermLeadership::isActive);
    }

    LogPosition applied() {
        return applied;
    }

    void attach(RaftServer.Division started) {
        division = started;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        restore();
        // Ratis may just have created these, or a killed process have left their names unsynced.
        DurableFiles.sync(RatisSettings.storage(config));
        DurableFiles.sync(config.directory());
        DurableFiles.syncName(config.directory());
    }

    /** Ratis waits for this before each sync of its log, and so before it counts an entry as stored. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            names.beforeSyncingLog();
            return CompletableFuture.completedFuture(null);
        } catch (UncheckedIOException e) {
            return CompletableFuture.failedFuture(e.getCause());
        }
    }

    /** Ratis calls this when it has received a whole snapshot, and is about to put it in place. */
    @Override
    public void pause() {
        try {
            incoming.requireSound();
        } catch (IOException e) {
            throw new UncheckedIOException("The leader's snapshot is refused", e);
        }
        snapshots.suspend();
        try {
            snapshots.syncReceived();
        } catch (IOException e) {
            onFailure.accept(e);
            throw new UncheckedIOException(e);
        }
        paused = true;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    @Override
    public void reinitialize() throws IOException {
        restore();
        paused = false;
    }

    private void restore() throws IOException {
        synchronized (applying) {
            endLeadership();
            restoredIndex = snapshots.restore();
            var latest = snapshots.getLatestSnapshot();
            if (latest != null) {
                setLastAppliedTermIndex(latest.getTermIndex());
                applied = LogPosition.of(latest.getTermIndex());
            }
        }
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public TransactionContext preAppendTransaction(TransactionContext transaction) throws IOException {
        TermLeadership current = leadership;
        if (current == null || !current.mayLog(transaction.getClientRequest())) {
            throw new StateMachineException("The entry belongs to an earlier term", false);
        }
        return transaction;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto logged = transaction.getLogEntry();
        Entry entry = toEntry(logged);
        synchronized (applying) {
            beforeApplying(logged.getTerm(), logged.getIndex());
            byte[] result = entry == null || entry.index() <= restoredIndex ? new byte[0] : applyOrStop(entry);
            advance(logged.getTerm(), logged.getIndex(), logged.getSerializedSize());
            return CompletableFuture.completedFuture(Message.valueOf(UnsafeByteOperations.unsafeWrap(result)));
        }
    }

    /** Ratis goes on to the next entry after a failed future, but stops after an exception. */
    private byte[] applyOrStop(Entry entry) {
        try {
            return machine.apply(entry);
        } catch (IOException | RuntimeException e) {
            onFailure.accept(e);
            throw new IllegalStateException("Could not apply entry " + entry.index(), e);
        }
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        synchronized (applying) {
            beforeApplying(term, index);
            advance(term, index, 0);
            reconcileLeadership();
        }
    }

    private void advance(long term, long index, int bytes) {
        updateLastAppliedTermIndex(term, index);
        applied = new LogPosition(term, index);
        snapshots.onApplied(applied, bytes);
        leadership().ifPresent(current -> current.onApplied(index));
    }

    /** Runs under Ratis's lock, so the state machine hears of it later, from {@link #reconcileLeadership}. */
    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        leadership().ifPresent(TermLeadership::resign);
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        onFailure.accept(cause);
    }

    /**
     * Brings the state machine's idea of who leads in line with Ratis's.
     *
     * @return whether Ratis still leads a term that we have resigned
     */
    boolean reconcileLeadership() {
        RaftServer.Division server = division;
        if (server == null) {
            return false;
        }
        synchronized (applying) {
            long term = server.getInfo().getCurrentTerm();
            boolean leading = server.getInfo().isLeaderReady() && applied.term() == term;
            TermLeadership current = leadership;
            if (current != null && !(leading && current.isActive() && current.term() == term)) {
                endLeadership();
            }
            if (leading && term > lastLedTerm) {
                lastLedTerm = term;
                var started = new TermLeadership(config, server, peers, applied);
                leadership = started;
                machine.leadershipStarted(started);
            }
            return leading && leadership == null;
        }
    }

    private void beforeApplying(long term, long index) {
        if (term > lastLedTerm) {
            endLeadership();
        }
        try {
            snapshots.beforeApplying(new LogPosition(term, index));
        } catch (IOException e) {
            onFailure.accept(e);
            throw new UncheckedIOException(e);
        }
    }

    private void endLeadership() {
        TermLeadership current = leadership;
        if (current != null) {
            leadership = null;
            current.resign();
            machine.leadershipEnded(current);
        }
    }

    /** Ends any leadership and starts no other. */
    void detach() {
        synchronized (applying) {
            lastLedTerm = Long.MAX_VALUE;
            endLeadership();
        }
    }
}
