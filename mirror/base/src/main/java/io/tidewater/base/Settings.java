package io.tidewater.base;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;

/** Every setting. {@code docs/reference/settings.md} is generated from this list. */
public final class Settings {
    private static final Map<String, Setting<?>> ALL = new TreeMap<>();

    // Source
    public static final Setting<OptionalLong> SOURCE_MAX_BACKLOG = automaticBytes(
            "source.max_backlog",
            "Log that the source holds for capture, open transactions included. `auto` is 32GB, or less on a small disk.");
    public static final Setting<Long> SOURCE_MAX_PENDING_ROWS =
            count("source.max_pending_rows", "1000000000", "Rows that apply has not reached.");
    public static final Setting<Long> SOURCE_FOLLOWER_CAPTURE_RATE = count(
            "source.follower_capture_rate",
            "5000",
            "Commits a second from which a follower of the built-in source captures in its leader's place.");
    /**
     * Spares a benchmark the loading of its history, estimated at nine hours and 500 GB for 20 billion rows. Off
     * because these rows never pass through capture, so only a bucket that the benchmark filled has them. Turn it on
     * only for that benchmark. See journal/lived-in-history.md.
     */
    public static final Setting<String> SOURCE_BASE_ROWS = text(
            "source.base_rows",
            "",
            "Rows that the built-in source computes and does not store, such as `kestrel:2B:7` for [a benchmark's history](benchmark.md#at-full-size).");

    // PostgreSQL
    public static final Setting<String> SOURCE_URL =
            text("source.url", "", "The PostgreSQL database to mirror. Empty means the built-in source.");
    public static final Setting<String> SOURCE_SHARDS = text(
            "source.shards",
            "",
            "The names of the [shards](../guides/sources.md#shards), with commas between. The first is at `source.url`.");

    /** Stands for one setting for each name. */
    public static final Setting<String> FURTHER_SOURCE_URL = text(
            "source.NAME.url",
            "",
            "A [further database](../guides/sources.md), whose schema `public` is the mirror's `NAME`. Empty removes it and its tables.");

    public static final Setting<String> SOURCE_TABLES =
            text("source.tables", "*", "PostgreSQL: the tables to mirror, as a list such as `orders,sales.*`.");
    public static final Setting<String> SOURCE_EXCLUDE_TABLES =
            text("source.exclude_tables", "", "PostgreSQL: tables to leave out.");
    public static final Setting<String> SOURCE_EXCLUDE_COLUMNS = text(
            "source.exclude_columns",
            "",
            "PostgreSQL: columns to leave out, as a list such as `users.password,*.secret_*`.");
    public static final Setting<String> SOURCE_ALLOW_TABLES = text(
            "source.allow_tables",
            "",
            "PostgreSQL: once anything is excluded, the [later tables](exclusions.md#what-is-new-stays-out) to mirror.");
    public static final Setting<String> SOURCE_ALLOW_COLUMNS = text(
            "source.allow_columns",
            "",
            "PostgreSQL: once anything is excluded, the later columns to mirror, as a list such as `users.nickname`.");
    public static final Setting<Long> SOURCE_REVISION = count(
            "source.revision",
            "1",
            "PostgreSQL: raise it to [let in again](exclusions.md) what a change of the file has left out. `up --set` does so itself.");
    /**
     * {@code dense} stores a row in 27.9 bytes and not 47.1, and writes it in 0.83 µs and not 0.37. Off because the
     * peak is short of processor time and not of disk. Turn it on when the rows would outgrow the disk. See
     * journal/billion-rows.md.
     */
    public static final Setting<String> SOURCE_STORAGE = choice(
            "source.storage",
            "How the built-in source stores rows. `dense` takes about 40% less disk than `fast`, and more processor time.",
            "fast",
            "dense");

