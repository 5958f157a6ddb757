package io.tidewater.table.vector;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * The loops for which the processor's vector instructions pay, and which the compiler does not give them by itself. Each may leave
 * rubbish in its target beyond what it returns. See journal/kernels.md.
 */
public sealed class BulkLoops permits WideLoops {
    static final BulkLoops PLAIN = new BulkLoops();

    /** {@link WideLoops} need Java's incubating module, and are far slower without the optimising compiler. */
    private static final class Best {
        static final BulkLoops LOOPS =
                ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() && optimises()
                        ? WideLoops.ifSupported()
                        : PLAIN;
    }

    BulkLoops() {}

    public static BulkLoops best() {
        return Best.LOOPS;
    }

    private static boolean optimises() {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("TieredStopAtLevel")
                .getValue()
                .equals("4");
    }

    /** Returns once its loops have been compiled, or it has given up waiting for that. */
    public void warmUp() {}

    /** Unpacks the first of so many fields of one width, each plus the base. Returns how many, and leaves the rest to the caller. */
    public int unpack(byte[] bytes, int start, int width, long base, int count, long[] into, int at) {
        return 0;
    }

    /** Writes the numbers of a word's set bits, each plus the first. Returns where they end. */
    public int rowsOf(long word, int first, int[] rows, int at) {
        int next = at;
        for (long rest = word; rest != 0; rest &= rest - 1) {
            rows[next++] = first + Long.numberOfTrailingZeros(rest);
        }
        return next;
    }

    /** Copies those of 64 values whose bit is set, and returns where they end. The target may be the same array, at no later place. */
    public int keep(long word, long[] values, int from, long[] into, int at) {
        int next = at;
        for (long rest = word; rest != 0; rest &= rest - 1) {
            into[next++] = values[from + Long.numberOfTrailingZeros(rest)];
        }
        return next;
    }

    public void narrow(long[] values, int count, int[] into, int at) {
        for (int i = 0; i < count; i++) {
            into[at + i] = (int) values[i];
        }
    }

    /** A bit for each of up to 64 values, which is set if that exceeds {@code low} by at most {@code span}, without a sign. */
    public long within(long[] values, int from, int count, long low, long span) {
        long bits = 0;
        for (int i = count - 1; i >= 0; i--) {
            long offset = values[from + i] - low;
            bits = 2 * bits + (~((~span & offset) | ((~span | offset) & (span - offset))) >>> 63);
        }
        return bits;
    }

    /** A bit for each of up to 64 values, from the array's second on, which is set unless that exceeds the one before by the step. */
    public long breaks(long[] values, int from, int count, long step) {
        long bits = 0;
        for (int i = from + count - 1; i >= from; i--) {
            long off = values[i] - values[i - 1] - step;
            bits = 2 * bits + ((off | -off) >>> 63);
        }
        return bits;
    }

    /** A bit for each of up to 64 pairs, which is set if the left one is less. */
    public long less(long[] lefts, long[] rights, int from, int count) {
        long bits = 0;
        for (int i = from + count - 1; i >= from; i--) {
            long difference = lefts[i] - rights[i];
            bits = 2 * bits + ((difference ^ ((lefts[i] ^ rights[i]) & (difference ^ lefts[i]))) >>> 63);
        }
        return bits;
    }
}
