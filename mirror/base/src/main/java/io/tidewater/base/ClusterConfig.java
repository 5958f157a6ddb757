package io.tidewater.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster's nodes, settings and secrets. {@link ConfigFile} reads and writes it.
 *
 * @param id names the mirror in everything that it stores
 * @param settings the text of the settings that are not left at their defaults
 */
public record ClusterConfig(UUID id, List<NodeSpec> nodes, Map<String, String> settings, Map<Secret, String> secrets) {
    /** The SQL user who owns the cluster. */
    public static final String OWNER = "tidewater";
    /** The built-in source's one database. */
    public static final String SOURCE_DATABASE = "tidewater";

    /** Marks the settings as those of one further source. No file can have it. */
    private static final String ONLY_SOURCE = "#source";

    public ClusterConfig {
        nodes = List.copyOf(nodes);
        settings = Map.copyOf(settings);
        secrets = Map.copyOf(secrets);
        secrets.forEach((secret, value) -> {
            if (value.isBlank()) {
                throw new UserError(secret.key() + " must not be empty.");
            }
        });
        settings.forEach((name, text) -> settingNamed(name).parse(text));
        SettingConflicts.refuse(settings);
        FurtherSourceSettings.check(settings);
    }

    /** A new cluster, with an identity and secrets of its own. */
    public static ClusterConfig generate(List<NodeSpec> nodes, Map<String, String> settings) {
        Map<Secret, String> secrets = new EnumMap<>(Secret.class);
        for (Secret secret : Secret.values()) {
            secrets.put(secret, Secret.generate());
        }
        return new ClusterConfig(UUID.randomUUID(), nodes, settings, secrets);
    }

    public <T> T get(Setting<T> setting) {
        return setting.parse(settings.getOrDefault(setting.name(), setting.defaultText()));
    }

    /** The names of the further sources that are to be mirrored. */
    public List<String> furtherSources() {
        return List.copyOf(Maps.filterValues(FurtherSourceSettings.among(settings), url -> !url.isEmpty())
                .keySet());
    }

    /** The first is the source at {@code source.url}, and the others are among the {@link #furtherSources}. */
    public List<String> shards() {
        return FurtherSourceSettings.shards(settings);
    }

    /** What users call the source that {@link #forSource} has chosen. Of the first, only a shard has a name. */
    public String shownSourceName() {
        return shards().stream().findFirst().orElse(sourceName());
    }

    /** The cluster as what works on one source sees it: with that source's URL, and no other. The first has an empty name. */
    public ClusterConfig forSource(String name) {
        if (name.isEmpty() || shards().indexOf(name) == 0) {
            return this;
        }
        if (!furtherSources().contains(name)) {
            throw new UserError("The cluster has no source %s.".formatted(name));
        }
        Map<String, String> own = new HashMap<>(Maps.filterKeys(settings, key -> !FurtherSourceSettings.isKey(key)));
        own.put(Settings.SOURCE_URL.name(), settings.getOrDefault(FurtherSourceSettings.key(name), ""));
        own.put(ONLY_SOURCE, name);
        own.remove(Settings.SOURCE_SHARDS.name());
        return new ClusterConfig(id, nodes, own, secrets);
    }

    /** The name that {@link #forSource} was given, or else that of the first source, which is empty. */
    public String sourceName() {
        return settings.getOrDefault(ONLY_SOURCE, "");
    }

    public String secret(Secret secret) {
        String value = secrets.get(secret);
        if (value == null) {
            throw new UserError("The cluster's file has no " + secret.key() + ".");
        }
        return value;
    }

    /** A secret for one purpose, which reveals neither the cluster's key nor the secret of another purpose. */
    public String derivedSecret(String purpose) {
        return Hashing.hmacSha256(secret(Secret.CLUSTER_KEY).getBytes(UTF_8))
                .hashString(purpose, UTF_8)
                .toString();
    }

    public List<NodeSpec> nodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    public NodeSpec node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new UserError("There is no node '%s'. The nodes are %s."
                        .formatted(name, nodes.stream().map(NodeSpec::name).collect(Collectors.joining(", ")))));
    }

    public ClusterConfig withNodes(List<NodeSpec> replacement) {
        return new ClusterConfig(id, replacement, settings, secrets);
    }

    /** With those of these nodes whose names it lacks, the first of each name. */
    public ClusterConfig withOthers(List<NodeSpec> others) {
        Set<String> names = new HashSet<>();
        return withNodes(Stream.concat(nodes.stream(), others.stream())
                .filter(node -> names.add(node.name()))
                .toList());
    }

    public ClusterConfig withSettings(Map<String, String> changes) {
        Map<String, String> merged = new HashMap<>(settings);
        merged.putAll(changes);
        return new ClusterConfig(id, nodes, merged, secrets);
    }

    public ClusterConfig withSecrets(Map<Secret, String> replacement) {
        return new ClusterConfig(id, nodes, settings, replacement);
    }

    @Override
    public String toString() {
        return "cluster " + id;
    }

    private static Setting<?> settingNamed(String name) {
        Setting<?> setting = FurtherSourceSettings.isKey(name) || name.equals(ONLY_SOURCE)
                ? Settings.FURTHER_SOURCE_URL
                : Settings.byName().get(name);
        if (setting == null) {
            String group = name.substring(0, name.indexOf('.') + 1);
            List<String> similar = Settings.byName().keySet().stream()
                    .filter(known -> known.startsWith(group))
                    .toList();
            throw new UserError("There is no setting '%s'. %s"
                    .formatted(
                            name,
                            group.isEmpty() || similar.isEmpty()
                                    ? "docs/reference/settings.md lists them all."
                                    : "Did you mean one of " + String.join(", ", similar) + "?"));
        }
        return setting;
    }
}
