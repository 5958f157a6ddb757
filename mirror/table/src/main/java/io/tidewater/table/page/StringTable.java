package io.tidewater.table.page;

import io.tidewater.table.codec.Words;
import io.tidewater.table.vector.BytesVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Numbers distinct strings as they come, up to a limit. A code never changes, so any thread may read while another adds. */
public final class StringTable {
    /** In place of a code. */
    public static final int NONE = -1;

    /** Entry {@code e} is {@code data[offsets[e]..offsets[e + 1])}. The arrays have room for more. */
    record Storage(byte[] data, int[] offsets) {}

    private static final int FIRST_ENTRIES = 16;
    private static final int INTERNED_AT_ONCE = 256;

    private final int mostEntries;
    private final int mostBytes;
    private volatile Storage storage = new Storage(new byte[Long.BYTES * FIRST_ENTRIES], new int[FIRST_ENTRIES + 1]);
    private volatile int size;
    private volatile int longest;
    private volatile @Nullable BytesVector snapshot;
    /** Codes plus one, by hash. At most a quarter are in use, so most strings lie in their first slot. */
    private int[] slots = new int[4 * FIRST_ENTRIES];

    public StringTable(int mostEntries, int mostBytes) {
        this.mostEntries = mostEntries;
        this.mostBytes = mostBytes;
    }

    public int size() {
        return size;
    }

    /** The length of its longest string. */
    public int longest() {
        return longest;
    }

    /** The string's code, or {@link #NONE} if it has none. */
    public synchronized int find(byte[] bytes, int start, int length) {
        return slots[slotOf(bytes, start, length)] - 1;
    }

    /** The string's code, or {@link #NONE} if it is new and there is no room. */
    public synchronized int intern(byte[] bytes, int start, int length) {
        int slot = slotOf(bytes, start, length);
        if (slots[slot] != 0) {
            return slots[slot] - 1;
        }
        if (!hasRoom(1, length)) {
            return NONE;
        }
        int code = size;
        Storage room = roomFor(length);
        System.arraycopy(bytes, start, room.data, room.offsets[code], length);
        room.offsets[code + 1] = room.offsets[code] + length;
        slots[slot] = code + 1;
        longest = Math.max(longest, length);
        size = code + 1;
        if (4 * size > slots.length) {
            slots = new int[2 * slots.length];
            for (int each = 0; each <= code; each++) {
                slots[slotOf(room.data, room.offsets[each], room.offsets[each + 1] - room.offsets[each])] = each + 1;
            }
        }
        return code;
    }

    /**
     * Replaces each mark that is not zero by the code of the string between those offsets. Returns false, with the marks spoilt, if
     * there is no room for one.
     */
    public boolean internAll(byte[] bytes, int[] offsets, int[] marks) {
        return codeAll(bytes, offsets, marks, true);
    }

    /** The same, but it adds no string, and returns false if it lacks one. */
    public boolean findAll(byte[] bytes, int[] offsets, int[] marks) {
        return codeAll(bytes, offsets, marks, false);
    }

    /** Each step is taken for many strings before the next, so that the processor waits for their memory side by side. */
    private synchronized boolean codeAll(byte[] bytes, int[] offsets, int[] marks, boolean adds) {
        int[] entries = new int[INTERNED_AT_ONCE];
        int[] guesses = new int[INTERNED_AT_ONCE];
        int[] starts = new int[INTERNED_AT_ONCE];
        for (int next = 0; next < marks.length; ) {
            int count = 0;
            for (; next < marks.length && count < INTERNED_AT_ONCE; next++) {
                entries[count] = next;
                count += marks[next] == 0 ? 0 : 1;
            }
            Storage now = storage;
            int shift = Long.numberOfLeadingZeros(slots.length - 1L);
            for (int i = 0; i < count; i++) {
                int start = offsets[entries[i]];
                starts[i] = (int) (Words.quickHash(bytes, start, offsets[entries[i] + 1] - start) >>> shift);
            }
            for (int i = 0; i < count; i++) {
                guesses[i] = slots[starts[i]] - 1;
            }
            for (int i = 0; i < count; i++) {
                int start = now.offsets[Math.max(0, guesses[i])];
                // Loading the first byte brings the rest near.
                starts[i] = start < now.data.length && now.data[start] == 0 ? -1 : start;
            }
            for (int i = 0; i < count; i++) {
                int start = offsets[entries[i]];
                int length = offsets[entries[i] + 1] - start;
                boolean found = guesses[i] >= 0
                        && starts[i] >= 0
                        && now.offsets[guesses[i] + 1] - starts[i] == length
                        && Words.equal(now.data, starts[i], bytes, start, length);
                marks[entries[i]] =
                        found ? guesses[i] : adds ? intern(bytes, start, length) : find(bytes, start, length);
                if (marks[entries[i]] == NONE) {
                    return false;
                }
            }
        }
        return true;
    }

    boolean hasRoom(int entries, long bytes) {
        int used = size;
        return used + entries <= mostEntries && storage.offsets[used] + bytes <= mostBytes;
    }

    /** All strings so far, by their codes. It is the same object until one is added. */
    public BytesVector entries() {
        int count = size;
        BytesVector known = snapshot;
        if (known == null || known.size() < count) {
            Storage now = storage;
            known = new BytesVector(now.data, Arrays.copyOf(now.offsets, count + 1), null, null, this);
            snapshot = known;
        }
        return known;
    }

    /** Has every string whose code the caller knows. */
    Storage storage() {
        return storage;
    }

    public synchronized long retainedBytes() {
        return storage.data.length + (long) Integer.BYTES * (2 * storage.offsets.length + slots.length);
    }

    private Storage roomFor(int length) {
        Storage now = storage;
        int needed = now.offsets[size] + length;
        if (needed > now.data.length || size + 1 == now.offsets.length) {
            now = new Storage(
                    needed > now.data.length
                            ? Arrays.copyOf(now.data, Math.max(needed, 2 * now.data.length))
                            : now.data,
                    size + 1 == now.offsets.length ? Arrays.copyOf(now.offsets, 2 * size + 1) : now.offsets);
            storage = now;
        }
        return now;
    }

    private int slotOf(byte[] bytes, int start, int length) {
        Storage now = storage;
        int mask = slots.length - 1;
        int slot = (int) (Words.quickHash(bytes, start, length) >>> Long.numberOfLeadingZeros(mask));
        for (int entry; (entry = slots[slot]) != 0; slot = (slot + 1) & mask) {
            int from = now.offsets[entry - 1];
            if (now.offsets[entry] - from == length && Words.equal(now.data, from, bytes, start, length)) {
                break;
            }
        }
        return slot;
    }
}
