package io.tidewater.query.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.function.TextForms;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.codec.PgArray;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanCounts;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of one system table, built a row at a time and then scanned. */
public final class SystemRows {
    private final Relation.Table table;
    private final Map<String, Integer> columns = new HashMap<>();
    private final @Nullable Object[] defaults;
    private final List<@Nullable Object[]> rows = new ArrayList<>();

    public SystemRows(Relation.Table table) {
        this.table = table;
        table.columns().forEach(column -> columns.put(column.name(), columns.size()));
        defaults = new Object[columns.size()];
        Maps.filterKeys(SystemSchema.defaults(table), columns::containsKey)
                .forEach((column, text) -> defaults[index(column)] = text);
    }

    /** Starts a row, which has each column's default. */
    @CanIgnoreReturnValue
    public SystemRows add() {
        rows.add(defaults.clone());
        return this;
    }

    /** Sets a column of the newest row to a boolean, a number, an instant, a list, or anything else as its text. A supplier is asked only if the column is read. */
    @CanIgnoreReturnValue
    public SystemRows with(String column, @Nullable Object value) {
        rows.getLast()[index(column)] = value;
        return this;
    }

    /** The same for a column that only some versions have. */
    @CanIgnoreReturnValue
    SystemRows withIfPresent(String column, @Nullable Object value) {
        return columns.containsKey(column) ? with(column, value) : this;
    }

    /** Sets several columns of the newest row. */
    @CanIgnoreReturnValue
    public SystemRows with(Map<String, String> values) {
        values.forEach(this::with);
        return this;
    }

    /** Replaces a column's values in all rows so far. */
    void replace(String column, Function<String, Optional<Long>> byText) {
        int index = index(column);
        for (@Nullable Object[] row : rows) {
            row[index] = Optional.ofNullable(row[index])
                    .map(Object::toString)
                    .flatMap(byText)
                    .orElse(null);
        }
    }

    /** The rows that are wanted. */
    SystemRows only(WantedRows wanted) {
        var kept = new SystemRows(table);
        kept.rows.addAll(rows);
        for (String column : wanted.columns()) {
            int index = index(column);
            kept.rows.removeIf(row -> !wanted.allows(column, key(row, index)));
        }
        return kept;
    }

    /** The values of a column, in the form that {@link WantedRows} has. */
    Set<Object> keys(String column) {
        int index = index(column);
        return rows.stream().flatMap(row -> Stream.ofNullable(key(row, index))).collect(Collectors.toSet());
    }

    private @Nullable Object key(@Nullable Object[] row, int column) {
        Object value = value(row, column);
        SqlType type = table.columns().get(column).type();
        if (value == null) {
            return null;
        }
        return type.is(Kind.OID) ? (Object) number(value, type) : text(value, type);
    }

    private static @Nullable Object value(@Nullable Object[] row, int column) {
        return row[column] instanceof Supplier<?> later ? later.get() : row[column];
    }

    /** Every row: the query checks its conditions itself. */
    public Scan scan(ScanPlan plan) {
        var batch = new Batch(
                rows.size(),
                plan.outputs().stream()
                        .map(output -> vector(index(output.column().name())))
                        .toList());
        return new Scan() {
            @Override
            public Pass open() {
                var taken = new AtomicBoolean(rows.isEmpty());
                return new Pass() {
                    @Override
                    public int parallelism() {
                        return 1;
                    }

                    @Override
                    public Cursor cursor() {
                        return () -> taken.getAndSet(true) ? null : batch;
                    }
                };
            }

            @Override
            public long estimatedRows() {
                return rows.size();
            }

            @Override
            public ScanCounts counts() {
                return new ScanCounts(0, 0, 0, rows.size(), 0, 0, rows.size());
            }
        };
    }

    /** PostgreSQL's text for an array. */
    public static String arrayText(List<?> elements) {
        return PgArray.of(Lists.transform(elements, Object::toString)).toString();
    }

    private int index(String column) {
        return Objects.requireNonNull(columns.get(column), () -> table.name() + " has no column " + column);
    }

    private ColumnVector vector(int column) {
        SqlType type = TextForms.scanned(table.columns().get(column).type());
        var strings = new BytesVector.Builder(rows.size());
        var longs = new LongVector.Builder(rows.size());
        var builder = type.travelsAsText() ? strings : longs;
        for (@Nullable Object[] row : rows) {
            Object value = value(row, column);
            if (value == null) {
                builder.addNull();
            } else if (type.travelsAsText()) {
                strings.add(text(value, table.columns().get(column).type()).getBytes(UTF_8));
            } else {
                longs.add(number(value, type));
            }
        }
        return builder.build();
    }

    private static String text(Object value, SqlType type) {
        if (value instanceof List<?> list) {
            return type.isVector() ? list.stream().map(Object::toString).collect(joining(" ")) : arrayText(list);
        }
        return value.toString();
    }

    private static long number(Object value, SqlType type) {
        return switch (type.kind()) {
            case BOOL -> Boolean.parseBoolean(value.toString()) ? 1 : 0;
            case FLOAT4, FLOAT8 -> Double.doubleToRawLongBits(Double.parseDouble(value.toString()));
            case TIMESTAMPTZ -> ChronoUnit.MICROS.between(Instant.EPOCH, (Instant) value);
            // A further source's oids have more bits.
            case OID -> value instanceof Long wide ? wide & 0xFFFFFFFFL : Long.parseLong(value.toString());
            default -> value instanceof Number number ? number.longValue() : Long.parseLong(value.toString());
        };
    }
}
