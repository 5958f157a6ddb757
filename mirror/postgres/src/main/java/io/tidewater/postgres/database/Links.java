package io.tidewater.postgres.database;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;

/** The connections of some background threads. Closing them all is how those threads are stopped. Thread-safe. */
public final class Links implements AutoCloseable {
    private final Database database;
    private final List<Link> open = new ArrayList<>();
    private boolean closed;

    public Links(Database database) {
        this.database = database;
    }

    public Database database() {
        return database;
    }

    public Link connect() {
        return track(database.connect());
    }

    /** A connection on which a statement fails if the server stays silent for so long. */
    public Link connect(Duration patience) {
        return track(database.connect(patience));
    }

    public Link connectForReplication(Map<String, String> driverOptions) {
        return track(database.connectForReplication(driverOptions));
    }

    public Link connectForDecoding(Map<String, String> driverOptions) {
        return track(database.connectForDecoding(driverOptions));
    }

    private synchronized Link track(Link link) {
        if (closed) {
            link.close();
            throw new CancellationException();
        }
        open.removeIf(Link::isClosed);
        open.add(link);
        return link;
    }

    /** Also ends what the server is doing for them. */
    public synchronized void cancelAndClose() {
        open.stream().filter(link -> !link.isClosed()).forEach(Link::cancelAndClose);
        close();
    }

    @Override
    public synchronized void close() {
        closed = true;
        open.forEach(Link::close);
    }
}
