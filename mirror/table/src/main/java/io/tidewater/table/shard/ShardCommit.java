package io.tidewater.table.shard;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import io.tidewater.table.schema.AttributeChange;
import io.tidewater.table.schema.MissedChanges;
import java.util.List;
import java.util.Set;

/**
 * What one commit of a shard does to the tables' definitions.
 *
 * @param defined the tables that are new or have changed
 * @param dropped by their own ids
 * @param missed by the ids of united tables, the changes that their feeds lack
 * @param lost the united tables that keep the rows of a dropped table, since those cannot be read
 * @param described the changes to the database's attributes, under the mirror's names
 */
public record ShardCommit(
        List<ShardTable> defined,
        Set<Integer> dropped,
        SetMultimap<Integer, MissedChanges> missed,
        Set<Integer> lost,
        List<AttributeChange> described) {
    public static ShardCommit describing(AttributeChange change) {
        return new ShardCommit(List.of(), Set.of(), ImmutableSetMultimap.of(), Set.of(), List.of(change));
    }

    public static ShardCommit moving(List<ShardTable> moved) {
        return new ShardCommit(moved, Set.of(), ImmutableSetMultimap.of(), Set.of(), List.of());
    }
}
