package io.tidewater.bench.kestrel;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Instant;
import org.postgresql.util.ByteConverter;
import org.postgresql.util.PGBinaryObject;
import org.postgresql.util.PGobject;

/** Binds a prepared statement's parameters in order. */
final class Parameters implements KestrelSchema.Row {
    private final PreparedStatement statement;
    private int index;

    Parameters(PreparedStatement statement) {
        this.statement = statement;
    }

    @Override
    public Parameters key(Object key) throws SQLException {
        if (key instanceof Long number) {
            statement.setLong(++index, number);
        } else {
            statement.setObject(++index, key);
        }
        return this;
    }

    @Override
    public Parameters integer(int value) throws SQLException {
        statement.setInt(++index, value);
        return this;
    }

    @Override
    public Parameters text(String value) throws SQLException {
        statement.setString(++index, value);
        return this;
    }

    @Override
    public Parameters hundredths(long value) throws SQLException {
        statement.setBigDecimal(++index, Facts.hundredths(value));
        return this;
    }

    @Override
    public Parameters time(long micros) throws SQLException {
        statement.setObject(++index, new BinaryTime(micros));
        return this;
    }

    @Override
    public void end() {}

    /** The driver would otherwise format each time as text, at a cost that the generator cannot afford. */
    private static final class BinaryTime extends PGobject implements PGBinaryObject {
        private static final long POSTGRES_EPOCH = Micros.of(Instant.parse("2000-01-01T00:00:00Z"));

        private long micros;

        BinaryTime(long micros) {
            this.micros = micros;
            setType("timestamptz");
        }

        @Override
        public void setByteValue(byte[] bytes, int offset) {
            micros = ByteConverter.int8(bytes, offset) + POSTGRES_EPOCH;
        }

        @Override
        public int lengthInBytes() {
            return Long.BYTES;
        }

        @Override
        public void toBytes(byte[] bytes, int offset) {
            ByteConverter.int8(bytes, offset, micros - POSTGRES_EPOCH);
        }

        @Override
        public String getValue() {
            return Micros.time(micros).toString();
        }

        @Override
        public boolean isNull() {
            return false;
        }
    }
}
