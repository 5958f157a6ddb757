package io.tidewater.table.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.Json;
import io.tidewater.table.schema.Attributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The {@link Likeness} of each view, function and domain in the shards after the first, as of one record of access. */
public final class Likenesses {
    private record Key(Likeness.Kind kind, String name) {}

    private record Entry(int shard, Likeness likeness) {}

    private final Map<Key, List<Entry>> byName = new HashMap<>();
    private final Map<Long, Likeness> byOid = new HashMap<>();

    /** @param entries those of the topic {@link Likeness#TOPIC} */
    public Likenesses(Attributes entries) {
        entries.values().forEach((key, json) -> {
            Likeness likeness = Json.parse(json.getBytes(UTF_8), Likeness.class);
            int shard = Integer.parseInt(key.substring(0, key.indexOf('.')));
            byName.computeIfAbsent(new Key(likeness.kind(), likeness.name()), _ -> new ArrayList<>())
                    .add(new Entry(shard, likeness));
            byOid.put(likeness.oid(), likeness);
        });
    }

    /** Those of one shard with this name, in any schema. */
    public List<Likeness> named(int shard, Likeness.Kind kind, String name) {
        return entries(kind, name)
                .filter(entry -> entry.shard == shard)
                .map(Entry::likeness)
                .toList();
    }

    /** The oids of a view in all those shards. */
    public List<Long> viewsNamed(String schema, String name) {
        return entries(Likeness.Kind.VIEW, name)
                .map(Entry::likeness)
                .filter(view -> view.schema().equals(schema))
                .map(Likeness::oid)
                .toList();
    }

    public Optional<Likeness> of(long oid) {
        return Optional.ofNullable(byOid.get(oid));
    }

    private Stream<Entry> entries(Likeness.Kind kind, String name) {
        return byName.getOrDefault(new Key(kind, name), List.of()).stream();
    }
}
