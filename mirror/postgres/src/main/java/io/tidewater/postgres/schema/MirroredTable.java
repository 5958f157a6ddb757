package io.tidewater.postgres.schema;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidewater.postgres.rows.ValueDecoder;
import io.tidewater.table.access.Grants;
import io.tidewater.table.filter.Gap;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.GeneratedDoubts;
import io.tidewater.table.schema.LostLog;
import io.tidewater.table.schema.MissedChanges;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.TableSchema;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One incarnation of a table in the mirror. Copying a table again makes another, under a new id.
 *
 * @param startedEmpty whether it was empty when it appeared, so that it needs no copy
 * @param textColumns columns that are held as text because they had a value that their own type cannot hold here
 * @param lacking the leaves that came with rows and have yet to be copied, in groups as they were attached
 */
public record MirroredTable(
        SourceTable source,
        TableSchema schema,
        boolean startedEmpty,
        Set<Integer> textColumns,
        EnumLabels labels,
        List<Set<Long>> lacking) {
    public MirroredTable {
        labels = Objects.requireNonNullElse(labels, EnumLabels.NONE);
        lacking = Objects.requireNonNullElse(lacking, List.of());
    }

    public static MirroredTable create(int id, SourceTable source, boolean startedEmpty, Set<Integer> textColumns) {
        List<Column> columns = source.columns().stream()
                .map(column -> column(column, textColumns))
                .toList();
        return new MirroredTable(
                source,
                schema(id, 1, source, columns, source.attributes()),
                startedEmpty,
                textColumns,
                EnumLabels.NONE,
                List.of());
    }

    public int id() {
        return schema.id();
    }

    /** The mirror's column for one of the source's. */
    public Column columnOf(SourceColumn column) {
        return schema.columns().stream()
                .filter(it -> Column.place(it.id()) == column.number())
                .findFirst()
                .orElseThrow();
    }

    /** The version at which a column last came to await a {@link Refill} or a check, or zero if none does. */
    public int lastRewritten() {
        return Math.max(lastAwaitedRefill(), doubts().since());
    }

    /** The same for refills alone. */
    public int lastAwaitedRefill() {
        return schema.columns().stream()
                .flatMap(column -> Refill.since(column).stream())
                .reduce(0, Math::max);
    }

    GeneratedDoubts doubts() {
        return GeneratedDoubts.of(schema);
    }

    MirroredTable withDoubts(GeneratedDoubts doubts) {
        return with(source, schema.sourceColumns(), labels, lacking, doubts);
    }

    /** The leaves whose rows are not served until they have been compared with the source's. */
    public Set<Long> unverified() {
        return Gap.unverified(schema);
    }

    MirroredTable withUnverified(Set<Long> leaves) {
        return with(source, schema.sourceColumns(), labels, lacking, doubts(), leaves);
    }

    /** Whether its rows can be found again by their key once these columns have other values. */
    boolean canRefill(Set<Integer> columnNumbers) {
        return !schema.hasRowId() && lacking.isEmpty() && Collections.disjoint(source.key(), columnNumbers);
    }

    MirroredTable awaitingRefill(Set<Integer> columnNumbers) {
        List<Column> columns = schema.columns().stream()
                .map(it -> columnNumbers.contains(Column.place(it.id())) ? Refill.marked(it, schema.version() + 1) : it)
                .toList();
        return with(source, columns, labels.without(columnNumbers));
    }

    MirroredTable refilled() {
        return with(
                source,
                source.columns().stream()
                        .map(it -> Refill.cleared(columnOf(it), !it.notNull()))
                        .toList(),
                labels,
                lacking,
                doubts().checked());
    }

    MirroredTable without(Set<Long> partitions) {
        return new MirroredTable(source.without(partitions), schema, startedEmpty, textColumns, labels, lacking);
    }

    /** Whether the two are the same but for partitions that only one has. */
    public boolean differsOnlyInPartitions(MirroredTable other) {
        Set<Long> unshared = Sets.symmetricDifference(source.partitionOids(), other.source.partitionOids());
        return without(unshared).equals(other.without(unshared));
    }

    /** Whether this leaf's rows have yet to be copied. */
    public boolean lacks(long leaf) {
        return !lacking.isEmpty() && lacking.stream().anyMatch(group -> group.contains(leaf));
    }

    /** This new table in the place of any earlier incarnation, whose grants and indexes it keeps. */
    MirroredTable succeeding(Optional<Integer> firstId) {
        return withAttributes(schema.attributes().with(Grants.FIRST_ID, firstId.map(String::valueOf)));
    }

    /** See {@link LostLog#OF_TABLE}. */
    MirroredTable losingChanges() {
        return withAttributes(schema.attributes().with(LostLog.OF_TABLE, Optional.of("true")));
    }

    MirroredTable missing(MissedChanges when) {
        return withAttributes(when.markedIn(schema.attributes()));
    }

    private MirroredTable withAttributes(Attributes attributes) {
        return new MirroredTable(
                source,
                schema(id(), schema.version(), source, schema.sourceColumns(), attributes),
                startedEmpty,
                textColumns,
                labels,
                lacking);
    }

    MirroredTable withColumns(List<Column> columns) {
        return new MirroredTable(
                source,
                schema(id(), schema.version(), source, columns, schema.attributes()),
                startedEmpty,
                textColumns,
                labels,
                lacking);
    }

    /** Whether some columns or partitions have yet to be read from the source. */
    public boolean isPartial() {
        return !lacking.isEmpty() || lastRewritten() > 0;
    }

    MirroredTable withFirstGroupCopied() {
        return with(source, schema.sourceColumns(), labels, lacking.subList(1, lacking.size()), doubts());
    }

    private MirroredTable with(SourceTable now, List<Column> columns, EnumLabels nowLabels) {
        return with(now, columns, nowLabels, lacking, doubts());
    }

    MirroredTable with(
            SourceTable now,
            List<Column> columns,
            EnumLabels nowLabels,
            List<Set<Long>> nowLacking,
            GeneratedDoubts doubts) {
        return with(now, columns, nowLabels, nowLacking, doubts, unverified());
    }

    private MirroredTable with(
            SourceTable now,
            List<Column> columns,
            EnumLabels nowLabels,
            List<Set<Long>> nowLacking,
            GeneratedDoubts doubts,
            Set<Long> unverified) {
        var draft = new MirroredTable(
                now, schema(id(), 0, now, columns, now.attributes()), false, textColumns, nowLabels, List.of());
        Attributes attributes = Gap.listedIn(
                Gap.unverifiedIn(
                                doubts.listedIn(now.attributes()),
                                Maps.toMap(
                                        Sets.filter(unverified, now.leaves()::contains),
                                        leaf -> PartitionFilter.gapOf(draft, leaf)))
                        .with(Grants.FIRST_ID, schema.attributes().get(Grants.FIRST_ID)),
                nowLacking.stream()
                        .flatMap(Set::stream)
                        .sorted()
                        .map(leaf -> PartitionFilter.gapOf(draft, leaf))
                        .toList());
        boolean same = schema(id(), schema.version(), now, columns, attributes).equals(schema);
        return new MirroredTable(
                now,
                same ? schema : schema(id(), schema.version() + 1, now, columns, attributes),
                startedEmpty,
                textColumns,
                nowLabels,
                List.copyOf(nowLacking));
    }

    /** Whether the mirror can read all its columns from their binary form. */
    public boolean readsBinary() {
        return Arrays.stream(decoders()).allMatch(ValueDecoder::readsBinary);
    }

    /** One for each source column. Each set is for one thread. */
    public ValueDecoder[] decoders() {
        return IntStream.range(0, source.columns().size())
                .mapToObj(i -> new ValueDecoder(
                        source.columns().get(i),
                        schema.columns().get(i).type(),
                        labels.successors(source.columns().get(i), source)))
                .toArray(ValueDecoder[]::new);
    }

    static Column column(SourceColumn source, Set<Integer> textColumns) {
        ColumnType type = textColumns.contains(source.number()) ? source.textType() : source.mirrorType();
        return new Column(
                source.number(), source.name(), type, !source.notNull(), Optional.empty(), source.attributes());
    }

    private static TableSchema schema(
            int id, int version, SourceTable source, List<Column> columns, Attributes attributes) {
        boolean keyless = source.key().isEmpty();
        return new TableSchema(
                id,
                version,
                source.namespace(),
                source.name(),
                keyless
                        ? Stream.concat(columns.stream(), Stream.of(TableSchema.ROW_ID))
                                .toList()
                        : columns,
                keyless ? List.of(TableSchema.ROW_ID.id()) : source.key(),
                attributes);
    }
}
