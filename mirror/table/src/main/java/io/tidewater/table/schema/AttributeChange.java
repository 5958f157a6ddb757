package io.tidewater.table.schema;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.source.SourceAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Turns one set of attributes into another.
 *
 * @param removed the names that go; absent if all do
 */
public record AttributeChange(Attributes set, Optional<List<String>> removed) {
    public static AttributeChange replacingAll(Attributes now) {
        return new AttributeChange(now, Optional.empty());
    }

    public static AttributeChange setting(String name, String value) {
        return between(Attributes.NONE, Attributes.of(Map.of(name, value)));
    }

    public static AttributeChange between(Attributes before, Attributes now) {
        Map<String, String> set = new TreeMap<>();
        List<String> removed = new ArrayList<>();
        // Both are sorted, and a database may have hundreds of thousands.
        List<String> oldNames = before.values().keySet().asList();
        List<String> oldValues = before.values().values().asList();
        int old = 0;
        for (Map.Entry<String, String> entry : now.values().entrySet()) {
            String name = entry.getKey();
            while (old < oldNames.size() && oldNames.get(old).compareTo(name) < 0) {
                removed.add(oldNames.get(old++));
            }
            boolean existed = old < oldNames.size() && oldNames.get(old).equals(name);
            if (!existed || !oldValues.get(old++).equals(entry.getValue())) {
                set.put(name, entry.getValue());
            }
        }
        removed.addAll(oldNames.subList(old, oldNames.size()));
        return new AttributeChange(Attributes.of(set), Optional.of(List.copyOf(removed)));
    }

    public Attributes applyTo(Attributes before) {
        if (removed.isEmpty()) {
            // A source replaces only what is its own.
            return SourceAttributes.withOthers(set, before)
                    .withTopic(ClockFall.TOPIC, before.topic(ClockFall.TOPIC))
                    .withTopic(Downtime.TOPIC, before.topic(Downtime.TOPIC));
        }
        Map<String, String> now = new TreeMap<>(before.values());
        removed.get().stream()
                .flatMap(name -> SourceAttributes.meantBy(name, before))
                .forEach(now::remove);
        now.putAll(set.values());
        now.putAll(SourceAttributes.ofOthersAmong(this, before));
        return Attributes.of(now);
    }

    public void writeTo(ByteOutput out) {
        set.writeTo(out);
        removed.ifPresent(names -> out.writeList(names, out::writeString));
    }

    /** @param partial whether {@link #removed} was present */
    public static AttributeChange readFrom(ByteInput in, boolean partial) {
        return new AttributeChange(
                Attributes.readFrom(in), partial ? Optional.of(in.readList(in::readString)) : Optional.empty());
    }
}
