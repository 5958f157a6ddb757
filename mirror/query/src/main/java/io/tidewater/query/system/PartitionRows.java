package io.tidewater.query.system;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.tidewater.base.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes how some tables are partitioned. */
record PartitionRows(List<MirroredPartition> partitions) {
    private static final Map<String, String> STRATEGIES =
            Map.of("FOR VALUES IN", "LIST", "FOR VALUES FROM", "RANGE", "FOR VALUES WITH", "HASH");

    private record Key(String strategy, List<Integer> numbers, List<String> names) {}

    void addInherits(SystemRows out) {
        partitions.forEach(partition -> out.add()
                .with("inhrelid", partition.oid())
                .with("inhparent", ancestors(partition).get(1))
                .with("inhseqno", 1)
                .with("inhdetachpending", false));
    }

    Set<Long> parents() {
        return partitions.stream().map(partition -> ancestors(partition).get(1)).collect(Collectors.toSet());
    }

    void addPartitionedTables(SystemRows out) {
        keys().forEach((oid, key) -> out.add()
                .with("partrelid", oid)
                .with("partstrat", Ascii.toLowerCase(key.strategy().charAt(0)))
                .with("partnatts", key.numbers().size())
                .with("partattrs", key.numbers()));
    }

    /** A JSON object that maps the id of each partitioned table to its key as it prints. */
    String keyDirectory() {
        return Json.text(Maps.transformValues(keys(), key -> key.strategy() + " " + ForeignKeyRows.list(key.names())));
    }

    void addAncestors(SystemRows out) {
        partitions.forEach(partition -> out.add().with("oid", partition.oid()).with("ancestors", ancestors(partition)));
    }

    /** By the id of each partitioned table, as far as the bounds of its partitions tell. */
    private Map<Long, Key> keys() {
        Map<Long, Key> keys = new HashMap<>();
        for (MirroredPartition partition : partitions) {
            List<Integer> numbers = partition.source().columns();
            partition
                    .source()
                    .bound()
                    .map(bound -> STRATEGIES.get(bound.replaceFirst("(?s) \\(.*", "")))
                    .ifPresent(strategy -> keys.computeIfAbsent(
                            ancestors(partition).get(1),
                            _ -> new Key(
                                    strategy, partition.keyOfParent(), CatalogRows.names(partition.table(), numbers))));
        }
        return keys;
    }

    /** From the partition itself up to its table. */
    private static List<Long> ancestors(MirroredPartition partition) {
        return Stream.concat(
                        partition.line().stream().map(MirroredPartition::oid),
                        Stream.of(CatalogRows.Part.TABLE.oid(partition.table())))
                .toList();
    }
}