    public static final Setting<String> SOURCE_GUARD = choice(
            "source.guard",
            "PostgreSQL: `on` makes it refuse writes to mirrored tables past `source.max_backlog`.",
            "on",
            "off");
    public static final Setting<OptionalLong> SOURCE_CATCH_UP_BACKLOG = automaticBytes(
            "source.catch_up_backlog",
            "PostgreSQL: unread log past which it is decoded in parallel, in stretches of this size. `auto` is 128MB.");
    public static final Setting<Long> SOURCE_CATCH_UP_WORKERS = count(
            "source.catch_up_workers",
            "4",
            "PostgreSQL: connections that decode such a backlog, each with a temporary slot.");
    public static final Setting<Long> SOURCE_COPY_WORKERS =
            count("source.copy_workers", "4", "PostgreSQL: connections that copy a table at once.");
    public static final Setting<Long> SOURCE_COPY_RATE =
            count("source.copy_rate", "100000000", "PostgreSQL: the most rows that a copy reads each second.");
    public static final Setting<OptionalLong> SOURCE_ROW_CACHE = automaticBytes(
            "source.row_cache",
            "PostgreSQL: capture's disk for recent rows of tables whose updates leave out large values. `auto` is 8GB.");
    public static final Setting<Duration> SOURCE_MAX_TABLE_WAIT = duration(
            "source.max_table_wait",
            "1500ms",
            "PostgreSQL: how long a commit waits while capture reads rows from the mirror. Past that, their table alone is held.");
    public static final Setting<Duration> SOURCE_AUDIT_INTERVAL = duration(
            "source.audit_interval",
            "5s",
            "PostgreSQL: the shortest pause between two samples of rows that the audit compares.");
    public static final Setting<Duration> SOURCE_AUDIT_PERIOD =
            duration("source.audit_period", "7d", "PostgreSQL: how often the audit compares all rows of every table.");

    // Capture
    public static final Setting<Duration> CAPTURE_INTERVAL =
            duration("capture.interval", "250ms", "How often a batch is published while commits arrive.");

    // Apply
    public static final Setting<OptionalLong> APPLY_KEY_DISK = automaticBytes(
            "apply.key_disk",
            "Disk in which each apply node keeps the keys and tenants of old files. `auto` is half of the free disk.");
    public static final Setting<Duration> APPLY_INTERVAL = duration(
            "apply.interval", "10s", "How often the target tables move. They move sooner while the mirror catches up.");
    public static final Setting<Duration> CHANGES_RETENTION =
            duration("changes.retention", "7d", "How long applied changes stay in the feed.");
    public static final Setting<Duration> TABLES_PURGE_WITHIN = duration(
            "tables.purge_within",
            "30d",
            "How soon deleted rows and dropped columns leave the tables' files and indexes. A file that holds some is written again every third of this.");
    public static final Setting<Duration> TABLES_RETENTION = duration(
            "tables.retention", "15m", "How long replaced files stay, and so the longest that one read may last.");

    public static final Setting<Long> TABLES_SCHEMA_QUOTA = add(
            "tables.schema_quota", "100GB", "Storage for the tables in each schema of the mirror's own.", Units::bytes);

    public static final Setting<String> HISTORY_TABLES =
            text("history.tables", "", "The tables that begin to keep their past, as a list such as `orders,sales.*`.");
    public static final Setting<Duration> HISTORY_RETENTION =
            duration("history.retention", "400d", "How long they keep it.");

    public static final Setting<Double> INDEXES_BUDGET = number(
            "indexes.budget",
            "3",
            100,
            "Storage for the indexes that the mirror chooses, as a multiple of the tables' bytes.");

    // Query nodes: caches
    public static final Setting<OptionalLong> QUERY_DISK_CACHE = automaticBytes(
            "query.disk_cache", "Disk that each query node uses for cached files. `auto` is a share of the free disk.");

    public static final Setting<OptionalLong> QUERY_MEMORY_CACHE = automaticBytes(
            "query.memory_cache",
            "Memory outside the heap that each query node uses for packed columns. `auto` is a fifth of its share of the machine's, and at most two thirds of a `query.heap` that is set.");
    public static final Setting<Duration> QUERY_ACCESS_TIMEOUT = duration(
            "query.access_timeout",
            "1m",
            "How long a query node that is cut off from a working store trusts its list of users. After that it serves only the owner.");

    /** A revocation cannot arrive meanwhile. Raise it where reads matter more than that. See journal/source-access.md. */
    public static final Setting<Duration> QUERY_SOURCE_ACCESS_TIMEOUT = duration(
            "query.source_access_timeout",
            "1m",
            "How long a query node that does not hear from capture trusts the source's privileges and policies. After that, reads that go by them fail. Keep it at 15 s or more.");
    /**
     * {@code always} also adds up the upkeep of tenants that would fit each node, and {@code never} spares every hop. Set one only
     * where {@code auto} has been measured to be wrong. See journal/tenant-owners.md.
     */
    public static final Setting<String> QUERY_DIVIDE_TENANTS = choice(
            "query.divide_tenants",
            "Whether query nodes pass each tenant's queries to the node that owns it: `always`, `never`, or `auto`, which is once the tenants' tables as stored exceed a quarter of `query.memory_cache`.",
            "auto",
            "always",
            "never");

