package io.tidewater.source;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidewater.base.Environment;
import io.tidewater.pgwire.server.Backend;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.PgServer;
import io.tidewater.pgwire.server.ScramVerifier;
import io.tidewater.pgwire.server.ServerOptions;
import io.tidewater.pgwire.server.Session;
import io.tidewater.source.commitlog.Entry;
import io.tidewater.source.commitlog.Fragments;
import io.tidewater.source.exec.Plans;
import io.tidewater.source.exec.SourceSession;
import io.tidewater.source.replica.Replica;
import io.tidewater.source.replica.ReplicaFiles;
import io.tidewater.source.storage.BaseRows;
import io.tidewater.source.storage.RowStore;
import io.tidewater.source.txn.Bounds;
import io.tidewater.source.txn.CommitLog;
import io.tidewater.source.txn.TransactionManager;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * Runs {@link RehearsedTraffic} against a throw-away database in this process. A follower never runs the code that
 * serves SQL, and as a new leader it would meet a busy source's whole load with none of that code compiled.
 */
final class SqlRehearsal implements CommitLog, Backend, SourceSession.Host {
    private final Replica replica;
    private final Fragments fragments = new Fragments();
    private final Plans plans = new Plans();
    private final String password = Environment.SYSTEM.newId().toString();
    private final ScramVerifier verifier = ScramVerifier.forPassword(password);
    private final TransactionManager transactionManager;
    private long index;
    private boolean ended;

    private SqlRehearsal(Replica replica) {
        this.replica = replica;
        replica.apply(++index, new Entry.Takeover("rehearsal"));
        transactionManager =
                new TransactionManager(replica, this, new Bounds(Long.MAX_VALUE, Long.MAX_VALUE), Environment.SYSTEM);
    }

    /** Returns how many transactions committed. It removes the directory afterwards. */
    static long run(Path directory, @Nullable SSLContext tls, int transactions, BooleanSupplier goOn)
            throws IOException, SQLException {
        try (Replica replica = ReplicaFiles.open(
                null, directory, rows -> new RowStore(rows, false, BaseRows.NONE), Long.MAX_VALUE, false)) {
            new SqlRehearsal(replica).serve(tls, transactions, goOn);
            return replica.commitsApplied();
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void serve(@Nullable SSLContext tls, int transactions, BooleanSupplier goOn) throws SQLException {
        String loopback = InetAddress.getLoopbackAddress().getHostAddress();
        try (PgServer server = PgServer.start(ServerOptions.on(loopback, 0).withTls(tls), this)) {
            var database = new PGSimpleDataSource();
            database.setServerNames(new String[] {loopback});
            database.setPortNumbers(new int[] {server.port()});
            database.setUser("rehearsal");
            database.setPassword(password);
            database.setPrepareThreshold(1);
            RehearsedTraffic.run(database, transactions, goOn);
        } finally {
            transactionManager.end();
            synchronized (this) {
                ended = true;
            }
        }
    }

    @Override
    public synchronized CompletableFuture<Long> append(Entry entry) {
        if (ended) {
            return CompletableFuture.failedFuture(new IllegalStateException("The rehearsal is over"));
        }
        long positionBefore = 0;
        for (ByteBuffer fragment : Fragments.split(entry)) {
            Entry whole = fragments.add(1, fragment);
            if (whole != null) {
                positionBefore = replica.apply(++index, whole);
            }
        }
        return CompletableFuture.completedFuture(positionBefore);
    }

    @Override
    public boolean stillLeads() {
        return true;
    }

    @Override
    public boolean matchesMetalog() {
        return true;
    }

    @Override
    public Optional<ScramVerifier> verifier(String user) {
        return Optional.of(verifier);
    }

    @Override
    public Session open(Client client) {
        return new SourceSession(client, this, plans);
    }

    @Override
    public TransactionManager transactionManager() {
        return transactionManager;
    }

    @Override
    public boolean isStandby() {
        return false;
    }

    @Override
    public Instant now() {
        return Instant.now();
    }

    @Override
    public long maxRowBytes() {
        return Long.MAX_VALUE;
    }
}
