package io.tidewater.source.exec;

import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Client;
import io.tidewater.source.txn.Transaction;
import io.tidewater.table.schema.Value;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One run of a statement: what its expressions can refer to. */
final class Execution {
    /** The most that a statement keeps in a buffer for its next row. */
    static final int KEPT_BYTES = 32 << 10;

    private static final @Nullable Value[] NO_ROW = {};

    final Transaction transaction;
    /** When the client began the transaction, which may be long before it touched a table. */
    final Instant began;

    final Values parameters;
    final Client client;
    final long maxRowBytes;
    final ZoneId zone;
    /** Those that arithmetic has needed, by index. It needs them for every row, and they are slow to decode. */
    final Map<Integer, BigDecimal> decimalParameters = new HashMap<>();

    /** Replaced after a large value, which it would keep alive. */
    Datum datum = new Datum();

    /** The table's row that is being read or updated. */
    @Nullable
    Value[] row = NO_ROW;

    /** In ON CONFLICT, the row that could not be inserted. */
    @Nullable
    Value[] excluded = NO_ROW;

    Execution(Transaction transaction, Instant began, Values parameters, Client client, long maxRowBytes) {
        this.client = client;
        this.maxRowBytes = maxRowBytes;
        this.transaction = transaction;
        this.began = began;
        this.parameters = parameters;
        this.zone = client.settings().zone();
    }

    /** Decodes a parameter or a field of COPY as it would be assigned to a column of this type. */
    @Nullable
    Value read(Values values, int index, DataType type) {
        if (values.isNull(index)) {
            return null;
        }
        values.read(index, type, datum);
        return decoded(type);
    }

    /** Puts a value into {@link #datum}, for a codec to read. */
    void load(Value value) {
        switch (value) {
            case Value.OfLong(long number) -> datum.setLong(number);
            case Value.OfBytes(byte[] bytes) -> datum.setBytes(bytes);
        }
    }

    /** A copy of what a codec has just left in {@link #datum}. */
    Value decoded(DataType type) {
        if (type.isLong()) {
            return new Value.OfLong(datum.asLong());
        }
        var value = new Value.OfBytes(datum.copyBytes());
        if (datum.length() > KEPT_BYTES) {
            datum = new Datum();
        }
        return value;
    }
}