    /**
     * {@code bytes} keeps the names of text columns in Iceberg. Off because engines then sort them, and answer {@code <} and
     * {@code max}, otherwise than the source. Set it where jobs only match, group and join text. See journal/iceberg-types.md.
     */
    public static final Setting<String> QUERY_ICEBERG_TEXT_ORDER = choice(
            "query.iceberg_text_order",
            "With `source`, Iceberg calls a text column `NAME_as_stored` unless its collation sorts by bytes, as engines do. With `bytes`, you accept their order, and it keeps its name.",
            "source",
            "bytes");

    public static final Setting<String> QUERY_AGREEMENT = choice(
            "query.agreement",
            "Whether query nodes order reads among themselves: `on`, or `off`, with which each read waits for the store.",
            "on",
            "off");

    public static final Setting<Duration> QUERY_HEAD_CHECK_INTERVAL = duration(
            "query.head_check_interval",
            "5ms",
            "How often a query node asks the store for the log's head while reads wait for it. Shorter makes reads faster and costs more requests.");

    // Query nodes: sessions
    /**
     * Gives a record of who ran what. Off because it puts queries' values in the log, and writes 3 MB a second at 10,000
     * queries. Turn it on where reads must be accounted for. See journal/limits-and-record.md.
     */
    public static final Setting<String> QUERY_LOG_STATEMENTS = choice(
            "query.log_statements",
            "Whether each query node writes every query to its log, with who ran it: `on` or `off`.",
            "off",
            "on");

    public static final Setting<Long> QUERY_MAX_CONNECTIONS =
            count("query.max_connections", "16384", "Connections that each query node accepts.");
    public static final Setting<OptionalLong> QUERY_MEMORY = automaticBytes(
            "query.memory",
            "Memory for joins, groups and sorts on each query node, outside its heap. `auto` is half as much as the heap.");
    public static final Setting<Long> QUERY_SPILL = add(
            "query.spill",
            "8GB",
            "Disk that heavy queries may use on each query node when memory runs out.",
            Units::bytes);
    public static final Setting<Long> QUERY_JAVA_ROWS = add(
            "query.java_rows",
            "1M",
            "A query that must hold more rows at once runs in DuckDB. With `0`, none runs in Java.",
            Units::count);
    public static final Setting<Long> QUERY_SPREAD_ROWS = add(
            "query.spread_rows",
            "1M",
            "A grouping or top-N over at least so many rows is spread over the query nodes, if that pays. `0` spreads whatever can be divided, however small.",
            Units::count);
    public static final Setting<Duration> QUERY_QUICK_TIME =
            duration("query.quick_time", "500ms", "Processor time after which a query counts as heavy.");
    public static final Setting<Duration> QUERY_OVERLOAD_WAIT = duration(
            "query.overload_wait",
            "500ms",
            "How long a query may wait for its turn on an overloaded node. After that it gets `53000`.");
    public static final Setting<Long> QUERY_HEAVY_QUERIES = count(
            "query.heavy_queries",
            "3",
            "Heavy queries that run at once on each query node, and as many long ones. Others wait.");
    public static final Setting<Duration> QUERY_HEAVY_TIME =
            duration("query.heavy_time", "5s", "Time after which a heavy query counts as long.");
    public static final Setting<OptionalLong> QUERY_HEAVY_THREADS = add(
            "query.heavy_threads",
            "auto",
            "Threads that the heavy queries of a query node share. `auto` is a quarter of the cores and more while they are idle, but at most one for each 256MB of `query.memory`.",
            text -> text.equals("auto") ? OptionalLong.empty() : OptionalLong.of(positive(Units.count(text))));
    public static final Setting<OptionalLong> QUERY_MAINTAINED_MEMORY = add(
            "query.maintained_memory",
            "auto",
            "Heap for keeping the answers of recurring queries current. `auto` is 16% of `query.heap`, and `0` turns that off.",
            text -> text.equals("auto") ? OptionalLong.empty() : OptionalLong.of(Units.bytes(text)));
    public static final Setting<Long> QUERY_SCAN_REQUESTS = count(
            "query.scan_requests",
            "5",
            "Large requests that each query node keeps open for its shares of a scan of everything, and for all scans beside 100 small queries a second. Each brings about 40 MB/s, and other queries slow down once they fill the machine's link.");
    public static final Setting<OptionalLong> QUERY_RESULT_CACHE = add(
            "query.result_cache",
            "auto",
            "Heap for answers that are reused while their tables stay the same. `auto` is 2% of `query.heap` up to 64 MB, and `0` turns that off.",
            text -> text.equals("auto") ? OptionalLong.empty() : OptionalLong.of(Units.bytes(text)));

