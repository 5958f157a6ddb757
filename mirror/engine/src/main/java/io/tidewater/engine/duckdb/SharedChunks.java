package io.tidewater.engine.duckdb;

import static io.tidewater.engine.duckdb.Api.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidewater.base.MemoryAccount;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * Memory in which one process lays out chunks as DuckDB would, for another to hand to its DuckDB. That one copies each
 * column whole, and no string at all: the addresses that are written are its own.
 */
public final class SharedChunks implements AutoCloseable {
    /** Only the pages that are used take memory. */
    private static final long CAPACITY = 4L << 30;

    /** Past this, it counts among the strings in flight. */
    private static final long ORDINARY_BYTES = 4 << 20;

    private static final int ALIGNMENT = 16;
    private static final int VALIDITY_BYTES = DuckChunk.CAPACITY / Byte.SIZE;
    private static final int MFD_CLOEXEC = 1;

    /** A chunk is described by its rows, and for each column by the addresses of its values, validity and codes. */
    private static final int WORDS_FOR_EACH_COLUMN = 3;

    private final Arena arena = Arena.ofShared();
    private final int descriptor;
    private final long address;
    private final long readersAddress;
    private long used;
    private long reserved;

    private SharedChunks(Path file, int descriptor, long readersAddress) throws IOException {
        this.descriptor = descriptor;
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            address = channel.map(FileChannel.MapMode.READ_WRITE, 0, CAPACITY, arena)
                    .address();
        }
        this.readersAddress = readersAddress == 0 ? address : readersAddress;
    }

    /** For the process that reads. It has no name, so it goes when both have let go of it, however they end. */
    public static SharedChunks create() throws IOException {
        try (Arena names = Arena.ofConfined()) {
            int descriptor = (int) Api.call(
                    CLibrary.function("memfd_create").orElseThrow(),
                    names.allocateFrom("chunks").address(),
                    MFD_CLOEXEC);
            return new SharedChunks(Path.of("/proc/self/fd", Integer.toString(descriptor)), descriptor, 0);
        }
    }

    /** For the process that writes, given the other's id and {@link #name}. */
    public static SharedChunks open(long process, long[] name) throws IOException {
        return new SharedChunks(Path.of("/proc", Long.toString(process), "fd", Long.toString(name[0])), -1, name[1]);
    }

    public long[] name() {
        return new long[] {descriptor, address};
    }

    /** The reader has done with all chunks so far. */
    public void clear() {
        used = 0;
    }

    public long usedBytes() {
        return used;
    }

    /** Whether it has ever grown past what is worth keeping. */
    public boolean hasGrown() {
        return reserved > 0;
    }

    /** Has one more chunk filled, and describes it. Its first word is the number of rows. */
    public long[] write(List<DuckType> types, RowSource.Reader source) {
        var columns = new DuckVector[types.size()];
        for (int i = 0; i < columns.length; i++) {
            columns[i] = new DuckVector(
                    this, allocate((long) DuckChunk.CAPACITY * types.get(i).width()), types.get(i));
        }
        long[] description = new long[1 + WORDS_FOR_EACH_COLUMN * columns.length];
        description[0] = source.fill(new DuckChunk(columns));
        int at = 1;
        for (DuckVector column : columns) {
            for (long part : column.parts()) {
                description[at++] = part == 0 ? 0 : forReader(part);
            }
        }
        return description;
    }

    /** Returns the number of rows. The chunk's strings stay here. */
    public static int read(long[] description, DuckChunk into) {
        int rows = (int) description[0];
        for (int i = 0, at = 1; i < into.columnCount(); i++, at += WORDS_FOR_EACH_COLUMN) {
            into.column(i).copyParts(rows, description[at], description[at + 1], description[at + 2]);
        }
        return rows;
    }

    @Override
    public void close() {
        arena.close();
        MemoryAccount.STRINGS.giveBack(reserved);
        if (descriptor >= 0) {
            Api.call(CLibrary.function("close").orElseThrow(), descriptor, 0);
        }
    }

    long newValidity() {
        long validity = allocate(VALIDITY_BYTES);
        MEMORY.asSlice(validity, VALIDITY_BYTES).fill((byte) -1);
        return validity;
    }

    long keepCodes(int[] codes, int from, int count) {
        long copy = allocate((long) Integer.BYTES * count);
        MemorySegment.copy(codes, from, MEMORY, JAVA_INT, copy, count);
        return copy;
    }

    /** Returns the reader's address of the copy. */
    long keepString(byte[] bytes, int start, int length) {
        long copy = allocate(length);
        MemorySegment.copy(bytes, start, MEMORY, JAVA_BYTE, copy, length);
        return forReader(copy);
    }

    private long forReader(long own) {
        return own - address + readersAddress;
    }

    private long allocate(long bytes) {
        long start = used;
        long end = (start + bytes + ALIGNMENT - 1) & -ALIGNMENT;
        long more = end - ORDINARY_BYTES - reserved;
        if (more > 0) {
            if (end > CAPACITY || !MemoryAccount.STRINGS.tryTake(more)) {
                throw new DuckException("Out of Memory Error: no room for a chunk of " + end + " bytes");
            }
            reserved += more;
        }
        used = end;
        return address + start;
    }
}
