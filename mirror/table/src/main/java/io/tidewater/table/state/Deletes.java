package io.tidewater.table.state;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.vector.Mask;
import java.util.Optional;

/**
 * The hidden rows of a target file, in two parts with no row in common. Versions log new deletes as deltas, which gather
 * in {@code recent} until the committer stores them. {@link DeleteVectors} gives the whole mask.
 */
public record Deletes(Optional<Stored> stored, Mask recent) {
    public static final Deletes NONE = of(Mask.NONE);

    /** A mask of {@code count} rows, kept outside the log and read only when needed. */
    public record Stored(Extent extent, int count) {
        public static byte[] encode(Mask mask) {
            ByteOutput out = new ByteOutput();
            mask.writeTo(out);
            return out.toChecksummedBytes();
        }

        public Mask decode(byte[] bytes) {
            return Mask.readFrom(ByteInput.ofStored("A delete vector", extent.object(), bytes));
        }

        void writeTo(ByteOutput out) {
            extent.writeTo(out);
            out.writeVarLong(count);
        }

        static Stored readFrom(ByteInput in) {
            return new Stored(Extent.readFrom(in), in.readVarInt());
        }
    }

    public static Deletes of(Mask rows) {
        return new Deletes(Optional.empty(), rows);
    }

    /** It only ever grows, so it also tells one state of a file's deletes from another. */
    public int count() {
        return stored.map(Stored::count).orElse(0) + recent.count();
    }

    public Deletes plus(Mask rows) {
        return new Deletes(stored, recent.union(rows));
    }

    public void writeTo(ByteOutput out) {
        out.writeList(stored.stream().toList(), vector -> vector.writeTo(out));
        recent.writeTo(out);
    }

    public static Deletes readFrom(ByteInput in) {
        return new Deletes(in.readList(() -> Stored.readFrom(in)).stream().findFirst(), Mask.readFrom(in));
    }
}
