package io.tidewater.engine.duckdb;

import java.util.Map;

/** DuckDB has an allocator of its own beside the C library's. Both keep what is freed. */
public final class Allocators {
    private static final DuckConnection EMPTY_DATABASE = new DuckDatabase(Map.of("threads", "1")).connect();

    private Allocators() {}

    /** Gives free memory back to the system. DuckDB does so for the whole process whenever a database's limit is set. */
    public static synchronized void trim() {
        EMPTY_DATABASE.run("SET memory_limit = '64MB'");
        CLibrary.trim();
    }
}
