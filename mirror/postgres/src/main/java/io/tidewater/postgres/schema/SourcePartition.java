package io.tidewater.postgres.schema;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/**
 * A partition at any level, as {@code partitions.sql} gives it.
 *
 * @param columns the numbers of the columns that its parent is partitioned by, with zero for what is no plain one. Version
 *     0.3.0 gave a single number.
 * @param bound as PostgreSQL prints it, such as {@code FOR VALUES FROM (1) TO (9)} or {@code DEFAULT}
 */
public record SourcePartition(
        long oid,
        long parent,

        @JsonAlias("column") @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
        List<Integer> columns,

        String bound) {}
