package io.tidewater.postgres.schema;

import com.google.common.collect.Sets;
import io.tidewater.pgsql.codec.ZoneDatabase;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.postgres.rows.UnfitValueException;
import io.tidewater.postgres.rows.ValueDecoder;
import io.tidewater.table.access.Grants;
import io.tidewater.table.filter.Gap;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.FormerColumn;
import io.tidewater.table.schema.FormerLabels;
import io.tidewater.table.schema.GeneratedDoubts;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    private static final Set<ColumnType.Kind> STRINGS = EnumSet.of(ColumnType.Kind.TEXT, ColumnType.Kind.VARCHAR);
    private static final List<ColumnType.Kind> INTEGERS =
            List.of(ColumnType.Kind.SMALLINT, ColumnType.Kind.INTEGER, ColumnType.Kind.BIGINT);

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

    /** Whether this leaf's rows have yet to be copied. */
    public boolean lacks(long leaf) {
        return !lacking.isEmpty() && lacking.stream().anyMatch(group -> group.contains(leaf));
    }

    /** This new table in the place of any earlier incarnation, whose grants and indexes it keeps. */
    MirroredTable succeeding(Optional<Integer> firstId) {
        Attributes attributes = schema.attributes().with(Grants.FIRST_ID, firstId.map(String::valueOf));
        return new MirroredTable(
                source,
                schema(id(), schema.version(), source, schema.sourceColumns(), attributes),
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

    private MirroredTable with(
            SourceTable now,
            List<Column> columns,
            EnumLabels nowLabels,
            List<Set<Long>> nowLacking,
            GeneratedDoubts doubts) {
        var draft = new MirroredTable(
                now, schema(id(), 0, now, columns, now.attributes()), false, textColumns, nowLabels, List.of());
        Attributes attributes = Gap.listedIn(
                doubts.listedIn(now.attributes())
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

    /** Whether the two differ at most in attributes and in the names of their types, which hold the labels of enums. */
    boolean hasShapeOf(MirroredTable other) {
        return shape().equals(other.shape());
    }

    private TableSchema shape() {
        return new TableSchema(
                id(),
                0,
                schema.namespace(),
                schema.name(),
                schema.sourceColumns().stream()
                        .map(it -> new Column(
                                it.id(),
                                it.name(),
                                it.type().kind() == ColumnType.Kind.OTHER ? ColumnType.other("") : it.type(),
                                it.nullable(),
                                it.initialDefault()))
                        .toList(),
                schema.keyColumnIds());
    }

    /** The table after DDL, or empty if it needs a new copy. Values that are spelled differently are the caller's concern. */
    Optional<MirroredTable> altered(SourceTable now, Notice.Described notice, ZoneDatabase zones) {
        return new MirroredTable(source, schema, startedEmpty, textColumnsIn(now), labels, lacking)
                .withShape(now, notice, zones);
    }

    /** Those that stay text after DDL. */
    Set<Integer> textColumnsIn(SourceTable now) {
        return textColumns.stream()
                .filter(number -> source.column(number)
                        .flatMap(before -> now.column(number).filter(before::losesUnfitValuesAs))
                        .isEmpty())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Optional<MirroredTable> withShape(SourceTable now, Notice.Described notice, ZoneDatabase zones) {
        Set<Long> filled = Set.copyOf(Sets.difference(
                Set.copyOf(now.leaves()), Sets.union(Set.copyOf(source.leaves()), notice.emptyLeaves())));
        boolean sameRows = now.key().equals(source.key())
                && now.leaves().containsAll(source.leaves())
                && now.ties().continues(source.ties())
                && (filled.isEmpty() || !schema.hasRowId())
                && !EnumLabels.isRespelledAnywhere(source, now);
        boolean isEmpty = notice.emptyLeaves().containsAll(now.leaves());
        List<Column> columns = now.columns().stream()
                .flatMap(column -> alteredColumn(
                        column, notice.defaults().get(column.name()), EnumLabels.renames(column, source, now))
                        .or(() -> retyped(column, notice.zoneOf(column.name(), zones), isEmpty))
                        .stream())
                .toList();
        if (!sameRows || columns.size() < now.columns().size()) {
            return Optional.empty();
        }
        List<Set<Long>> nowLacking = filled.isEmpty()
                ? lacking
                : Stream.concat(lacking.stream(), Stream.of(filled)).toList();
        // Rows that are being copied depend on the columns staying as they are.
        return Optional.of(with(now, columns, labels.after(source, now), nowLacking, doubts()))
                .filter(it -> nowLacking.isEmpty() || (it.hasShapeOf(this) && it.lastRewritten() == 0));
    }

    private Optional<Column> alteredColumn(
            SourceColumn now, @Nullable String defaultText, Map<String, String> renames) {
        Column fresh = column(now, textColumns);
        Optional<SourceColumn> before = source.column(now.number());
        if (before.isEmpty()) {
            // A column that existed unmirrored has values that the mirror never saw.
            return now.number() <= source.lastColumnNumber() ? Optional.empty() : added(now, fresh, defaultText);
        }
        Column old = columnOf(now);
        boolean sameType = before.get().type() == now.type() && before.get().typmod() == now.typmod();
        if (!sameType
                && !(old.type().equals(fresh.type())
                        ? keepsDigits(before.get(), now)
                        : widens(old.type(), fresh.type()))) {
            return Optional.empty();
        }
        // The same type may have a new name, or new labels.
        ColumnType type = fresh.type();
        var kept = new Column(
                old.id(),
                now.name(),
                type,
                fresh.nullable(),
                old.initialDefault().map(value -> Values.widen(value, type)),
                FormerColumn.keptIn(FormerLabels.listedIn(fresh.attributes(), old, renames), old));
        return Optional.of(
                Refill.since(old).map(since -> Refill.marked(kept, since)).orElse(kept));
    }

    /** Stored values cannot be read as they are under the new type, so the column goes on under another id. */
    private Optional<Column> retyped(SourceColumn now, @Nullable ZoneId zone, boolean isEmpty) {
        return source.column(now.number())
                .filter(_ -> canRefill(Set.of(now.number())))
                .map(before -> successor(before, now, zone))
                .map(column -> isEmpty && !isPartial()
                        ? Refill.cleared(column, !now.notNull())
                        : Refill.marked(column, schema.version() + 1));
    }

    private Column successor(SourceColumn before, SourceColumn now, @Nullable ZoneId zone) {
        Column old = columnOf(before);
        Column fresh = column(now, textColumns);
        Optional<FormerColumn> former = Widenings.between(before, old.type(), now, fresh.type(), zone)
                .map(conversion -> new FormerColumn(old, conversion, fresh.type()));
        return new Column(
                old.id() + Column.ID_STEP,
                now.name(),
                fresh.type(),
                true,
                former.flatMap(it -> old.initialDefault().map(it::convert)),
                former.map(it -> it.listedIn(fresh.attributes())).orElse(fresh.attributes()));
    }

    private static Optional<Column> added(SourceColumn source, Column column, @Nullable String defaultText) {
        try {
            Optional<Value> value =
                    Optional.ofNullable(defaultText).map(new ValueDecoder(source, column.type())::valueOf);
            return Optional.of(new Column(
                    column.id(), column.name(), column.type(), column.nullable(), value, column.attributes()));
        } catch (UnfitValueException _) {
            return Optional.empty(); // The copy meets the value again, and then changes the column's type.
        }
    }

    /** By the id of a column of text, the length that it is now limited to, if that is less than before. */
    public Map<Integer, Integer> newLengthLimits(SourceTable now) {
        return now.columns().stream()
                .filter(column -> source.column(column.number())
                        .map(SourceColumn::mirrorType)
                        .filter(old -> STRINGS.contains(old.kind()) && lengthOf(column.mirrorType()) < lengthOf(old))
                        .isPresent())
                .collect(Collectors.toMap(column -> columnOf(column).id(), column -> lengthOf(column.mirrorType())));
    }

    private static int lengthOf(ColumnType type) {
        return type.kind() == ColumnType.Kind.VARCHAR && type.precision() > 0 ? type.precision() : Integer.MAX_VALUE;
    }

    /** For two types that are one to the mirror, such as timestamps of different precision. A cast may round. */
    private static boolean keepsDigits(SourceColumn from, SourceColumn to) {
        DataType before = from.dataType();
        return from.type() == to.type()
                && (to.typmod() < 0
                        || (from.isTimestamp() && Widenings.keepsSeconds(before, to.dataType()))
                        || (from.typmod() >= 0
                                && to.typmod() > from.typmod()
                                && (before.base() != PgType.NUMERIC
                                        || before.scale() == to.dataType().scale())));
    }

    /** Whether a cast leaves each value as the mirror has it. For text that holds within {@link #newLengthLimits}. */
    private static boolean widens(ColumnType from, ColumnType to) {
        return (STRINGS.contains(from.kind()) && STRINGS.contains(to.kind()))
                || (INTEGERS.contains(from.kind()) && INTEGERS.indexOf(to.kind()) > INTEGERS.indexOf(from.kind()))
                || (from.kind() == ColumnType.Kind.REAL && to.kind() == ColumnType.Kind.DOUBLE)
                || (from.kind() == ColumnType.Kind.NUMERIC
                        && to.kind() == from.kind()
                        && to.scale() == from.scale()
                        && to.precision() > from.precision());
    }

    private static Column column(SourceColumn source, Set<Integer> textColumns) {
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
