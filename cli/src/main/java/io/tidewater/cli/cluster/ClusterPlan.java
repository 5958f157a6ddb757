package io.tidewater.cli.cluster;

import com.google.common.base.Strings;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.FurtherSourceSettings;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import io.tidewater.base.Secret;
import io.tidewater.base.Setting;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.postgres.install.ChoiceHistory;
import io.tidewater.store.StoreAdmin;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What the operator asked of a local cluster. Whatever it leaves out keeps its default, or its present value. */
public record ClusterPlan(
        Map<Role, Integer> nodeCounts,
        Optional<Integer> basePort,
        Map<String, String> settings,
        Map<String, String> shards) {
    private static final int MAX_NODES = Ports.RANGE / NodeSpec.PORTS;

    private static final int DEFAULT_NODES = 10;

    public ClusterPlan {
        nodeCounts.forEach((role, count) -> {
            if (role == Role.SOURCE ? count != 1 && count != 3 : count < 1) {
                throw new UserError(
                        "--%s-nodes must be %s.".formatted(role, role == Role.SOURCE ? "1 or 3" : "at least 1"));
            }
        });
        if (basePort.filter(port -> port < 1 || port > 65_536 - Ports.RANGE).isPresent()) {
            throw new UserError("--base-port must be between 1 and %d.".formatted(65_536 - Ports.RANGE));
        }
    }

    public ClusterPlan(Map<Role, Integer> nodeCounts, Optional<Integer> basePort, Map<String, String> settings) {
        this(nodeCounts, basePort, settings, Map.of());
    }

    /** Fills in what the operator left out. */
    public ClusterPlan withDefaults(Map<Role, Integer> defaultCounts, Map<String, String> defaultSettings) {
        Map<Role, Integer> counts = new HashMap<>(defaultCounts);
        counts.putAll(nodeCounts);
        Map<String, String> all = new HashMap<>(defaultSettings);
        all.putAll(settings);
        return new ClusterPlan(counts, basePort, all, shards);
    }

    /** With its shards, each a name and a URL, as settings for a cluster that has these so far. The first ever named is the first source. */
    private ClusterPlan after(List<String> present) {
        if (settings.containsKey(Settings.SOURCE_URL.name())) {
            throw new UserError(
                    "Shards take the place of the source without a name. Give that --source a name, or leave it out.");
        }
        Set<String> names = new LinkedHashSet<>(present);
        names.addAll(shards.keySet());
        String first = names.iterator().next();
        Map<String, String> all = new HashMap<>(settings);
        shards.forEach((name, url) -> {
            if (url.isEmpty() && (name.equals(first) || !present.contains(name))) {
                throw new UserError(
                        name.equals(first) && !present.isEmpty()
                                ? "The shard %s cannot be removed, since the first one decides logins and the catalog."
                                        .formatted(name)
                                : "The cluster has no shard %s.".formatted(name));
            } else if (url.isEmpty()) {
                names.remove(name);
            }
            if (settings.containsKey(FurtherSourceSettings.key(name))) {
                throw new UserError("Two sources or shards have the name %s.".formatted(name));
            }
            all.put(name.equals(first) ? Settings.SOURCE_URL.name() : FurtherSourceSettings.key(name), url);
        });
        all.put(Settings.SOURCE_SHARDS.name(), String.join(",", names));
        return new ClusterPlan(nodeCounts, basePort, all);
    }

    ClusterConfig create(Path dir) {
        if (!shards.isEmpty()) {
            return after(List.of()).create(dir);
        }
        boolean outsideSource = settings.containsKey(Settings.SOURCE_URL.name());
        boolean outsideStore = settings.containsKey(Settings.STORE_URL.name());
        int mostNodes = Math.min(
                MAX_NODES,
                DEFAULT_NODES
                        + nodeCounts.values().stream()
                                .mapToInt(Integer::intValue)
                                .sum());
        int base = basePort.orElseGet(() -> Ports.freeBase(mostNodes * NodeSpec.PORTS));
        List<NodeSpec> nodes = new ArrayList<>();
        for (Role role : Role.values()) {
            int count = switch (role) {
                case STORE -> outsideStore ? 0 : nodeCounts.getOrDefault(role, 3);
                case SOURCE -> outsideSource ? 0 : nodeCounts.getOrDefault(role, 3);
                case CAPTURE -> outsideSource ? 1 : 0;
                case APPLY, QUERY -> nodeCounts.getOrDefault(role, 2);
            };
            grow(nodes, role, count, base, dir);
        }
        ClusterConfig config = ClusterConfig.generate(nodes, settings);
        return outsideStore ? config.withSecrets(withOutsideKeys(config.secrets())) : config;
    }

    /** Apply and query nodes hold nothing of their own, so they may be added freely. */
    ClusterConfig amend(ClusterConfig config, Path dir) {
        if (!shards.isEmpty()) {
            if (config.shards().isEmpty()) {
                throw new UserError("The cluster in %s was made without shards, and cannot gain any. Use another --dir."
                        .formatted(dir));
            }
            shards.keySet().stream()
                    .filter(name -> config.furtherSources().contains(name)
                            && !config.shards().contains(name))
                    .forEach(name -> {
                        throw new UserError("Two sources or shards have the name %s.".formatted(name));
                    });
            return after(config.shards()).amend(config, dir);
        }
        int base = config.nodes().stream()
                .mapToInt(NodeSpec::port)
                .min()
                .orElseThrow(() -> new UserError("The cluster's file names no nodes."));
        if (basePort.filter(port -> port != base).isPresent()) {
            throw new UserError("The cluster in %s has base port %d. Leave out --base-port, or use another --dir."
                    .formatted(dir, base));
        }
        for (Setting<String> fixed : List.of(Settings.SOURCE_URL, Settings.STORE_URL)) {
            if (!settings.getOrDefault(fixed.name(), config.get(fixed)).equals(config.get(fixed))) {
                throw new UserError("The cluster in %s has another %s. Use another --dir, or edit its file."
                        .formatted(dir, fixed.name()));
            }
        }
        Map<String, String> urls = FurtherSourceSettings.among(config.settings());
        FurtherSourceSettings.among(settings).forEach((name, url) -> {
            String present = urls.getOrDefault(name, "");
            if (url.isEmpty() ? !urls.containsKey(name) : !present.isEmpty() && !present.equals(url)) {
                throw new UserError(
                        url.isEmpty()
                                ? "The cluster in %s has no source %s.".formatted(dir, name)
                                : "The source %s of the cluster in %s has another URL. Edit its file, or remove the source first."
                                        .formatted(name, dir));
            }
        });
        List<NodeSpec> nodes = new ArrayList<>(config.nodes());
        new TreeMap<>(nodeCounts).forEach((role, count) -> {
            int present = config.nodes(role).size();
            if (present > 0 && count != present && (count < present || role == Role.STORE || role == Role.SOURCE)) {
                throw new UserError("The cluster in %s has %d %s nodes, and `up` cannot make that %d."
                        .formatted(dir, present, role, count));
            }
            if (present > 0) {
                grow(nodes, role, count, base, dir);
            }
        });
        return ChoiceHistory.revised(config, config.withNodes(nodes).withSettings(settings));
    }

    /** The new node comes last. It holds bytes and serves S3, and does not vote. */
    public static ClusterConfig withAnotherStoreNode(ClusterConfig config, Path dir) {
        List<NodeSpec> stores = config.nodes(Role.STORE);
        if (stores.isEmpty()) {
            throw new UserError("This cluster uses an outside S3 service, and has no store nodes.");
        }
        List<NodeSpec> nodes = new ArrayList<>(config.nodes());
        grow(nodes, Role.STORE, stores.size() + 1, stores.getFirst().port(), dir);
        Ports.requireFree(nodes.getLast());
        return StoreAdmin.withFixedVoters(config).withNodes(nodes);
    }

    /** Adds nodes of the role, under unused names and ports, until there are {@code count}. */
    static void grow(List<NodeSpec> nodes, Role role, int count, int base, Path dir) {
        for (int number = 1; nodes.stream().filter(node -> node.role() == role).count() < count; number++) {
            String name = role + "-" + number;
            if (nodes.stream().noneMatch(node -> node.name().equals(name))) {
                int port = IntStream.range(0, MAX_NODES)
                        .map(slot -> base + slot * NodeSpec.PORTS)
                        .filter(candidate -> nodes.stream().noneMatch(node -> node.port() == candidate))
                        .findFirst()
                        .orElseThrow(() -> new UserError("A local cluster has %d nodes at most.".formatted(MAX_NODES)));
                nodes.add(new NodeSpec(
                        name, role, Ports.LOOPBACK, port, dir.resolve("data").resolve(name)));
            }
        }
    }

    /** Keeps long-lived keys, so that later commands need no AWS settings. Others are left to the AWS SDK to find. */
    private static Map<Secret, String> withOutsideKeys(Map<Secret, String> generated) {
        Map<Secret, String> secrets = new HashMap<>(generated);
        List.of(
                        Secret.STORE_ACCESS_KEY,
                        Secret.STORE_SECRET_KEY,
                        Secret.STORE_READER_ACCESS_KEY,
                        Secret.STORE_READER_SECRET_KEY)
                .forEach(secrets::remove);
        String access = System.getenv("AWS_ACCESS_KEY_ID");
        String secret = System.getenv("AWS_SECRET_ACCESS_KEY");
        if (!Strings.isNullOrEmpty(access)
                && !Strings.isNullOrEmpty(secret)
                && System.getenv("AWS_SESSION_TOKEN") == null) {
            secrets.put(Secret.STORE_ACCESS_KEY, access);
            secrets.put(Secret.STORE_SECRET_KEY, secret);
        }
        return secrets;
    }
}
