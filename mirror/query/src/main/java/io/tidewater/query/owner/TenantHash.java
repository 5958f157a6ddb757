package io.tidewater.query.owner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.tidewater.base.peer.Standing;
import io.tidewater.table.codec.Words;
import io.tidewater.table.schema.Value;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** A tenant's place among the nodes. It goes by the value alone, so it is the same for all of the tenant's tables. */
public record TenantHash(long bits) {
    /** A number is the same tenant in an integer of any width, and as text. */
    public static TenantHash of(Value tenant) {
        return new TenantHash(Words.mix(
                switch (tenant) {
                    case Value.OfLong(long number) -> number;
                    case Value.OfBytes(byte[] bytes) -> {
                        Long number = Longs.tryParse(new String(bytes, ISO_8859_1));
                        yield number != null
                                ? number
                                : Hashing.farmHashFingerprint64()
                                        .hashBytes(bytes)
                                        .asLong();
                    }
                }));
    }

    /** A run for a few tenants goes by one of them, whatever their order. */
    static Optional<TenantHash> ofAny(List<Value> tenants) {
        return tenants.stream().map(TenantHash::of).min(Comparator.comparingLong(TenantHash::bits));
    }

    /** The nodes with the highest claims own it. So a node that comes or goes moves no tenant between two others. */
    long claimOf(String node) {
        return Words.mix(bits ^ Words.mix(node.hashCode()));
    }

    /** How many of the rivals have a higher claim. */
    int rankOf(String node, List<String> rivals) {
        long own = claimOf(node);
        return (int) rivals.stream().filter(rival -> claimOf(rival) > own).count();
    }

    /** A node takes its tenants over by rising step, and has this one once its {@link Standing#share} is greater. */
    int step() {
        return Math.floorMod(bits >> Integer.SIZE, Standing.WHOLE_SHARE);
    }
}
