package io.tidewater.maintained;

import io.tidewater.executor.vector.StateCodec;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.schema.Values;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The stored form of the totals of a shape without a window. Only the release that wrote it reads it. */
final class TotalsCodec {

    interface Sink {
        /** @param totals a count of rows, and then their cells */
        void accept(Object key, @Nullable Object tuple, long[] totals);
    }

    private TotalsCodec() {}

    static void write(ByteOutput out, TotalsState state) {
        out.writeBoolean(state.extent().whole());
        Values.write(out, state.extent().bound());
        out.writeList(state.partitions().entrySet(), keyed -> {
            StateCodec.writeValue(out, keyed.getKey());
            Partition partition = keyed.getValue();
            out.writeList(partition.contents(), entries -> {
                out.writeVarLong(entries.size());
                for (int entry = 0; entry < entries.size(); entry++) {
                    StateCodec.writeValue(out, partition.tuple(entries.group(entry)));
                    Arrays.stream(entries.totals(entry)).forEach(out::writeZigZag);
                }
            });
        });
    }

    static JoinedRows.Extent read(ByteInput in, Entries.Form form, Sink sink) {
        var extent = new JoinedRows.Extent(in.readBoolean(), Values.read(in));
        long[] totals = new long[form.width()];
        for (int keys = in.readVarInt(); keys > 0; keys--) {
            Object key = Objects.requireNonNull(StateCodec.readValue(in));
            for (int lists = in.readVarInt(); lists > 0; lists--) {
                for (int entries = in.readVarInt(); entries > 0; entries--) {
                    Object tuple = StateCodec.readValue(in);
                    Arrays.setAll(totals, _ -> in.readZigZag());
                    sink.accept(key, tuple, totals);
                }
            }
        }
        return extent;
    }
}