    // Query nodes: the companion
    public static final Setting<String> COMPANION_PROGRAMS = text(
            "companion.programs",
            "auto",
            "The folder of PostgreSQL's programs for [the companion](companion.md). `auto` looks in the usual places, and `off` starts none.");
    public static final Setting<Long> COMPANION_STATEMENTS = count(
            "companion.statements", "5", "Statements that run at once in each query node's companion. Others wait.");
    public static final Setting<Long> COMPANION_MEMORY = add(
            "companion.memory",
            "512MB",
            "Memory for each statement in the companion.",
            text -> positive(Units.bytes(text)));
    public static final Setting<Long> COMPANION_ROWS =
            count("companion.rows", "50M", "Rows that one statement in the companion may read from the mirror.");
    public static final Setting<Long> COMPANION_TEMP_SIZE = add(
            "companion.temp_size",
            "1GB",
            "Disk for the temporary tables of one session.",
            text -> positive(Units.bytes(text)));
    public static final Setting<Long> COMPANION_TEMP_SESSIONS =
            count("companion.temp_sessions", "32", "Sessions of each query node that may have temporary tables.");

    // Encryption
    /**
     * With {@link #TLS_KEY}, lets clients verify the SQL and catalog ports by an authority that they already trust; its
     * cost was not measured. Off because only the operator has such a certificate, and the cluster's own serve off
     * loopback. Set it for clients that check the host's name through a balancer. See journal/switches.md.
     */
    public static final Setting<String> TLS_CERTIFICATE = text(
            "tls.certificate",
            "",
            "The absolute path of a PEM certificate chain. With it the SQL ports offer TLS, and require it of other hosts.");

    public static final Setting<String> TLS_KEY =
            text("tls.key", "", "The absolute path of that certificate's private key, in unencrypted PKCS #8 PEM.");

    // Store
    public static final Setting<String> STORE_LATENCY = choice(
            "store.latency", "The delay that the built-in store adds to each request: `s3` or `none`.", "s3", "none");
    public static final Setting<List<String>> STORE_VOTERS = add(
            "store.voters",
            "",
            "The store nodes that replicate the namespace, separated by commas. Empty means the first five, three or one.",
            text -> Splitter.on(',').trimResults().omitEmptyStrings().splitToList(text));
    public static final Setting<Duration> STORE_REPAIR_AFTER = duration(
            "store.repair_after", "1m", "How long a store node may be silent before its copies are made elsewhere.");
    public static final Setting<Duration> STORE_SCRUB_INTERVAL =
            duration("store.scrub_interval", "1d", "How often each store node reads and checks all its copies.");
    public static final Setting<Long> STORE_DISK_RESERVE =
            add("store.disk_reserve", "256MB", "Disk that each store node leaves free for its log.", Units::bytes);
    public static final Setting<Long> STORE_SNAPSHOT_EVERY = add(
            "store.snapshot_every", "16MB", "Log after which a store node takes a snapshot of the namespace.", text -> {
                if (Units.bytes(text) < 64 << 10) {
                    throw new IllegalArgumentException("it must be at least 64KB");
                }
                return Units.bytes(text);
            });
    /**
     * This and the next three give tests the failures of a real S3 service; they gain no speed, and their cost was not
     * measured. Off because they make requests fail. Turn them on only to test, as chaos does. See journal/chaos.md.
     */
    public static final Setting<Double> STORE_INJECT_ERRORS =
            share("store.inject_errors", "Share of requests that the built-in store answers with 500 or 409.");

    public static final Setting<Double> STORE_INJECT_SLOWDOWNS =
            share("store.inject_slowdowns", "Share of requests that it answers with 503 SlowDown.");
    public static final Setting<Double> STORE_INJECT_LOST_REPLIES =
            share("store.inject_lost_replies", "Share of requests that take effect and get no reply.");
    public static final Setting<Double> STORE_INJECT_LATE_ARRIVALS =
            share("store.inject_late_arrivals", "Share of requests that get no reply and take effect up to 5 s later.");

    // Processes
    /**
     * {@code always} encrypts traffic between nodes on loopback too; its cost was not measured. Off because that
     * traffic never leaves the machine, and clients would need the cluster's certificate. Turn it on if loopback ports
     * are forwarded, or the machine is shared. See journal/switches.md.
     */
    public static final Setting<String> TLS_CLUSTER = choice(
            "tls.cluster",
            "When all ports use TLS, with the cluster's own certificates: `auto`, once any node is off loopback, or `always`.",
            "auto",
            "always");

