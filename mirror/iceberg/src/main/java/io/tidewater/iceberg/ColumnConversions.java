package io.tidewater.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tidewater.base.Environment;
import io.tidewater.objects.ObjectStore;
import io.tidewater.pgsql.codec.DateTimes;
import io.tidewater.table.parquet.Appendix;
import io.tidewater.table.parquet.ByteSource;
import io.tidewater.table.parquet.ColumnChunk;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.FileIndex;
import io.tidewater.table.parquet.RowGroup;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import io.tidewater.table.vector.RowBlock;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses each column's {@link Serving} by its values, and adds the converted ones to files. It reads only those columns. */
final class ColumnConversions {
    private static final int PARALLEL_READS = 32;
    private static final int REMEMBERED_FILES = 50_000;
    /** The growing buffer, and the result. */
    private static final int COPIES = 3;

    private record Surveyed(String origin, Column column, Mask hidden) {}

    private record Extended(String origin, List<Column> columns, List<Serving.Converted> added, int length) {}

    private final Environment environment;
    private final ObjectStore store;
    private final Rewrites rewrites;
    private final LikeTypes likeTypes;
    private final Cache<Surveyed, ValueSurvey> surveys = Caffeine.newBuilder()
            .maximumWeight(REMEMBERED_FILES * 100L)
            .weigher((Surveyed key, ValueSurvey _) -> 100 + key.hidden().count())
            .build();
    private final Cache<Extended, Integer> lengths =
            Caffeine.newBuilder().maximumSize(REMEMBERED_FILES).build();
    private final Cache<String, Boolean> misplaced =
            Caffeine.newBuilder().maximumSize(REMEMBERED_FILES).build();

    ColumnConversions(Environment environment, ObjectStore store, Rewrites rewrites, LikeTypes likeTypes) {
        this.likeTypes = likeTypes;
        this.environment = environment;
        this.store = store;
        this.rewrites = rewrites;
    }

    Serving choose(Column column, Attributes database, List<Part> parts) {
        ColumnType type = column.type();
        if (!likeTypes.include(column, database)) {
            return new Serving.Apart(column);
        }
        if (LikeTypes.isNumberAsText(type)) {
            ValueSurvey all = survey(column, parts, (texts, row) -> ValueSurvey.ofNumber(text(texts, row)));
            return all.fitsSomeType() ? new Serving.Converted(column, all.fittingType()) : new Serving.Apart(column);
        }
        if (LikeTypes.isPadded(type)) {
            return survey(
                                    column,
                                    parts,
                                    (texts, row) ->
                                            text(texts, row).endsWith(" ") ? ValueSurvey.PADDED : ValueSurvey.NONE)
                            .padded()
                    ? new Serving.Converted(column, ColumnType.of(ColumnType.Kind.TEXT))
                    : new Serving.AsStored(column);
        }
        return holdsInfinity(column, parts) ? new Serving.Apart(column) : new Serving.AsStored(column);
    }

    private boolean holdsInfinity(Column column, List<Part> parts) {
        long infinity = switch (column.type().kind()) {
            case DATE -> DateTimes.DATE_INFINITY;
            case TIMESTAMP, TIMESTAMPTZ -> DateTimes.TIMESTAMP_INFINITY;
            default -> 0;
        };
        if (infinity == 0) {
            return false;
        }
        List<Part> suspects = parts.stream()
                .filter(part -> {
                    ColumnStats stats = part.file().stats(column);
                    return new Value.OfLong(-infinity).equals(stats.min())
                            || new Value.OfLong(infinity).equals(stats.max());
                })
                .toList();
        return survey(
                        column,
                        suspects,
                        (times, row) -> Math.abs(((LongVector) times).get(row)) == infinity
                                ? ValueSurvey.SPECIAL
                                : ValueSurvey.NONE)
                .special();
    }

    /** Deleted rows count too while they do no harm, so that a file is read once, and not after each delete. */
    private ValueSurvey survey(Column column, List<Part> parts, BiFunction<ColumnVector, Integer, ValueSurvey> look) {
        ValueSurvey all = together(parts, part -> survey(column, part, Mask.NONE, look));
        return all.fitsSomeType() ? all : together(parts, part -> survey(column, part, part.hidden(), look));
    }

    private ValueSurvey together(List<Part> parts, Function<Part, ValueSurvey> survey) {
        return inWaves(environment, parts, survey).reduce(ValueSurvey.NONE, ValueSurvey::and);
    }

