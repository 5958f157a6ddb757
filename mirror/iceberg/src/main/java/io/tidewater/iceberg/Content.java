package io.tidewater.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Bytes;
import io.tidewater.base.Environment;
import io.tidewater.base.HeapShare;
import io.tidewater.objects.ObjectStore;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.CheckedRanges;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.Redaction;
import io.tidewater.table.state.Extent;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** The bytes behind one of an Iceberg table's file names. */
sealed interface Content {
    int length();

    byte[] read(Environment environment, ObjectStore store, int offset, int count);

    /** Where the bucket has the file, if a client may read it as it is there. */
    default Optional<Extent> inBucket(Environment environment, ObjectStore store) {
        return Optional.empty();
    }

    /** Metadata and deletion vectors, which exist only here. */
    record Derived(byte[] bytes) implements Content {
        @Override
        public int length() {
            return bytes.length;
        }

        @Override
        public byte[] read(Environment environment, ObjectStore store, int offset, int count) {
            return Arrays.copyOfRange(bytes, offset, offset + count);
        }
    }

    /** A Parquet file in the bucket, which may be a range of a pack. */
    record Stored(DataFile file) implements Content {
        private static final Cache<DataFile, CheckedRanges> RECENT = Caffeine.newBuilder()
                .weakKeys()
                .maximumWeight(Math.min(32 << 20, HeapShare.ICEBERG_FOOTERS.bytes() / 2))
                .weigher((DataFile _, CheckedRanges ranges) -> ranges.retainedBytes())
                .build();

        @Override
        public int length() {
            return file.length();
        }

        @Override
        public byte[] read(Environment environment, ObjectStore store, int offset, int count) {
            ByteSource source = ByteSource.of(environment, store, file);
            return RECENT.get(file, _ -> new CheckedRanges(file, source)).read(source, offset, count);
        }

        @Override
        public Optional<Extent> inBucket(Environment environment, ObjectStore store) {
            return Optional.of(new Extent(file.object(), file.offset(), file.length()));
        }
    }

    /** A Parquet file in the bucket that may hold columns which the table no longer has, or bounds of UUIDs. */
    record Redacted(DataFile file, Set<Integer> keptColumnIds) implements Content {
        private static final Cache<Redacted, Redaction> RECENT = Caffeine.newBuilder()
                .weakKeys()
                .maximumWeight(Math.min(32 << 20, HeapShare.ICEBERG_FOOTERS.bytes() / 2))
                .weigher((Redacted _, Redaction redaction) -> 2 * redaction.tail().length)
                .build();

        @Override
        public int length() {
            return file.length();
        }

        @Override
        public byte[] read(Environment environment, ObjectStore store, int offset, int count) {
            byte[] bytes = new Stored(file).read(environment, store, offset, count);
            redaction(ByteSource.of(environment, store, file)).applyTo(bytes, offset);
            return bytes;
        }

        @Override
        public Optional<Extent> inBucket(Environment environment, ObjectStore store) {
            return redaction(ByteSource.of(environment, store, file)).isNeeded()
                    ? Optional.empty()
                    : Optional.of(new Extent(file.object(), file.offset(), file.length()));
        }

        private Redaction redaction(ByteSource source) {
            return RECENT.get(this, _ -> Redaction.keeping(keptColumnIds, file, source));
        }
    }

    /** A file that fails whenever it is read, so that only a reader whose filter passes over it goes on. */
    record Refused(int length, String type, String message) implements Content {
        @Override
        public byte[] read(Environment environment, ObjectStore store, int offset, int count) {
            throw new Refusal(HttpURLConnection.HTTP_BAD_REQUEST, type, message);
        }
    }

    /** The start of one file, with other bytes after it. */
    record Extended(Content start, int startLength, Content rest) implements Content {
        @Override
        public int length() {
            return startLength + rest.length();
        }

        @Override
        public byte[] read(Environment environment, ObjectStore store, int offset, int count) {
            int early = Math.clamp((long) startLength - offset, 0, count);
            if (early == count) {
                return start.read(environment, store, offset, count);
            }
            byte[] late = rest.read(environment, store, offset + early - startLength, count - early);
            return early == 0 ? late : Bytes.concat(start.read(environment, store, offset, early), late);
        }
    }

    /** A Parquet file, or its end, that is made again, to the same bytes, whenever it is not among those read last. */
    record Rewritten(int length, Supplier<byte[]> rewrite) implements Content {
        private static final Cache<Rewritten, byte[]> RECENT = Caffeine.newBuilder()
                .executor(Runnable::run)
                // The heap has no share for them.
                .softValues()
                .maximumWeight(Runtime.getRuntime().maxMemory() / 8)
                .weigher((Rewritten file, byte[] _) -> file.length)
                .expireAfterAccess(Duration.ofMinutes(1))
                .build();

        @Override
        public byte[] read(Environment environment, ObjectStore store, int offset, int count) {
            return Arrays.copyOfRange(RECENT.get(this, _ -> rewrite.get()), offset, offset + count);
        }
    }
}
