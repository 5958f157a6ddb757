package io.tidewater.engine.worker;

import io.tidewater.engine.duckdb.DuckChunk;
import io.tidewater.engine.duckdb.RowSource;
import io.tidewater.engine.duckdb.SharedChunks;
import io.tidewater.engine.worker.WorkerProtocol.Need;
import io.tidewater.engine.worker.WorkerProtocol.Then;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** In the worker, a scan that the node runs. A thread waits while its block is filled, so the two use one core between them. */
record FedSource(LinkPool node, long run, int scan, long estimatedRows) implements RowSource {
    /** Blocks start small and grow, so that a {@code LIMIT} reads little more than it needs. */
    private static final int GROWTH = 4;

    private static final int MOST_CHUNKS = 256;
    private static final AtomicLong PASSES = new AtomicLong();

    /** The node knows why. */
    static final class Failed extends RuntimeException {
        private static final long serialVersionUID = 1;

        Failed() {
            super(null, null, false, false);
        }
    }

    @Override
    public Pass open(int[] columns) {
        long pass = PASSES.incrementAndGet();
        int parallelism = node.call(link -> {
            link.writeChoice(Need.OPEN_PASS)
                    .writeLong(run)
                    .writeLong(pass)
                    .writeLong(scan)
                    .writeInts(columns)
                    .flush();
            return link.readInt();
        });
        if (parallelism < 0) {
            throw new Failed();
        }
        return new Pass() {
            @Override
            public int parallelism() {
                return parallelism;
            }

            @Override
            public Reader newReader() {
                return new BlockReader(pass);
            }

            @Override
            public void close() {
                tellNode(() -> node.call(link -> {
                    link.writeChoice(Need.CLOSE_PASS)
                            .writeLong(run)
                            .writeLong(pass)
                            .flush();
                    return pass;
                }));
            }
        };
    }

    /** For DuckDB's destructors, through which nothing may be thrown. */
    private static void tellNode(Runnable message) {
        try {
            message.run();
        } catch (Link.Broken _) {
            Worker.end("it cannot reach its node");
        }
    }

    /** Holds a link from its first block to its last, since DuckDB reads the strings where they lie. */
    private final class BlockReader implements Reader {
        private final long pass;
        private final Queue<long[]> block = new ArrayDeque<>();
        private @Nullable Link link;
        private int wantedChunks = 1;
        private Then after = Then.PAUSE;
        private boolean reusable = true;

        BlockReader(long pass) {
            this.pass = pass;
        }

        @Override
        public int fill(DuckChunk chunk) {
            if (block.isEmpty() && after == Then.PAUSE) {
                readBlock();
            }
            if (!block.isEmpty()) {
                return SharedChunks.read(block.remove(), chunk);
            }
            close();
            if (after == Then.FAILED) {
                throw new Failed();
            }
            return 0;
        }

        @Override
        public void close() {
            Link held = link;
            link = null;
            if (held != null) {
                tellNode(() -> {
                    if (reusable && after == Then.PAUSE) {
                        held.writeChoice(Need.NO_MORE).flush();
                    }
                    node.giveBack(held, reusable);
                });
            }
        }

        private void readBlock() {
            reusable = false;
            if (link == null) {
                link = node.borrow();
                long[] memory = link.chunks().name();
                link.writeChoice(Need.OPEN_READER)
                        .writeLong(run)
                        .writeLong(pass)
                        .writeLongs(memory);
            }
            link.writeChoice(Need.BLOCK).writeLong(wantedChunks).flush();
            block.addAll(link.readList(link::readLongs));
            after = link.readChoice(Then.class);
            reusable = !link.readBoolean();
            wantedChunks = Math.min(GROWTH * wantedChunks, MOST_CHUNKS);
        }
    }
}
