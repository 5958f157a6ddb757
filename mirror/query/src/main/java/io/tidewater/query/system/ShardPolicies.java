package io.tidewater.query.system;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.RowSecurity;
import io.tidewater.table.schema.SourceFunction;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Makes one set of policies of those that each shard has for a table. One that all have alike is applied once, as on one source. */
final class ShardPolicies {
    /** @param renamed the relations and columns that the condition calls otherwise than the mirror does now */
    private record Meaning(boolean permissive, String condition, Set<SourceFunction.Ref> calls, Set<Object> renamed) {}

    private static final Relation.Name NO_TABLE = new Relation.Name("", "");

    /** Stands in where no policy holds. */
    private static final RowSecurity.Policy OPEN = new RowSecurity.Policy(
            "", true, "true", new Relation.Bound(NO_TABLE, NO_TABLE, List.of()), List.of(), List.of());

    private ShardPolicies() {}

    /** @param byShard empty for one in which the reader is exempt */
    static Optional<RowSecurity> united(Map<String, Optional<RowSecurity>> byShard) {
        List<RowSecurity> secured =
                byShard.values().stream().flatMap(Optional::stream).toList();
        if (secured.isEmpty()) {
            return Optional.empty();
        }
        Map<Meaning, RowSecurity.Policy> policies = new LinkedHashMap<>();
        SetMultimap<Meaning, String> holders = LinkedHashMultimap.create();
        byShard.forEach((shard, security) -> {
            for (RowSecurity.Policy policy : security.map(RowSecurity::policies).orElse(List.of(OPEN))) {
                policies.putIfAbsent(meaningOf(policy), policy);
                holders.put(meaningOf(policy), shard);
            }
        });
        return Optional.of(new RowSecurity(
                secured.getFirst().role(),
                policies.entrySet().stream()
                        .map(it -> holders.get(it.getKey()).size() == byShard.size()
                                ? it.getValue()
                                : it.getValue().in(List.copyOf(holders.get(it.getKey()))))
                        .toList()));
    }

    private static Meaning meaningOf(RowSecurity.Policy policy) {
        Set<Object> renamed = new HashSet<>();
        for (Relation.Bound input : policy.inputs()) {
            renamed.add(List.of(input.then(), input.now()));
            input.columns().stream()
                    .filter(column -> column.now()
                            .filter(now -> !now.equals(column.then()))
                            .isPresent())
                    .forEach(column -> renamed.add(List.of(input.then(), column)));
        }
        return new Meaning(policy.permissive(), policy.condition(), Set.copyOf(policy.calls()), renamed);
    }
}
