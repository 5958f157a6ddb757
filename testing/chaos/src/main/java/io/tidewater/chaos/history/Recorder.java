package io.tidewater.chaos.history;

import io.tidewater.base.Json;
import io.tidewater.base.UserError;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Writes a history as it happens, one JSON object a line, and keeps its clock. */
public final class Recorder implements AutoCloseable {
    private final BufferedWriter file;
    private final Path path;
    private final long origin;
    private final List<Recorder> further = new ArrayList<>();
    private boolean closed;

    public Recorder(Path path) {
        this(path, System.nanoTime());
    }

    private Recorder(Path path, long origin) {
        this.path = path;
        this.origin = origin;
        try {
            file = Files.newBufferedWriter(path);
        } catch (IOException e) {
            throw new UserError("Cannot write the history %s: %s".formatted(path, e), e);
        }
    }

    /** For the history of a further source, which has the same clock and gets the same faults. It closes with this one. */
    public synchronized Recorder of(String source) {
        further.add(new Recorder(path.resolveSibling("history-%s.jsonl".formatted(source)), origin));
        return further.getLast();
    }

    /** Its own, and then those of further sources. */
    public synchronized List<Path> files() {
        return Stream.concat(Stream.of(this), further.stream())
                .map(each -> each.path)
                .toList();
    }

    public long now() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - origin);
    }

    public synchronized void add(Event event) {
        if (event instanceof Event.Injected || event instanceof Event.Tolerated) {
            further.forEach(other -> other.add(event));
        }
        try {
            if (!closed) {
                file.write(Json.text(event) + "\n");
                file.flush();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        for (Recorder other : further) {
            other.close();
        }
        file.close();
    }
}
