package io.tidewater.cli.command;

import io.tidewater.base.FurtherSourceSettings;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.cli.cluster.ClusterPlan;
import io.tidewater.objects.S3Location;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say what a cluster consists of. */
final class ShapeOptions {
    private static final Pattern NAMED_SOURCE = Pattern.compile("([^:/=]*)=(.*)");

    @Option(names = "--store-nodes", paramLabel = "N", description = "Nodes of the built-in store (default: 3).")
    @Nullable
    Integer storeNodes;

    @Option(
            names = "--source-nodes",
            paramLabel = "N",
            description = "Nodes of the built-in source, 1 or 3 (default: 3).")
    @Nullable
    Integer sourceNodes;

    @Option(
            names = "--apply-nodes",
            paramLabel = "N",
            description = "Nodes that write changes into the tables (default: 2).")
    @Nullable
    Integer applyNodes;

    @Option(names = "--query-nodes", paramLabel = "N", description = "Nodes that answer SQL (default: 2).")
    @Nullable
    Integer queryNodes;

    @Option(names = "--base-port", paramLabel = "P", description = "Uses ports P to P+499 (default: a free range).")
    @Nullable
    Integer basePort;

    @Option(
            names = "--store-latency",
            paramLabel = "none|s3",
            description = "Whether the built-in store answers as slowly as S3 does (default: s3).")
    @Nullable
    String storeLatency;

    @Option(
            names = "--source",
            paramLabel = "[NAME=]URL",
            description =
                    "Mirrors this postgresql:// database instead of the built-in source. Repeat it, with a name, for each further database. NAME= with no URL removes one.")
    List<String> sources = new ArrayList<>();

    @Option(
            names = "--shard",
            paramLabel = "NAME=URL",
            description =
                    "Repeat it for each shard, in place of the source without a name. Their equal tables become one. NAME= with no URL removes one.")
    List<String> shards = new ArrayList<>();

    @Option(
            names = "--store",
            paramLabel = "URL",
            description = "Uses s3://bucket/prefix, with the usual AWS settings, instead of the built-in store.")
    @Nullable
    String store;

    @Mixin
    SetOption settings = new SetOption();

    ClusterPlan plan() {
        Map<Role, Integer> counts = new EnumMap<>(Role.class);
        putIfGiven(counts, Role.STORE, storeNodes);
        putIfGiven(counts, Role.SOURCE, sourceNodes);
        putIfGiven(counts, Role.APPLY, applyNodes);
        putIfGiven(counts, Role.QUERY, queryNodes);
        Map<String, String> all = new HashMap<>();
        putIfGiven(all, Settings.STORE_LATENCY.name(), storeLatency);
        for (String source : sources) {
            Matcher named = NAMED_SOURCE.matcher(source);
            boolean hasName = named.matches();
            if (all.put(
                            hasName ? FurtherSourceSettings.key(named.group(1)) : Settings.SOURCE_URL.name(),
                            hasName ? named.group(2) : source)
                    != null) {
                throw new UserError(
                        "Give each --source but one a name of its own, as in --source billing=postgresql://host/billing.");
            }
        }
        Map<String, String> shardUrls = new LinkedHashMap<>();
        for (String shard : shards) {
            Matcher named = NAMED_SOURCE.matcher(shard);
            if (!named.matches() || shardUrls.put(named.group(1), named.group(2)) != null) {
                throw new UserError("Give each --shard a name of its own, as in --shard eu=postgresql://host/shop.");
            }
        }
        putIfGiven(all, Settings.STORE_URL.name(), store);
        if (store != null) {
            putIfGiven(all, Settings.STORE_ENDPOINT.name(), firstSet("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"));
            S3Location.profileRegion().ifPresent(region -> all.put(Settings.STORE_REGION.name(), region));
            putIfGiven(all, Settings.STORE_REGION.name(), firstSet("AWS_REGION", "AWS_DEFAULT_REGION"));
        }
        all.putAll(settings.values());
        return new ClusterPlan(counts, Optional.ofNullable(basePort), all, shardUrls);
    }

    private static @Nullable String firstSet(String... variables) {
        return Stream.of(variables)
                .map(System::getenv)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private static <K, V> void putIfGiven(Map<K, V> map, K key, @Nullable V value) {
        if (value != null) {
            map.put(key, value);
        }
    }
}
