package io.tidewater.postgres.tables;

import java.util.List;

/**
 * A partition at any level, as {@code partitions.sql} gives it.
 *
 * @param columns the numbers of the columns that its parent is partitioned by, with zero for what is no plain one
 * @param bound as PostgreSQL prints it, such as {@code FOR VALUES FROM (1) TO (9)} or {@code DEFAULT}
 */
public record Partition(long oid, long parent, List<Integer> columns, String bound) {}
