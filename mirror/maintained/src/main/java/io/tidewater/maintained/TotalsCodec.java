package io.tidewater.maintained;

import com.google.common.base.Preconditions;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Value;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The stored form of the totals of a shape without a window. Only the release that wrote it reads it. */
final class TotalsCodec {
    private enum Tag {
        NULL,
        FAILED,
        BOOLEAN,
        LONG,
        DOUBLE,
        DECIMAL,
        TEXT,
        LIST
    }

    interface Sink {
        /** @param totals a count of rows, and then their cells */
        void accept(Object key, @Nullable Object tuple, long[] totals);
    }

    private TotalsCodec() {}

    static void write(ByteOutput out, TotalsState state) {
        out.writeBoolean(state.extent().whole());
        switch (state.extent().bound()) {
            case null -> out.write(0);
            case Value.OfLong(long number) -> {
                out.write(1);
                out.writeZigZag(number);
            }
            case Value.OfBytes(byte[] bytes) -> {
                out.write(2);
                out.writeSized(bytes);
            }
        }
        out.writeList(state.partitions().entrySet(), keyed -> {
            write(out, keyed.getKey());
            Partition partition = keyed.getValue();
            out.writeList(partition.contents(), entries -> {
                out.writeVarLong(entries.size());
                for (int entry = 0; entry < entries.size(); entry++) {
                    write(out, partition.tuple(entries.group(entry)));
                    Arrays.stream(entries.totals(entry)).forEach(out::writeZigZag);
                }
            });
        });
    }

    static JoinedRows.Extent read(ByteInput in, Entries.Form form, Sink sink) {
        var extent = new JoinedRows.Extent(
                in.readBoolean(),
                switch (in.readByte()) {
                    case 0 -> null;
                    case 1 -> new Value.OfLong(in.readZigZag());
                    default -> new Value.OfBytes(in.readSized());
                });
        long[] totals = new long[form.width()];
        for (int keys = in.readVarInt(); keys > 0; keys--) {
            Object key = Objects.requireNonNull(read(in));
            for (int lists = in.readVarInt(); lists > 0; lists--) {
                for (int entries = in.readVarInt(); entries > 0; entries--) {
                    Object tuple = read(in);
                    Arrays.setAll(totals, _ -> in.readZigZag());
                    sink.accept(key, tuple, totals);
                }
            }
        }
        return extent;
    }

    private static void write(ByteOutput out, @Nullable Object value) {
        switch (value) {
            case null -> tagged(out, Tag.NULL);
            case Boolean truth -> tagged(out, Tag.BOOLEAN).writeBoolean(truth);
            case Long number -> tagged(out, Tag.LONG).writeZigZag(number);
            case Double number -> tagged(out, Tag.DOUBLE).writeLong(Double.doubleToLongBits(number));
            case BigDecimal number -> tagged(out, Tag.DECIMAL).writeString(number.toString());
            case String text -> tagged(out, Tag.TEXT).writeString(text);
            case List<?> values -> tagged(out, Tag.LIST).writeList(values, each -> write(out, each));
            default -> {
                Preconditions.checkArgument(Computed.isFailure(value), "A shape holds a %s", value.getClass());
                tagged(out, Tag.FAILED);
            }
        }
    }

    @CanIgnoreReturnValue
    private static ByteOutput tagged(ByteOutput out, Tag tag) {
        out.write(tag.ordinal());
        return out;
    }

    private static @Nullable Object read(ByteInput in) {
        return switch (in.readChoice(Tag.values())) {
            case NULL -> null;
            case FAILED -> Computed.FAILED;
            case BOOLEAN -> Boolean.valueOf(in.readBoolean());
            case LONG -> Long.valueOf(in.readZigZag());
            case DOUBLE -> Double.valueOf(Double.longBitsToDouble(in.readLong()));
            case DECIMAL -> new BigDecimal(in.readString());
            case TEXT -> in.readString();
            case LIST -> {
                @Nullable Object[] values = new Object[in.readVarInt()];
                Arrays.setAll(values, _ -> read(in));
                yield Arrays.asList(values);
            }
        };
    }
}
