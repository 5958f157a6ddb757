package io.tidewater.source.commitlog;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.tidewater.source.storage.RowBatch.Span;
import io.tidewater.table.codec.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** Compresses a {@link Block}'s changes. Contexts and buffers are used again, since fresh memory is in no processor's cache. */
final class BlockCodec {
    private static final int LEVEL = 1;
    private static final int KEPT_BYTES = 256 << 10;
    private static final Queue<Compressor> COMPRESSORS = new ArrayBlockingQueue<>(16);
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ArrayBlockingQueue<>(16);

    private static final class Compressor {
        final ZstdCompressCtx context = new ZstdCompressCtx().setLevel(LEVEL);
        final byte[] plain = new byte[KEPT_BYTES];
        final byte[] compressed = new byte[KEPT_BYTES];

        Span compress(List<Span> changes) {
            Span all = changes.size() == 1 ? changes.getFirst() : join(changes);
            int bound = (int) Zstd.compressBound(all.length());
            boolean small = bound <= KEPT_BYTES;
            byte[] out = small ? compressed : new byte[bound];
            int length = context.compressByteArray(out, 0, out.length, all.array(), all.offset(), all.length());
            return new Span(small ? Arrays.copyOf(out, length) : out, 0, length);
        }

        private Span join(List<Span> changes) {
            int bytes = changes.stream().mapToInt(Span::length).sum();
            ByteBuffer joined = ByteBuffer.wrap(bytes <= KEPT_BYTES ? plain : new byte[bytes]);
            changes.forEach(run -> joined.put(run.array(), run.offset(), run.length()));
            return new Span(joined.array(), 0, bytes);
        }
    }

    private BlockCodec() {}

    static Span compress(List<Span> changes) {
        Compressor compressor = Objects.requireNonNullElseGet(COMPRESSORS.poll(), Compressor::new);
        Span compressed = compressor.compress(changes);
        if (!COMPRESSORS.offer(compressor)) {
            compressor.context.close();
        }
        return compressed;
    }

    static byte[] decompress(Span compressed, int plainBytes) {
        byte[] plain = new byte[plainBytes];
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        try {
            int length = context.decompressByteArray(
                    plain, 0, plain.length, compressed.array(), compressed.offset(), compressed.length());
            if (length != plain.length) {
                throw new CorruptDataException(EntryCodec.NAME + " is damaged: a block is shorter than its records");
            }
            return plain;
        } catch (ZstdException e) {
            throw new CorruptDataException(
                    EntryCodec.NAME + " is damaged: a block does not decompress: " + e.getMessage());
        } finally {
            if (!DECOMPRESSORS.offer(context)) {
                context.close();
            }
        }
    }
}
