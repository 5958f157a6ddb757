package io.tidewater.engine.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** What Linux lets a process ask for itself, and Java has no call for. */
public final class ThisProcess {
    private static final int PR_SET_PDEATHSIG = 1;
    private static final int SIGKILL = 9;
    private static final int RLIMIT_DATA = 2;
    private static final MemorySegment GET_LIMIT =
            CLibrary.function("getrlimit").orElseThrow();
    private static final MemorySegment SET_LIMIT =
            CLibrary.function("setrlimit").orElseThrow();

    private ThisProcess() {}

    /** The kernel kills it once the thread that started it has ended, provided that the calling thread still lives. */
    public static void dieWithParent() {
        Api.call(CLibrary.function("prctl").orElseThrow(), PR_SET_PDEATHSIG, SIGKILL);
    }

    /** Allocations fail that would take its writable mappings past this size. */
    public static void limitData(long bytes) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment softAndHard = arena.allocate(JAVA_LONG, 2);
            Api.call(GET_LIMIT, RLIMIT_DATA, softAndHard.address());
            long hard = softAndHard.getAtIndex(JAVA_LONG, 1);
            softAndHard.set(JAVA_LONG, 0, Long.compareUnsigned(bytes, hard) < 0 ? bytes : hard);
            Api.call(SET_LIMIT, RLIMIT_DATA, softAndHard.address());
        }
    }
}
