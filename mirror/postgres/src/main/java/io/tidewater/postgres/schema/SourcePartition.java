package io.tidewater.postgres.schema;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import io.tidewater.table.schema.TablePartition;
import java.util.List;
import java.util.Optional;

/**
 * A partition at any level, as {@code partitions.sql} gives it.
 *
 * @param columns the numbers of the columns that its parent is partitioned by, with zero for what is no plain one. Version
 *     0.3.0 gave a single number.
 * @param bound as PostgreSQL prints it, such as {@code FOR VALUES FROM (1) TO (9)} or {@code DEFAULT}. It is empty if it may hold excluded values.
 * @param heading absent up to version 0.4.0
 */
public record SourcePartition(
        long oid,
        long parent,

        @JsonAlias("column") @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
        List<Integer> columns,

        String bound,
        Optional<Heading> heading) {
    public record Heading(String namespace, String name, boolean ownOrder) {}

    /** What queries learn of it. The bounds of an excluded column are excluded values. */
    Optional<TablePartition> published(SourceTable table, boolean leaf) {
        Optional<String> shown = Optional.of(bound)
                .filter(_ ->
                        columns.stream().allMatch(number -> table.column(number).isPresent()));
        return heading.map(
                it -> new TablePartition(oid, parent, it.namespace(), it.name(), leaf, columns, shown, it.ownOrder()));
    }
}
