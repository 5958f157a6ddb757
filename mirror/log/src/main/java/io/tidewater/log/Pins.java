package io.tidewater.log;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.tidewater.base.Environment;
import io.tidewater.objects.Listing;
import io.tidewater.objects.ObjectInfo;
import io.tidewater.objects.ObjectStore;
import io.tidewater.objects.Retries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The slots that readers have asked cleanup to spare, as empty objects named {@code <holder>/<first>-<last>}. Only those
 * that start latest count for each holder. So a dead reader, which nobody can tell from a paused one, leaves one range.
 */
final class Pins {
    private static final int PAGE = 1000;

    /** @param outdated the keys of pins that no longer count */
    record Survey(RangeSet<Long> spared, List<String> outdated) {}

    private record Stored(String key, String holder, Range<Long> slots) {}

    private final ObjectStore store;
    private final Environment environment;
    private final String prefix;
    private final Listing keys;

    Pins(ObjectStore store, Environment environment, String chain) {
        this.store = store;
        this.environment = environment;
        this.prefix = "pins/" + chain + "/";
        keys = new Listing(environment, store, prefix, ".+/\\d{20}-\\d{20}");
    }

    void add(String holder, Range<Long> slots) {
        // A holder's keys ascend, so a listing that misses a pin which was just deleted meets its successor.
        String key = "%s%s/%s-%s"
                .formatted(prefix, holder, Chain.padded(slots.lowerEndpoint()), Chain.padded(slots.upperEndpoint()));
        Retries.createUnique(environment, store, key, new byte[0]);
    }

    /** It tries each request once, since the store may be stopping too. */
    void removeBefore(String holder, long slot) {
        store.list(prefix + holder + "/", "", PAGE).stream()
                .map(ObjectInfo::key)
                .filter(keys::isOwn)
                .map(this::parse)
                .filter(pin -> pin.slots.lowerEndpoint() < slot)
                .forEach(pin -> store.delete(pin.key));
    }

    Survey survey() {
        List<Stored> all = keys.all().stream().map(this::parse).toList();
        Map<String, Long> latestStart = new HashMap<>();
        all.forEach(pin -> latestStart.merge(pin.holder, pin.slots.lowerEndpoint(), Math::max));
        List<Range<Long>> spared = new ArrayList<>();
        List<String> outdated = new ArrayList<>();
        for (Stored pin : all) {
            if (pin.slots.lowerEndpoint().equals(latestStart.get(pin.holder))) {
                spared.add(pin.slots);
            } else {
                outdated.add(pin.key);
            }
        }
        return new Survey(ImmutableRangeSet.unionOf(spared), outdated);
    }

    private Stored parse(String key) {
        int slash = key.lastIndexOf('/');
        List<String> ends = Splitter.on('-').splitToList(key.substring(slash + 1));
        return new Stored(
                key,
                key.substring(0, slash),
                Range.closed(Long.parseLong(ends.getFirst()), Long.parseLong(ends.getLast())));
    }
}
