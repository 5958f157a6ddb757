package io.tidewater.postgres.connection;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;

/** The connections of some background threads. Closing them all is how those threads are stopped. Thread-safe. */
public final class SourceConnections implements AutoCloseable {
    private final SourceDatabase database;
    private final List<SourceConnection> open = new ArrayList<>();
    private boolean closed;

    public SourceConnections(SourceDatabase database) {
        this.database = database;
    }

    public SourceDatabase database() {
        return database;
    }

    public SourceConnection connect() {
        return track(database.connect());
    }

    /** A connection on which a statement fails if the server stays silent for so long. */
    public SourceConnection connect(Duration patience) {
        return track(database.connect(patience));
    }

    public SourceConnection connectForReplication(Map<String, String> driverOptions) {
        return track(database.connectForReplication(driverOptions));
    }

    public SourceConnection connectForDecoding(Map<String, String> driverOptions) {
        return track(database.connectForDecoding(driverOptions));
    }

    private synchronized SourceConnection track(SourceConnection link) {
        if (closed) {
            link.close();
            throw new CancellationException();
        }
        open.removeIf(SourceConnection::isClosed);
        open.add(link);
        return link;
    }

    /** Also ends what the server is doing for them. */
    public synchronized void cancelAndClose() {
        open.stream().filter(link -> !link.isClosed()).forEach(SourceConnection::cancelAndClose);
        close();
    }

    @Override
    public synchronized void close() {
        closed = true;
        open.forEach(SourceConnection::close);
    }
}
