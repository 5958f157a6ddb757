package io.tidewater.query.shed;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one block through to the disk. An idle node does so too, and thus knows if it shares a slow disk with a busy one. */
final class DiskProbe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final int BLOCK_BYTES = 4096;

    private final Semaphore due = new Semaphore(0);
    private final Thread thread;
    private volatile @Nullable Long begunNanos;

    DiskProbe(Path folder) {
        thread = Thread.ofPlatform().name("probe-disk").daemon().start(() -> run(folder.resolve("probe")));
    }

    /** Returns at once. */
    void begin() {
        due.release();
    }

    /** Of the probe that is under way, or zero. */
    Duration waited() {
        Long begun = begunNanos;
        return begun == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - begun);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run(Path path) {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        try (FileChannel file = FileChannel.open(path, CREATE, WRITE, DSYNC, DELETE_ON_CLOSE)) {
            while (true) {
                due.acquire();
                due.drainPermits();
                begunNanos = System.nanoTime();
                file.write(block.clear(), 0);
                begunNanos = null;
            }
        } catch (IOException e) {
            LOG.info("This node will not notice if its disk is slow: {}", e.toString());
        } catch (InterruptedException _) {
            // The node is stopping.
        } finally {
            begunNanos = null;
        }
    }
}
