package io.tidewater.dialect;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.table.schema.SourceFunction;
import java.util.List;

/**
 * The policies by which one role reads one table. Without a permissive one it reads no row.
 *
 * @param role whose privileges and policies hold for what the conditions read
 */
public record RowSecurity(Actor.Role role, List<Policy> policies) {
    /**
     * @param condition as {@code pg_get_expr} printed it. It names the table's own columns bare, and within a subquery
     *     after the table's name of that moment.
     * @param table the table itself, as the condition calls it
     * @param inputs every relation that the condition can read, the table among them
     * @param shards the names of those whose rows it holds for, unless that is all
     */
    public record Policy(
            String name,
            boolean permissive,
            String condition,
            Relation.Bound table,
            List<Relation.Bound> inputs,
            List<SourceFunction.Ref> calls,
            List<String> shards) {
        public Policy(
                String name,
                boolean permissive,
                String condition,
                Relation.Bound table,
                List<Relation.Bound> inputs,
                List<SourceFunction.Ref> calls) {
            this(name, permissive, condition, table, inputs, calls, List.of());
        }

        public Policy in(List<String> some) {
            return new Policy(name, permissive, condition, table, inputs, calls, some);
        }
    }

    public static PgException refusal(String table, String policy, String reason) {
        return new PgException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "table \"%s\" cannot be read here under its policy \"%s\": %s".formatted(table, policy, reason));
    }
}
