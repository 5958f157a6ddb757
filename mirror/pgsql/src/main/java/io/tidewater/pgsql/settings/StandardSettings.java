package io.tidewater.pgsql.settings;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.io.Resources;
import io.tidewater.pgsql.PgException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * PostgreSQL's settings that clients set or ask for. One that would change how values are read or printed accepts only
 * what the codecs do.
 */
final class StandardSettings {
    private static final String PLAIN_LOCALES = "c|c\\.utf-?8|posix";

    /** The planner's switches, which analysts' scripts often set. No answer depends on them. */
    private static final String PLANNER_SWITCHES =
            "async_append bitmapscan gathermerge hashagg hashjoin incremental_sort indexonlyscan indexscan material memoize mergejoin nestloop parallel_append parallel_hash partition_pruning partitionwise_aggregate partitionwise_join seqscan sort tidscan";

    private static final ImmutableList<SettingDefinition> SINGLE = ImmutableList.of(
            SettingDefinition.constant("server_version", "15.0 (Tidewater)").asReported(),
            SettingDefinition.constant("server_version_num", "150000"),
            SettingDefinition.constant("server_encoding", "UTF8").asReported(),
            SettingDefinition.constant("integer_datetimes", "on").asReported(),
            SettingDefinition.constant("is_superuser", "off").asReported(),
            SettingDefinition.constant("max_identifier_length", "63"),
            SettingDefinition.constant("max_index_keys", "32"),
            SettingDefinition.constant("lc_collate", "C"),
            SettingDefinition.constant("lc_ctype", "C.UTF-8"),
            SettingDefinition.constant("password_encryption", "scram-sha-256"),
            new SettingDefinition("application_name", "", true, name -> Ascii.truncate(name, 63, "")),
            SettingDefinition.text("TimeZone", "UTC").asReported(),
            // PostgreSQL ignores punctuation in the name, and asyncpg sends it in quotes.
            only("client_encoding", "UTF8", "\\W*(utf[-_]?8|unicode|sql_ascii)\\W*")
                    .asReported(),
            only("DateStyle", "ISO, MDY", "ISO, MDY").asReported(),
            only("IntervalStyle", "postgres", "postgres").asReported(),
            only("standard_conforming_strings", "on", "on|true|yes|1").asReported(),
            only("bytea_output", "hex", "hex"),
            only("lc_monetary", "C", PLAIN_LOCALES),
            only("lc_numeric", "C", PLAIN_LOCALES),
            only("lc_time", "C", PLAIN_LOCALES),
            SettingDefinition.integer("extra_float_digits", 1, 1, 3),
            SettingDefinition.text("search_path", "\"$user\", public"),
            SettingDefinition.oneOf("client_min_messages", "notice", "warning", "error", "log", "debug", "debug1"),
            SettingDefinition.oneOf(
                    "default_transaction_isolation",
                    "read committed",
                    "read uncommitted",
                    "repeatable read",
                    "serializable"),
            SettingDefinition.bool("default_transaction_read_only", false).asReported(),
            SettingDefinition.duration("statement_timeout", Duration.ZERO),
            SettingDefinition.duration("lock_timeout", Duration.ZERO),
            SettingDefinition.duration("idle_in_transaction_session_timeout", Duration.ZERO),
            only("idle_session_timeout", "0", "0"),
            only("transaction_timeout", "0", "0"),
            // Accepted because no answer depends on them.
            SettingDefinition.bool("default_transaction_deferrable", false),
            SettingDefinition.bool("escape_string_warning", true),
            SettingDefinition.bool("check_function_bodies", true),
            SettingDefinition.bool("row_security", true),
            SettingDefinition.bool("jit", false),
            SettingDefinition.bool("synchronize_seqscans", true),
            SettingDefinition.text("synchronous_commit", "on"),
            SettingDefinition.text("work_mem", "4MB"),
            SettingDefinition.text("maintenance_work_mem", "64MB"),
            SettingDefinition.text("hash_mem_multiplier", "2"),
            SettingDefinition.text("temp_buffers", "8MB"),
            SettingDefinition.text("effective_cache_size", "4GB"),
            SettingDefinition.text("random_page_cost", "4"),
            SettingDefinition.text("seq_page_cost", "1"),
            SettingDefinition.text("parallel_setup_cost", "1000"),
            SettingDefinition.text("parallel_tuple_cost", "0.1"),
            SettingDefinition.text("cursor_tuple_fraction", "0.1"),
            SettingDefinition.text("lc_messages", "C"),
            SettingDefinition.integer("max_parallel_workers_per_gather", 2, 0, 1024),
            SettingDefinition.integer("join_collapse_limit", 8, 1, Integer.MAX_VALUE),
            SettingDefinition.integer("from_collapse_limit", 8, 1, Integer.MAX_VALUE),
            SettingDefinition.oneOf("plan_cache_mode", "auto", "force_generic_plan", "force_custom_plan"),
            SettingDefinition.oneOf("xmloption", "content", "document"),
            SettingDefinition.text("default_tablespace", ""),
            SettingDefinition.text("default_table_access_method", "heap"));

    static final ImmutableList<SettingDefinition> ALL = Stream.concat(
                    SINGLE.stream(),
                    Splitter.on(' ')
                            .splitToStream(PLANNER_SWITCHES)
                            .map(name -> SettingDefinition.bool("enable_" + name, true)))
            .collect(ImmutableList.toImmutableList());

    /** In lower case, the names that any supported version has. */
    private static final Set<String> OF_POSTGRES = readNames();

    private StandardSettings() {}

    static boolean isOfPostgres(String key) {
        return OF_POSTGRES.contains(key);
    }

    private static Set<String> readNames() {
        try {
            return Set.copyOf(Resources.readLines(
                    Resources.getResource(StandardSettings.class, "postgres_settings.txt"), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static SettingDefinition only(String name, String value, String spellings) {
        Pattern accepted = Pattern.compile(spellings, Pattern.CASE_INSENSITIVE);
        return new SettingDefinition(name, value, false, given -> {
            if (!accepted.matcher(given).matches()) {
                throw PgException.unsupported(name + " \"" + given + "\"").withHint("Use " + value + ".");
            }
            return value;
        });
    }
}
