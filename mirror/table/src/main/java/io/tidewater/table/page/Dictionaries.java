package io.tidewater.table.page;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.Compression;
import io.tidewater.table.schema.Column;
import io.tidewater.table.vector.BytesVector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The dictionaries of some parts' columns. Any number of threads may write pages against them, and they are stored once the
 * last page is written. They hold only strings that those pages do, so a deleted value goes with its pages.
 */
public final class Dictionaries {
    public static final int MOST_ENTRIES = 1 << 17;
    public static final int MOST_BYTES = 4 << 20;

    private static final String NAME = "The dictionaries of an index";

    private final Map<Integer, Dictionary> byColumnId = new ConcurrentHashMap<>();

    /** By the ids of their columns. Absent until the first large batch has shown which there are. */
    private volatile @Nullable Map<Integer, Lookup> lookups;

    public static StringTable newTable() {
        return new StringTable(MOST_ENTRIES, MOST_BYTES);
    }

    public Dictionary of(int columnId) {
        Dictionary known = byColumnId.get(columnId);
        return known != null ? known : byColumnId.computeIfAbsent(columnId, _ -> new Dictionary(newTable(), null));
    }

    @Nullable
    Lookup lookupOf(int columnId) {
        Map<Integer, Lookup> chosen = lookups;
        return chosen == null ? null : chosen.get(columnId);
    }

    /** Chooses the lookups by these rows, unless that is done or they are too few. */
    synchronized void chooseLookups(PageLayout layout, List<ColumnBuffer> columns) {
        if (lookups == null && columns.getFirst().size() >= Dependencies.LEAST_ROWS) {
            Map<Integer, Integer> bases = Dependencies.find(layout, columns, this);
            Map<Integer, Lookup> chosen = new TreeMap<>();
            for (Column column : layout.columns()) {
                Integer baseId = bases.get(column.id());
                if (baseId != null) {
                    StringTable table =
                            column.type().isLong() ? null : of(column.id()).table();
                    chosen.put(column.id(), Lookup.empty(baseId, MOST_ENTRIES, table));
                }
            }
            lookups = chosen;
        }
    }

    private Map<Integer, Lookup> lookups() {
        return Objects.requireNonNullElse(lookups, Map.of());
    }

    /** Whether no page has a code, so that nothing need be stored. */
    public boolean isEmpty() {
        return byColumnId.values().stream().allMatch(each -> each.table().size() == 0);
    }

    /** Without the tables that it shares with others. */
    public long retainedBytes() {
        long lookedUp = lookups().values().stream()
                .mapToLong(each -> each.values().length)
                .sum();
        return Integer.BYTES * lookedUp
                + byColumnId.values().stream()
                        .mapToLong(each -> each.translation() != null
                                ? (long) Integer.BYTES * each.translation().length
                                : each.table().retainedBytes())
                        .sum();
    }

    public byte[] encode() {
        var plain = new ByteOutput();
        plain.writeList(new TreeMap<>(byColumnId).entrySet(), column -> {
            BytesVector entries = column.getValue().table().entries();
            plain.writeVarLong(column.getKey());
            plain.writeVarLong(entries.size());
            for (int code = 0; code < entries.size(); code++) {
                plain.writeVarLong(entries.length(code));
            }
            plain.write(entries.data(), 0, entries.offsets()[entries.size()]);
        });
        lookups().forEach((columnId, lookup) -> {
            plain.writeVarLong(columnId);
            lookup.write(of(lookup.baseId()).table().size(), plain);
        });
        var out = new ByteOutput();
        out.writeVarLong(plain.size());
        out.write(Compression.compress(plain).toByteArray());
        return out.toChecksummedBytes();
    }

    /** Verifies the bytes. */
    public static Dictionaries decode(String object, byte[] bytes) {
        return decode(object, bytes, _ -> null);
    }

    /**
     * The same, with the codes of a table that other runs share, wherever that has room.
     *
     * @param shared by a column's id
     */
    public static Dictionaries decode(String object, byte[] bytes, IntFunction<@Nullable StringTable> shared) {
        ByteInput stored = ByteInput.ofStored(NAME, object, bytes);
        byte[] plain = new byte[stored.readVarInt()];
        Compression.decompress(stored.array(), stored.position(), stored.remaining(), plain, plain.length);
        var in = new ByteInput(NAME, plain);
        var all = new Dictionaries();
        for (int columns = in.readVarInt(); columns > 0; columns--) {
            int columnId = in.readVarInt();
            int[] offsets = new int[in.readVarInt() + 1];
            for (int code = 1; code < offsets.length; code++) {
                offsets[code] = offsets[code - 1] + in.readVarInt();
            }
            int start = in.skip(offsets[offsets.length - 1]);
            if (offsets.length > 1) {
                all.byColumnId.put(columnId, dictionary(plain, start, offsets, shared.apply(columnId)));
            }
        }
        Map<Integer, Lookup> lookups = new HashMap<>();
        while (in.remaining() > 0) {
            int columnId = in.readVarInt();
            lookups.put(columnId, Lookup.read(in, all.byColumnId.get(columnId)));
        }
        all.lookups = lookups;
        return all;
    }

    private static Dictionary dictionary(byte[] data, int start, int[] offsets, @Nullable StringTable shared) {
        StringTable table = shared == null ? newTable() : shared;
        int[] codes = new int[offsets.length - 1];
        boolean same = true;
        for (int code = 0; code < codes.length; code++) {
            codes[code] = table.intern(data, start + offsets[code], offsets[code + 1] - offsets[code]);
            if (codes[code] == StringTable.NONE) {
                return dictionary(data, start, offsets, null);
            }
            same &= codes[code] == code;
        }
        return new Dictionary(table, same && shared == null ? null : codes);
    }
}
