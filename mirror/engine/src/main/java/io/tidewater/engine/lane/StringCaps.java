package io.tidewater.engine.lane;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.dialect.duckdb.CallTree;
import io.tidewater.dialect.duckdb.DuckDbSetup;
import io.tidewater.engine.Job;
import io.tidewater.engine.duckdb.DuckChunk;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Decides which queries the node may run in its own process, where nothing could stop strings that run away.
 *
 * <p>Strings enter a query from scans, constants and our functions, and all of those can be measured. If DuckDB's functions
 * in it can at most double a string, its text bounds the memory of a chunk. Any other function that can yield a value of
 * variable size, also one that a later release adds, sends it to the worker.
 */
public final class StringCaps {
    /** Their results are no longer than an argument, or short. */
    private static final Set<String> KEEPING = Set.of(
            "any_value",
            "arg_max",
            "arg_max_null",
            "arg_min",
            "arg_min_null",
            "bit_and",
            "bit_or",
            "bit_xor",
            "chr",
            "error",
            "first",
            "first_value",
            "greatest",
            "lag",
            "last",
            "last_value",
            "lead",
            "least",
            "left",
            "ltrim",
            "max",
            "md5",
            "min",
            "nth_value",
            "nullif",
            "reverse",
            "right",
            "rtrim",
            "split_part",
            "struct_extract",
            "substr",
            "substring",
            "sum",
            "tidewater_scan",
            "trim");

    private static final Set<String> DOUBLING = Set.of("||", "lower", "upper", "hex");

    /** With less, ordinary values would not fit. */
    private static final int LEAST_BYTES = 64;

    /** Nothing stops DuckDB while it plans, which may take twice as long for each further SELECT. */
    private static final int MOST_SELECTS = 16;

    private static final int LONGEST_TEXT = 256 << 10;

    private static final String VARIABLE_RESULTS = """
            SELECT DISTINCT lower(function_name) FROM duckdb_functions()
            WHERE NOT coalesce(return_type SIMILAR TO
                'BOOLEAN|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL|DATE|TIME[A-Z_ ]*|INTERVAL|UUID', false)""";

    private static final Pattern TOKEN = Pattern.compile(
            "(?<tree>" + CallTree.PREFIX + "\\w++\\('[^']*+',)|"
                    + "(?<literal>'(?:[^']++|'')*+')|(?:\"(?<quoted>(?:[^\"]++|\"\")*+)\"|(?<name>\\w++))(?<call>\\s*+\\()?|\\|\\||[\\[{,]");

    private final long budgetBytes;
    private final Set<String> variable;
    private final Set<String> ours = DuckDbSetup.functions().stream()
            .map(function -> function.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.toUnmodifiableSet());

    /** A cap that was exceeded is tried again once it has expired. */
    private final LoadingCache<String, StringCap> caps = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(16 << 20)
            .weigher((String sql, StringCap _) -> sql.length())
            .expireAfterWrite(Duration.ofMinutes(1))
            .build(sql -> new StringCap(derive(sql)));

    public StringCaps(long budgetBytes, Lane lane) {
        this.budgetBytes = budgetBytes;
        variable = Set.copyOf(lane.texts(VARIABLE_RESULTS));
    }

    public StringCap of(Job.Call call) {
        String sql = call.query().sql();
        return sql.length() > LONGEST_TEXT ? new StringCap(0) : caps.get(sql);
    }

    /** Zero if there is none. Each call may copy its strings, and so may each column, of which commas are an upper bound. */
    private int derive(String sql) {
        long copies = 1;
        int doublings = 0;
        long longestLiteral = 0;
        boolean recursive = false;
        int selects = 0;
        for (Matcher token = TOKEN.matcher(sql); token.find(); ) {
            String word = token.group("quoted") != null ? token.group("quoted") : token.group("name");
            String name = (word != null ? word : token.group()).toLowerCase(Locale.ROOT);
            selects += name.equals("select") ? 1 : 0;
            if (selects > MOST_SELECTS) {
                return 0;
            } else if (token.group("literal") != null) {
                longestLiteral = Math.max(longestLiteral, 3L * name.length());
            } else if (word != null && token.group("call") == null) {
                recursive |= name.equals("recursive");
            } else if (DOUBLING.contains(name)) {
                copies++;
                doublings++;
            } else if (name.equals(",")
                    || token.group("tree") != null
                    || KEEPING.contains(name)
                    || ours.contains(name)) {
                copies++;
            } else if (word == null || variable.contains(name) || name.equals("array")) {
                return 0;
            }
        }
        long bytes = (budgetBytes / DuckChunk.CAPACITY / copies) >> Math.min(doublings, 63);
        return bytes < Math.max(LEAST_BYTES, longestLiteral) || (recursive && doublings > 0)
                ? 0
                : Math.toIntExact(bytes);
    }
}
