package io.tidewater.iceberg;

import io.tidewater.base.ClientWaits;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Runs each request on a thread of its own, and hangs up on clients that keep theirs waiting. Only a few requests work at
 * once, and one that waits for its client is not among them, so no client can hold up another.
 */
final class Visits implements Executor {
    /**
     * @param usual for a whole request to arrive, and for each part of a reply to be taken
     * @param download for each part of a file. An engine keeps a file open while it works on what it has read.
     * @param crowded the same while other downloads wait for memory
     * @param mostWaiting downloads aside. Beyond so many, the longest wait ends at once.
     */
    record Patience(Duration usual, Duration download, Duration crowded, int mostWaiting) {
        static final Patience DEFAULT =
                new Patience(Duration.ofSeconds(30), Duration.ofMinutes(10), Duration.ofSeconds(10), 512);
    }

    private static final int MOST_WORKING = 32;
    /** The JDK's server keeps a buffer of twice the largest write for as long as a connection lives. */
    private static final int WRITE_BYTES = 32 << 10;

    private static final ScopedValue<Visit> CURRENT = ScopedValue.newInstance();

    private final Allowance downloadMemory;
    private final Semaphore working = new Semaphore(MOST_WORKING, true);
    private final ClientWaits waits;
    private final ClientWaits downloadWaits;

    Visits(Patience patience, Allowance downloadMemory) {
        this.downloadMemory = downloadMemory;
        waits = new ClientWaits(patience::usual, patience.mostWaiting());
        downloadWaits = new ClientWaits(
                () -> downloadMemory.isAwaited() ? patience.crowded() : patience.download(), Integer.MAX_VALUE);
    }

    /** The request of the calling thread. */
    static Visit current() {
        return CURRENT.get();
    }

    @Override
    public void execute(Runnable request) {
        Thread.ofVirtual().name("catalog").start(() -> {
            var visit = new Visit();
            try {
                visit.awaitClient();
                ScopedValue.where(CURRENT, visit).run(request);
            } finally {
                visit.rest();
            }
        });
    }

    /** One request, which at any time works, waits for its client, or does neither. */
    final class Visit {
        private boolean works;

        void work() throws IOException {
            rest();
            try {
                working.acquire();
            } catch (InterruptedException _) {
                throw new InterruptedIOException("The client took too long");
            }
            works = true;
        }

        void awaitClient() {
            rest();
            waits.begin();
        }

        /** Room for one piece of a file: as much as is wanted while there is plenty, and otherwise the least. */
        Allowance.Held downloadMemory(int wanted, int least) {
            rest();
            return downloadMemory.take(downloadMemory.isMostlyFree() ? wanted : Math.min(wanted, least));
        }

        void reply(OutputStream body, byte[] bytes) throws IOException {
            write(waits, body, bytes);
        }

        void download(OutputStream body, byte[] bytes) throws IOException {
            write(downloadWaits, body, bytes);
        }

        private void write(ClientWaits kind, OutputStream body, byte[] bytes) throws IOException {
            for (int at = 0; at < bytes.length; at += WRITE_BYTES) {
                rest();
                kind.begin();
                body.write(bytes, at, Math.min(WRITE_BYTES, bytes.length - at));
            }
        }

        private void rest() {
            waits.end();
            downloadWaits.end();
            if (works) {
                works = false;
                working.release();
            }
        }
    }
}
