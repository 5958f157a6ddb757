package io.tidewater.iceberg;

import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.parquet.ColumnStats;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The mirror's types, values and statistics in Iceberg's terms. */
final class IcebergValues {
    /** Engines disagree on how NaN, the two zeros and UUIDs sort, so these columns get no bounds. */
    private static final Set<Type.TypeID> UNBOUNDED = Set.of(Type.TypeID.FLOAT, Type.TypeID.DOUBLE, Type.TypeID.UUID);

    private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    private IcebergValues() {}

    /** Every field is optional, since files also hold deletes, which are null outside their key. */
    static Schema schema(List<Serving> servings) {
        List<Column> columns = servings.stream().map(Serving::served).toList();
        Set<String> taken = columns.stream().map(Column::name).collect(Collectors.toCollection(HashSet::new));
        return new Schema(servings.stream()
                .map(serving -> {
                    Column column = serving.served();
                    String name = serving instanceof Serving.Apart
                            ? free(column.name() + Serving.Apart.SUFFIX, taken)
                            : unreserved(column, columns, taken);
                    Types.NestedField.Builder field =
                            Types.NestedField.optional(name).withId(column.id()).ofType(type(column.type()));
                    column.initialDefault()
                            .map(value -> schemaDefault(column.type(), value))
                            .ifPresent(value -> field.withInitialDefault(literal(column.type(), value)));
                    return field.build();
                })
                .toList());
    }

    /** Spark cannot read a column that is named like one of Iceberg's own, such as {@code _row_id}. A feed's keep their names too. */
    private static String unreserved(Column column, List<Column> columns, Set<String> taken) {
        String name = column.name();
        boolean hidesFeeds = ChangeColumns.ALL.stream()
                .anyMatch(own -> own.name().equals(name) && own.id() != column.id() && columns.contains(own));
        return MetadataColumns.isMetadataColumn(name) || hidesFeeds ? free(name + "_", taken) : name;
    }

    private static String free(String wanted, Set<String> taken) {
        String other = wanted;
        while (!taken.add(other)) {
            other += "_";
        }
        return other;
    }

    /**
     * The nearest default that a schema can have: its JSON has no NaN or infinity, and PyIceberg wants four-digit years.
     * Where that is another value, files are served with the true one written in.
     */
    static Value schemaDefault(ColumnType type, Value value) {
        if (!(value instanceof Value.OfLong(long number))) {
            return value;
        }
        long day = TimeUnit.DAYS.toMicros(1);
        return new Value.OfLong(
                switch (type.kind()) {
                    case REAL -> finite(number, Float.MAX_VALUE);
                    case DOUBLE -> finite(number, Double.MAX_VALUE);
                    case DATE -> Math.clamp(number, FIRST_DAY, LAST_DAY);
                    case TIMESTAMP, TIMESTAMPTZ -> Math.clamp(number, FIRST_DAY * day, (LAST_DAY + 1) * day - 1);
                    default -> number;
                });
    }

    private static long finite(long bits, double limit) {
        double number = Double.longBitsToDouble(bits);
        return Double.doubleToLongBits(Double.isNaN(number) ? limit : Math.clamp(number, -limit, limit));
    }

    /** A converted column has none, since those of its text say nothing of it. */
    static Metrics metrics(DataFile file, List<Serving> servings) {
        Map<Integer, Long> values = new TreeMap<>();
        Map<Integer, Long> nulls = new TreeMap<>();
        Map<Integer, ByteBuffer> lower = new TreeMap<>();
        Map<Integer, ByteBuffer> upper = new TreeMap<>();
        for (Serving serving : servings) {
            if (serving instanceof Serving.Converted) {
                continue;
            }
            Column column = serving.served();
            ColumnStats stats = file.stats(column);
            Type type = type(column.type());
            values.put(column.id(), (long) file.rows());
            nulls.put(column.id(), (long) stats.nullCount());
            if (stats.min() != null && stats.max() != null && !UNBOUNDED.contains(type.typeId())) {
                lower.put(
                        column.id(),
                        Conversions.toByteBuffer(
                                type, literal(column.type(), stats.min()).value()));
                upper.put(
                        column.id(),
                        Conversions.toByteBuffer(
                                type, literal(column.type(), stats.max()).value()));
            }
        }
        return new Metrics((long) file.rows(), null, values, nulls, null, lower, upper);
    }

    private static Type type(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> Types.BooleanType.get();
            case SMALLINT, INTEGER -> Types.IntegerType.get();
            case BIGINT -> Types.LongType.get();
            case REAL -> Types.FloatType.get();
            case DOUBLE -> Types.DoubleType.get();
            case NUMERIC -> Types.DecimalType.of(type.precision(), type.scale());
            case TEXT, VARCHAR, JSON, OTHER -> Types.StringType.get();
            case BYTEA -> Types.BinaryType.get();
            case DATE -> Types.DateType.get();
            case TIMESTAMP -> Types.TimestampType.withoutZone();
            case TIMESTAMPTZ -> Types.TimestampType.withZone();
            case UUID -> Types.UUIDType.get();
        };
    }

    private static Literal<?> literal(ColumnType type, Value value) {
        Object plain = switch (value) {
            case Value.OfLong(long number) ->
                switch (type.kind()) {
                    case BOOLEAN -> number != 0;
                    case REAL, DOUBLE -> Double.longBitsToDouble(number);
                    case NUMERIC -> BigDecimal.valueOf(number, type.scale());
                    default -> number;
                };
            case Value.OfBytes(byte[] bytes) ->
                switch (type.kind()) {
                    case NUMERIC -> new BigDecimal(new BigInteger(bytes), type.scale());
                    default -> Conversions.fromByteBuffer(type(type), ByteBuffer.wrap(bytes));
                };
        };
        return Expressions.lit(plain instanceof CharSequence text ? text.toString() : plain)
                .to(type(type));
    }
}
