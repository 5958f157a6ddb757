package io.tidewater.base;

import java.util.List;

/** The names in a {@link NodeReport} that other parts read. A node leaves out what it does not know. */
public final class Gauges {
    /** Source or capture leader: the position of the last commit. */
    public static final String SOURCE_POSITION = "source_position";
    /** Any node: the most further sources that its release can mirror. Releases up to 0.5.1 leave it out. */
    public static final String MAX_SOURCES = "max_further_sources";

    /** Source or capture leader: log that is held for capture. */
    public static final String SOURCE_BACKLOG_BYTES = "source_backlog_bytes";
    /** Source or capture leader: commits since the process started. */
    public static final String COMMITS = "commits_total";
    /** Any node: the newest position that it knows to be in the metalog. */
    public static final String CAPTURED_POSITION = "captured_position";
    /** Query and apply nodes, and PostgreSQL's capture: see {@link HighestPosition}. */
    public static final String HIGHEST_POSITION = "highest_position";

    /** Query nodes: see {@link HighestPosition#applied}. */
    public static final String HIGHEST_APPLIED = "highest_applied_position";
    /** Source or capture leader: CPU time of capture's threads. */
    public static final String CAPTURE_CPU_SECONDS = "capture_cpu_seconds_total";
    /** Any node: the newest position that it knows to be in the target tables. */
    public static final String APPLIED_POSITION = "applied_position";
    /** Apply leader: captured rows that apply has not reached. */
    public static final String PENDING_ROWS = "pending_rows";
    /** Apply leader: 1 while apply is paused. */
    public static final String APPLY_PAUSED = "apply_paused";
    /** Query node: the position that {@code live} serves. */
    public static final String LIVE_POSITION = "live_position";
    /** Query node: how long ago the source was last known to hold nothing beyond that position. */
    public static final String LAG_SECONDS = "lag_seconds";
    /** Query node: queries answered. */
    public static final String QUERIES = "queries_total";
    /** Query node: the 99th percentile of query time over the last few seconds. */
    public static final String QUERY_P99_SECONDS = "query_p99_seconds";
    /** Query node: the process id of its worker for heavy queries. */
    public static final String WORKER_PID = "worker_process_id";
    /** Query node: the bytes of its own tenants' pages that it has room for, and has yet to fetch. */
    public static final String LACKING_PAGE_BYTES = "lacking_page_bytes";

    /** A query node's shapes, with those that it is still building. */
    public static final String SHAPES = "maintained_shapes";

    public static final String SHAPE_BUILDS = "maintained_builds";
    /** Store leader: objects in the bucket. */
    public static final String STORE_OBJECTS = "store_objects";
    /** Store leader: bytes in the bucket, each counted once. */
    public static final String STORE_BYTES = "store_bytes";
    /** Every node: its process id. */
    public static final String PID = "process_id";
    /** Every node: CPU time of its process, and of those that it has started. */
    public static final String CPU_SECONDS = "process_cpu_seconds_total";
    /** Every node: resident memory of the same processes, native memory included. */
    public static final String RESIDENT_BYTES = "process_resident_bytes";
    /** Every node: see {@link DiskWatch}. */
    public static final String DISK_SILENT_SECONDS = "disk_silent_seconds";
    /** Every client of the store: requests sent. */
    public static final String STORE_REQUESTS = "client_store_requests_total";
    /** Every client of the store: how long ago a request last succeeded. */
    public static final String STORE_SILENCE_SECONDS = "client_store_silence_seconds";
    /** Every client of the store: objects created. */
    public static final String OBJECTS_CREATED = "client_objects_created_total";
    /** Every client of the store: bytes in the objects that it created. */
    public static final String BYTES_CREATED = "client_bytes_created_total";
    /** Every client of the store: bytes that it has read. */
    public static final String BYTES_FETCHED = "client_bytes_fetched_total";

    /** Every node: the time of the cores on which it may run, whoever used them. */
    public static final String CORES_BUSY = "cores_busy_seconds_total";

    public static final String CORES_DISK_WAIT = "cores_disk_wait_seconds_total";
    public static final String CORES_STOLEN = "cores_stolen_seconds_total";
    public static final String CORES_IDLE = "cores_idle_seconds_total";
    /** Every node: bytes between its machine and others. */
    public static final String LINK_RECEIVED = "link_received_bytes_total";

    public static final String LINK_SENT = "link_sent_bytes_total";
    /** Every node: bytes that its process has moved from and to the disk itself, not the system's cache. */
    public static final String DISK_READ = "disk_read_bytes_total";

    public static final String DISK_WRITTEN = "disk_written_bytes_total";
    /** Every node: bytes that it has allocated on its heap. */
    public static final String ALLOCATED = "heap_allocated_bytes_total";
    /** Every node: the {@link Metrics#timer} of its garbage collector's pauses. */
    public static final String PAUSE = "heap_pause";

    public static final String PAUSE_SECONDS = PAUSE + "_seconds_total";
    /** Seconds hardly hold a hundred pauses, so their 99th percentile is the longest. */
    public static final String LONGEST_PAUSE = PAUSE + "_p99_seconds";

    private Gauges() {}

    /** Together they are all of the cores' time. */
    public static List<String> coreSeconds() {
        return List.of(CORES_BUSY, CORES_DISK_WAIT, CORES_STOLEN, CORES_IDLE);
    }
}
