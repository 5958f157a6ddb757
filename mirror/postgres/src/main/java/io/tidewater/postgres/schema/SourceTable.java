package io.tidewater.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.base.Splitter;
import io.tidewater.base.Json;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.MaterializedViews;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A table as {@code describe} in {@code describe.sql} gives it.
 *
 * @param columns those that are mirrored
 * @param key the numbers of the key's columns; none if the mirror cannot use the primary key
 * @param sentColumns how many columns the log holds, excluded ones too
 * @param leaves the tables that hold its rows: its partitions, or itself
 * @param partitions those at every level; none in a description by version 0.2.0
 * @param spellings enum labels and composite layouts by oid; if one changes, so does the text of stored values
 * @param generationStamp changes with the definitions of the generated columns that the log lacks; zero up to version 0.3.0
 */
public record SourceTable(
        long oid,
        String namespace,
        String name,
        List<SourceColumn> columns,
        List<Integer> key,
        int sentColumns,
        int lastColumnNumber,
        List<Long> leaves,
        List<SourcePartition> partitions,
        Map<Long, String> spellings,
        Attributes attributes,
        long generationStamp,
        LogTies ties) {
    public SourceTable {
        partitions = Objects.requireNonNullElse(partitions, List.of());
        ties = Objects.requireNonNullElse(ties, LogTies.UNKNOWN);
    }

    public Set<Long> partitionOids() {
        return partitions.stream().map(SourcePartition::oid).collect(Collectors.toSet());
    }

    public SourceTable without(Set<Long> gone) {
        return new SourceTable(
                oid,
                namespace,
                name,
                columns,
                key,
                sentColumns,
                lastColumnNumber,
                leaves.stream().filter(leaf -> !gone.contains(leaf)).toList(),
                partitions.stream().filter(it -> !gone.contains(it.oid())).toList(),
                spellings,
                attributes,
                generationStamp,
                ties.without(gone));
    }

    SourceTable with(
            String schemaName,
            List<SourceColumn> newColumns,
            Map<Long, String> newSpellings,
            Attributes newAttributes) {
        return new SourceTable(
                oid,
                schemaName,
                name,
                newColumns,
                key,
                sentColumns,
                lastColumnNumber,
                leaves,
                partitions,
                newSpellings,
                newAttributes,
                generationStamp,
                ties);
    }

    public SourceTable withKey(List<Integer> other) {
        return new SourceTable(
                oid,
                namespace,
                name,
                columns,
                other,
                sentColumns,
                lastColumnNumber,
                leaves,
                partitions,
                spellings,
                attributes,
                generationStamp,
                ties);
    }

    /** Whether these columns exist and hold no null. */
    public boolean couldBeKeyedBy(List<Integer> numbers) {
        return numbers.stream()
                .allMatch(number -> column(number).filter(SourceColumn::notNull).isPresent());
    }

    /** Whether the column's definition has been written since this description. */
    public boolean isOlderThan(SourceColumn later) {
        return column(later.number())
                .filter(column -> column.stamp() == later.stamp())
                .isEmpty();
    }

    /** Whether it has another spelling for any of these oids. */
    public boolean isRespelledBy(Map<Long, String> others) {
        return spellings.entrySet().stream()
                .anyMatch(it -> !others.getOrDefault(it.getKey(), it.getValue()).equals(it.getValue()));
    }

    /** Whether a composite type, at any depth of one of its columns, has lost a field by a later description. */
    boolean losesFieldOf(int column, SourceTable later) {
        return column(column).stream()
                .filter(SourceColumn::holdsComposite)
                .flatMap(it -> it.spelledBy().stream())
                .anyMatch(oid -> fieldsOf(oid)
                        .flatMap(had -> later.fieldsOf(oid).filter(has -> !has.containsAll(had)))
                        .isPresent());
    }

    private Optional<List<String>> fieldsOf(long oid) {
        return Optional.ofNullable(spellings.get(oid))
                .filter(spelling -> spelling.matches("[0-9,]*"))
                .map(Splitter.on(',').omitEmptyStrings()::splitToList);
    }

    public boolean hasNameOf(SourceTable other) {
        return namespace.equals(other.namespace) && name.equals(other.name);
    }

    /** As the link's snapshot sees it; empty unless it is a mirrored table. */
    public static Optional<SourceTable> describe(SourceConnection link, long oid) {
        return link.one("SELECT @mirror@.describe(?::oid)::text", row -> Optional.ofNullable(row.getString(1)), oid)
                .map(json -> Json.parse(json.getBytes(UTF_8), SourceTable.class));
    }

    Optional<SourceColumn> column(int number) {
        return columns.stream().filter(column -> column.number() == number).findFirst();
    }

    @JsonIgnore
    public boolean isMaterializedView() {
        return MaterializedViews.isOne(attributes);
    }

    @Override
    public String toString() {
        return namespace + "." + name;
    }
}
