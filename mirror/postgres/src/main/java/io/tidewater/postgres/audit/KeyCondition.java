package io.tidewater.postgres.audit;

import com.google.common.collect.Streams;
import io.tidewater.pgsql.codec.Codecs;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.SourceColumn;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** Writes the SQL that finds rows of the source by their keys. */
final class KeyCondition {
    private static final long FIRST_USER_OID = 16_384;

    private KeyCondition() {}

    /** Only the built-in operators are on capture's search path. A {@code citext} key would be compared as text, row by row. */
    static boolean usesIndex(MirroredTable table) {
        return table.source().columns().stream()
                .filter(column -> table.schema().keyColumnIds().contains(column.number()))
                .allMatch(column -> column.type() < FIRST_USER_OID || column.isEnum());
    }

    /** @param indexes of the key's columns */
    static String matching(MirroredTable table, List<Integer> indexes, Collection<ComparedRow> keys) {
        return keys.stream()
                .map(key -> Streams.zip(
                                indexes.stream(),
                                key.values().stream(),
                                (index, value) -> "%s = %s"
                                        .formatted(
                                                Quoting.identifier(table.source()
                                                        .columns()
                                                        .get(index)
                                                        .name()),
                                                Quoting.literal(print(table, index, value.orElseThrow()))))
                        .collect(Collectors.joining(" AND ")))
                .collect(Collectors.joining(" OR "));
    }

    private static String print(MirroredTable table, int index, Value value) {
        SourceColumn column = table.source().columns().get(index);
        var datum = new Datum();
        switch (value) {
            case Value.OfLong(long number) -> datum.setLong(number);
            case Value.OfBytes(byte[] bytes) -> datum.setBytes(bytes);
        }
        DataType type = table.schema().columns().get(index).type().kind() == ColumnType.Kind.OTHER
                ? DataType.of(PgType.TEXT)
                : new DataType(PgType.byOid((int) column.type()).orElseThrow(), column.typmod());
        return Codecs.format(type, datum, ZoneOffset.UTC);
    }
}
