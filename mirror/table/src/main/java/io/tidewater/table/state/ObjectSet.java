package io.tidewater.table.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Keys of objects in about 16 bytes each: compressed, and hashed for searching. */
public final class ObjectSet {
    private final byte[] compressed;
    private final long[] hashes;

    private ObjectSet(byte[] compressed) {
        this.compressed = compressed;
        hashes = keys().stream().mapToLong(ObjectSet::hash).sorted().toArray();
    }

    static ObjectSet of(Stream<String> keys) {
        var out = new ByteOutput();
        out.writeList(keys.distinct().toList(), out::writeString);
        return new ObjectSet(Zstd.compress(out.toByteArray()));
    }

    static long hash(String key) {
        return Hashing.farmHashFingerprint64().hashString(key, UTF_8).asLong();
    }

    /** Two keys with one hash could only keep an object from being deleted. */
    boolean hasHash(long hash) {
        return Arrays.binarySearch(hashes, hash) >= 0;
    }

    public List<String> keys() {
        var in = new ByteInput("A list of objects", Zstd.decompress(compressed));
        return in.readList(in::readString);
    }

    void writeTo(ByteOutput out) {
        out.writeSized(compressed);
    }

    static ObjectSet readFrom(ByteInput in) {
        return new ObjectSet(in.readSized());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ObjectSet set && Arrays.equals(compressed, set.compressed);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(compressed);
    }
}
