package io.tidewater.table.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Some tables of all shards, by their own ids, their names and their united tables. Lists come in the order of the shards. */
final class ShardTables {
    private static final Comparator<ShardTable> BY_SHARD = Comparator.comparingInt(ShardTable::shard)
            .thenComparingInt(member -> member.own().id());

    private final Map<Integer, ShardTable> byId = new TreeMap<>();
    private final SetMultimap<Integer, Integer> byTable = HashMultimap.create();
    private final SetMultimap<List<String>, Integer> byName = HashMultimap.create();

    void put(ShardTable member) {
        int id = member.own().id();
        remove(id);
        byId.put(id, member);
        byTable.put(member.table(), id);
        byName.put(member.name(), id);
    }

    void remove(int ownTable) {
        ShardTable old = byId.remove(ownTable);
        if (old != null) {
            byTable.remove(old.table(), ownTable);
            byName.remove(old.name(), ownTable);
        }
    }

    Optional<ShardTable> get(int ownTable) {
        return Optional.ofNullable(byId.get(ownTable));
    }

    List<ShardTable> ofShard(int shard) {
        return byId.values().stream().filter(member -> member.shard() == shard).toList();
    }

    List<ShardTable> in(int table) {
        return listed(byTable.get(table));
    }

    List<ShardTable> named(List<String> name) {
        return listed(byName.get(name));
    }

    private List<ShardTable> listed(Set<Integer> ids) {
        return ids.stream()
                .map(id -> requireNonNull(byId.get(id)))
                .sorted(BY_SHARD)
                .toList();
    }
}
