package io.tidewater.table.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Zstandard at level 1. Its native contexts cost more to make than a small page does to compress, so they are pooled. */
public final class Compression {
    private static final int LEVEL = 1;
    private static final int POOLED_CONTEXTS = 64;
    private static final Queue<ZstdCompressCtx> COMPRESSORS = new ArrayBlockingQueue<>(POOLED_CONTEXTS);
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ArrayBlockingQueue<>(POOLED_CONTEXTS);

    private Compression() {}

    public static ByteOutput compress(ByteOutput page) {
        ByteOutput out = new ByteOutput(Math.toIntExact(Zstd.compressBound(page.size())));
        ZstdCompressCtx context = borrow(COMPRESSORS, () -> new ZstdCompressCtx().setLevel(LEVEL));
        try {
            out.resize(context.compressByteArray(out.array(), 0, out.array().length, page.array(), 0, page.size()));
            return out;
        } finally {
            giveBack(COMPRESSORS, context, ZstdCompressCtx::close);
        }
    }

    public static void decompress(byte[] source, int start, int length, byte[] target, int targetLength) {
        ZstdDecompressCtx context = borrow(DECOMPRESSORS, ZstdDecompressCtx::new);
        try {
            context.decompressByteArray(target, 0, targetLength, source, start, length);
        } finally {
            giveBack(DECOMPRESSORS, context, ZstdDecompressCtx::close);
        }
    }

    private static <T> T borrow(Queue<T> pool, Supplier<T> create) {
        T context = pool.poll();
        return context == null ? create.get() : context;
    }

    private static <T> void giveBack(Queue<T> pool, T context, Consumer<T> close) {
        if (!pool.offer(context)) {
            close.accept(context);
        }
    }
}