    public static final Setting<Duration> ELECTION_TIMEOUT = duration(
            "cluster.election_timeout",
            "500ms",
            "Silence after which source or store nodes replace their leader. Longer suits slow machines and networks."
                    + " Clients give a built-in store node four times this to answer, and 2 s at least.");
    public static final Setting<String> STORE_URL =
            text("store.url", "s3://tidewater", "The bucket, and the prefix in it, that holds the mirror.");
    public static final Setting<String> STORE_ENDPOINT = text(
            "store.endpoint",
            "",
            "The address of an outside S3 service. Empty means the store nodes, or Amazon S3 if there are none.");
    public static final Setting<String> STORE_REGION =
            text("store.region", "us-east-1", "The bucket's region. `up` takes it from the AWS settings or profile.");
    /**
     * With {@link #STORE_KMS_KEY}, satisfies a bucket whose policy demands a named encryption; its cost was not
     * measured. Off because the bucket's own default then applies, and services without KMS refuse the header. Turn it
     * on when the bucket refuses uploads without it. See journal/switches.md.
     */
    public static final Setting<String> STORE_ENCRYPTION = choice(
            "store.encryption",
            "The server-side encryption that uploads to an outside bucket ask for: `AES256`, `aws:kms`, `aws:kms:dsse`, or the bucket's `default`.",
            "default",
            "AES256",
            "aws:kms",
            "aws:kms:dsse");

    public static final Setting<String> STORE_KMS_KEY =
            text("store.kms_key", "", "The KMS key for that encryption. Empty means S3's own.");
    public static final Setting<String> STORE_CHECKSUM = choice(
            "store.checksum",
            "The checksum that uploads to an outside bucket carry: `crc32c`, `sha256` or `md5`.",
            "crc32c",
            "sha256",
            "md5");
    public static final Setting<OptionalLong> SOURCE_HEAP = heap(Role.SOURCE);
    public static final Setting<OptionalLong> CAPTURE_HEAP = heap(Role.CAPTURE);
    public static final Setting<OptionalLong> APPLY_HEAP = heap(Role.APPLY);
    public static final Setting<OptionalLong> QUERY_HEAP = heap(Role.QUERY);
    public static final Setting<OptionalLong> STORE_HEAP = heap(Role.STORE);

    private Settings() {}

    public static Map<String, Setting<?>> byName() {
        return Collections.unmodifiableMap(ALL);
    }

    private static Setting<OptionalLong> heap(Role role) {
        return automaticBytes(
                role + ".heap",
                "Java heap of each %s node. `auto` is a share of the machine's memory.".formatted(role));
    }

    private static Setting<Duration> duration(String name, String defaultText, String meaning) {
        return add(name, defaultText, meaning, text -> {
            Duration duration = Units.duration(text);
            positive(duration.toMillis());
            return duration;
        });
    }

    private static Setting<Long> count(String name, String defaultText, String meaning) {
        return add(name, defaultText, meaning, text -> positive(Units.count(text)));
    }

    private static Setting<OptionalLong> automaticBytes(String name, String meaning) {
        return add(
                name,
                "auto",
                meaning,
                text -> text.equals("auto") ? OptionalLong.empty() : OptionalLong.of(positive(Units.bytes(text))));
    }

    private static Setting<Double> share(String name, String meaning) {
        return number(name, "0", 1, meaning);
    }

    private static Setting<Double> number(String name, String defaultText, int most, String meaning) {
        return add(name, defaultText, meaning, text -> {
            Double number = Doubles.tryParse(text);
            if (number == null || !(number >= 0 && number <= most)) {
                throw new IllegalArgumentException("'%s' is not a number from 0 to %d".formatted(text, most));
            }
            return number;
        });
    }

    private static Setting<String> text(String name, String defaultText, String meaning) {
        return add(name, defaultText, meaning, text -> text);
    }

    private static Setting<String> choice(String name, String meaning, String... choices) {
        return add(name, choices[0], meaning, text -> {
            if (!List.of(choices).contains(text)) {
                throw new IllegalArgumentException("'%s' is not one of %s".formatted(text, String.join(", ", choices)));
            }
            return text;
        });
    }

    private static long positive(long value) {
        if (value <= 0) {
            throw new IllegalArgumentException("it must be more than zero");
        }
        return value;
    }

    private static <T> Setting<T> add(String name, String defaultText, String meaning, Function<String, T> parser) {
        var setting = new Setting<>(name, defaultText, meaning, parser);
        ALL.put(name, setting);
        return setting;
    }
}
