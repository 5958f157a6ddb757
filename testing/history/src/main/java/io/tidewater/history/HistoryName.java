package io.tidewater.history;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Settings;
import io.tidewater.base.Units;
import io.tidewater.base.UserError;
import io.tidewater.bench.kestrel.Facts;
import io.tidewater.bench.kestrel.Tenants;
import io.tidewater.bench.kestrel.Workload;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** All that a lived-in history depends on. A cluster has it in {@code source.base_rows}, where a model's ends in {@code /N}. */
public record HistoryName(long rows, long seed, Tenants tenants) {
    private static final Pattern TEXT =
            Pattern.compile("kestrel:(\\d{1,9}[kmbKMB]|\\d{1,18}):(-?\\d{1,18})(?:/(\\d{1,9}))?");

    public HistoryName(long rows, long seed) {
        this(rows, seed, Tenants.ALL);
    }

    public static Optional<HistoryName> of(ClusterConfig config) {
        String text = config.get(Settings.SOURCE_BASE_ROWS);
        if (text.isEmpty()) {
            return Optional.empty();
        }
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw new UserError(
                    "source.base_rows is '%s', not kestrel:ROWS:SEED, such as kestrel:2B:7.".formatted(text));
        }
        return Optional.of(new HistoryName(
                Units.count(parts.group(1)),
                Long.parseLong(parts.group(2)),
                parts.group(3) == null ? Tenants.ALL : new Tenants(Integer.parseInt(parts.group(3)))));
    }

    public Facts facts() {
        return new Facts(new Workload(
                seed, 1, 1, rows, Workload.FEWEST_TABLES, Set.of(Workload.Variant.LIVED_IN), Duration.ZERO, tenants));
    }

    @Override
    public String toString() {
        return "kestrel:" + rows + ":" + seed + (tenants.isModel() ? "/" + tenants.every() : "");
    }
}
