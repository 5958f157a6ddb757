package io.tidewater.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.Value;
import io.tidewater.table.schema.Values;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How engines get a column. It keeps its name only in a type that compares and computes as the source's does, so a query
 * that would get another answer fails, and names the column.
 */
sealed interface Serving {
    /** The column in Iceberg's schema. */
    Column served();

    record AsStored(Column served) implements Serving {}

    /** The stored values under another name, since Iceberg has no type for them. */
    record Apart(Column stored) implements Serving {
        static final String SUFFIX = "_as_stored";

        @Override
        public Column served() {
            return stored;
        }
    }

    /** Text that becomes a decimal, or loses its padding. Files get it as one more column, under an id of its own. */
    record Converted(Column stored, ColumnType type) implements Serving {
        private static final int ID_OFFSET = 1_000_000_000;

        @Override
        public Column served() {
            return new Column(stored.id() + ID_OFFSET, stored.name(), type, true, Optional.empty());
        }

        ColumnVector convert(BytesVector texts) {
            VectorBuilder vector = VectorBuilder.of(type, texts.size());
            for (int row = 0; row < texts.size(); row++) {
                vector.addValue(texts.isNull(row) ? null : convert(texts.text(row)));
            }
            return vector.build();
        }

        /** Only a deleted row can hold a number that does not fit. */
        private @Nullable Value convert(String text) {
            if (type.kind() != ColumnType.Kind.NUMERIC) {
                return new Value.OfBytes(
                        CharMatcher.is(' ').trimTrailingFrom(text).getBytes(UTF_8));
            }
            if (!ValueSurvey.ofNumber(text).fits(type)) {
                return null;
            }
            BigInteger unscaled = new BigDecimal(text).setScale(type.scale()).unscaledValue();
            return type.isLong() ? new Value.OfLong(unscaled.longValueExact()) : Values.wide(unscaled);
        }
    }
}
