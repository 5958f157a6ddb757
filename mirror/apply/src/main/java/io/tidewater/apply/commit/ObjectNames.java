package io.tidewater.apply.commit;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The keys of what apply nodes write. Each lies under the epoch and the staging that alone may publish it. */
public final class ObjectNames {
    public static final String TABLES = "tables/";
    public static final String CHECKPOINTS = "checkpoints/";
    public static final String JOBS = "jobs/";
    public static final List<String> PREFIXES = List.of(TABLES, CHECKPOINTS, JOBS);

    /** Format 1 has no spreading folder. */
    private static final Pattern NAME = Pattern.compile("[a-z]+/(?:[0-9a-f]{2}/)?(\\d{10})/(\\d{12})-.*");

    /** Who may publish an object. */
    public record Owner(long epoch, long staging) {
        public String key(String prefix, String suffix) {
            return "%s%s/%s-%s".formatted(prefix, padded(epoch, 10), padded(staging, 12), suffix);
        }

        /** S3 limits the requests to each prefix, so data is spread over 256 of them. */
        public String dataKey(String suffix) {
            int hash = Hashing.murmur3_32_fixed()
                    .hashString(key("", suffix), StandardCharsets.UTF_8)
                    .asInt();
            return key(TABLES + HexFormat.of().toHexDigits((byte) hash) + "/", suffix);
        }
    }

    private ObjectNames() {}

    /** Empty for a key that no apply node wrote. */
    public static Optional<Owner> owner(String key) {
        Matcher name = NAME.matcher(key);
        return name.matches()
                ? Optional.of(new Owner(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                : Optional.empty();
    }

    private static String padded(long number, int digits) {
        return Strings.padStart(Long.toString(number), digits, '0');
    }
}