    private ValueSurvey survey(
            Column column, Part part, Mask hidden, BiFunction<ColumnVector, Integer, ValueSurvey> look) {
        if (isAllNull(part, column)) {
            return ValueSurvey.NONE;
        }
        return remembered(
                surveys,
                new Surveyed(part.origin(), column, hidden),
                () -> read(part, List.of(column), (groups, source) -> {
                    ValueSurvey found = ValueSurvey.NONE;
                    for (RowGroup group : groups) {
                        ColumnVector values = group.read(source, column);
                        for (int row = 0; row < values.size(); row++) {
                            if (!values.isNull(row) && !hidden.hides(group.firstRow() + row)) {
                                found = found.and(look.apply(values, row));
                            }
                        }
                    }
                    return found;
                }));
    }

    /**
     * The part's file with the converted ones of its table's columns.
     *
     * @param startsWithKey true if the file's first column is known to be of its key
     */
    Content content(Part part, List<Column> columns, List<Serving.Converted> added, boolean startsWithKey) {
        Content content = withColumns(part, columns, added);
        return !startsWithKey && hasGroupBeyondItsEnd(part)
                ? new Content.Extended(content, content.length(), content)
                : content;
    }

    /**
     * Spark reads a row group only if its first column's offset plus half its size lies in the file. Releases up to 0.5.0
     * put the key in front of that column. Such a file is served twice over, which changes nothing but its length.
     */
    private boolean hasGroupBeyondItsEnd(Part part) {
        return (part.content() instanceof Content.Stored || part.content() instanceof Content.Redacted)
                && remembered(
                        misplaced,
                        part.origin(),
                        () -> FileIndex.read(part.file(), part.source().get()).rowGroups().stream()
                                .map(RowGroup::chunks)
                                .anyMatch(chunks -> chunks.getFirst().offset()
                                                + chunks.stream()
                                                                .mapToLong(ColumnChunk::length)
                                                                .sum()
                                                        / 2
                                        >= part.file().indexOffset()));
    }

    private Content withColumns(Part part, List<Column> columns, List<Serving.Converted> added) {
        if (part.content() instanceof Content.Refused
                || added.stream().allMatch(column -> isAllNull(part, column.stored()))) {
            return part.content();
        }
        int offset = Appendix.offset(part.file());
        Supplier<byte[]> appendix = () -> {
            byte[] footer =
                    part.content().read(environment, store, offset, part.file().length() - offset);
            List<Column> stored = Lists.transform(added, Serving.Converted::stored);
            return read(
                    part,
                    stored,
                    (groups, source) -> Appendix.of(
                            part.file(),
                            footer,
                            Lists.transform(added, Serving::served),
                            Iterators.transform(
                                    groups.iterator(), group -> converted(group.read(source, stored), added))));
        };
        int length = remembered(
                lengths,
                new Extended(part.origin(), columns, added, part.file().length()),
                () -> appendix.get().length);
        return new Content.Extended(part.content(), offset, new Content.Rewritten(length, appendix));
    }

    private static RowBlock converted(RowBlock texts, List<Serving.Converted> columns) {
        return new RowBlock(IntStream.range(0, columns.size())
                .mapToObj(i -> columns.get(i).convert((BytesVector) texts.column(i)))
                .toList());
    }

    private <T> T read(Part part, List<Column> columns, BiFunction<List<RowGroup>, ByteSource, T> use) {
        DataFile file = part.file();
        ByteSource source = part.source().get();
        List<RowGroup> groups = FileIndex.read(file, source).rowGroups();
        var chunks =
                groups.stream().flatMap(group -> group.chunks(columns).stream()).toList();
        long stored = chunks.stream().mapToLong(chunk -> chunk.length()).sum();
        long bytes = file.groupBytes()
                + stored
                + COPIES * Math.max(stored, (long) Values.WIDE_BYTES * file.rows() * columns.size());
        return rewrites.within(bytes, () -> use.apply(groups, source.gathered(chunks)));
    }

    /** It reads outside the cache's locks, which other files share. */
    private static <K, V> V remembered(Cache<K, V> cache, K key, Supplier<V> compute) {
        V value = cache.getIfPresent(key);
        if (value == null) {
            value = compute.get();
            cache.put(key, value);
        }
        return value;
    }

    static <T, R> Stream<R> inWaves(Environment environment, List<T> items, Function<T, R> task) {
        return Lists.partition(items, PARALLEL_READS).stream()
                .flatMap(wave -> environment.inParallel(wave, task).stream());
    }

    private static boolean isAllNull(Part part, Column column) {
        return part.file().stats(column).nullCount() == part.file().rows();
    }

    private static String text(ColumnVector texts, int row) {
        return ((BytesVector) texts).text(row);
    }
}
