package io.tidewater.base;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's file: lines of {@code key = value}, and comments that start with {@code #}. A node is the line
 * {@code node.NAME = ROLE HOST:PORT DATA_DIR}, where a relative folder lies beside the file. In a value,
 * <code>${NAME}</code> stands for that variable of the environment, and <code>$${NAME}</code> for itself with one dollar sign.
 */
public final class ConfigFile {
    private static final String ID = "cluster.id";
    private static final String NODE = "node.";
    private static final Pattern NODE_NAME = Pattern.compile("[a-zA-Z0-9][a-zA-Z0-9_-]*");
    /** A line that was copied from a web page may have no-break spaces. */
    private static final Pattern NODE_LINE = Pattern.compile("(\\w+)\\h+(\\H+)\\h+(.+)");

    private static final Pattern ADDRESS = Pattern.compile("(\\H+):(\\d{1,5})");
    private static final Pattern VARIABLE = Pattern.compile("(\\$?)\\$\\{([A-Za-z_]\\w*)}");

    /** Either would otherwise become part of a folder's name or a password. */
    private static final Pattern QUOTED_OR_COMMENTED = Pattern.compile("\"[^\"]*\"|'[^']*'|.*\\h#.*");

    private ConfigFile() {}

    public static ClusterConfig read(Path file) {
        return read(file, System.getenv());
    }

    static ClusterConfig read(Path file, Map<String, String> variables) {
        Map<String, String> entries = entries(file);
        entries.replaceAll((key, text) -> expand(file, key, text, variables));
        UUID id = id(file, entries.remove(ID));
        Map<Secret, String> secrets = new EnumMap<>(Secret.class);
        for (Secret secret : Secret.values()) {
            Optional.ofNullable(entries.remove(secret.key())).ifPresent(value -> secrets.put(secret, value));
        }
        List<NodeSpec> nodes = new ArrayList<>();
        Map<String, String> settings = new HashMap<>();
        entries.forEach((key, value) -> {
            if (key.startsWith(NODE)) {
                nodes.add(node(file, key.substring(NODE.length()), value));
            } else {
                settings.put(key, value);
            }
        });
        return new ClusterConfig(id, nodes, settings, secrets);
    }

    /** Replaces the file whole, readable by its owner alone. A value that came from a variable, and is unchanged, keeps naming it. */
    public static void write(Path file, ClusterConfig config) {
        write(file, config, System.getenv());
    }

    static void write(Path file, ClusterConfig config, Map<String, String> variables) {
        try {
            Files.move(
                    draft(file, config, withVariables(file, config, variables)), file, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncName(file);
        } catch (IOException e) {
            throw cannotWrite(file, e);
        }
    }

    /** Of several processes that do this at once, one gets true. */
    public static boolean writeIfAbsent(Path file, ClusterConfig config) {
        try {
            Path draft = draft(file, config, Map.of());
            try {
                Files.createLink(file, draft);
            } catch (FileAlreadyExistsException _) {
                return false;
            } finally {
                Files.delete(draft);
            }
            DurableFiles.syncName(file);
            return true;
        } catch (IOException e) {
            throw cannotWrite(file, e);
        }
    }

    private static UserError cannotWrite(Path file, IOException cause) {
        return new UserError("Cannot write %s: %s".formatted(file, cause), cause);
    }

    /** By their keys, the file's texts that name variables and still give what the new configuration has. */
    private static Map<String, String> withVariables(Path file, ClusterConfig config, Map<String, String> variables) {
        Map<String, String> texts = Files.exists(file) ? entries(file) : new HashMap<>();
        texts.values().removeIf(text -> !VARIABLE.matcher(text).find());
        if (texts.isEmpty()) {
            return texts;
        }
        Map<String, String> before = values(file, read(file, variables));
        Map<String, String> after = values(file, config);
        return Maps.filterKeys(texts, key -> Objects.equals(before.get(key), after.get(key)));
    }

    private static Map<String, String> values(Path file, ClusterConfig config) {
        Path folder = folder(file);
        Map<String, String> values = new HashMap<>(config.settings());
        values.put(ID, config.id().toString());
        for (NodeSpec node : config.nodes()) {
            Path data = node.dataDir().startsWith(folder) ? folder.relativize(node.dataDir()) : node.dataDir();
            values.put(NODE + node.name(), "%s %s %s".formatted(node.role(), node.address(), data));
        }
        config.secrets().forEach((secret, value) -> values.put(secret.key(), value));
        return values;
    }

    private static String expand(Path file, String key, String text, Map<String, String> variables) {
        return VARIABLE.matcher(text).replaceAll(found -> {
            String value = found.group(1).isEmpty()
                    ? variables.get(found.group(2))
                    : found.group().substring(1);
            // A secret that failed to load is often empty, and an empty setting has a meaning of its own.
            if (value == null || value.isBlank()) {
                throw new UserError("%s: %s needs the environment variable %s, which is %s."
                        .formatted(file, key, found.group(2), value == null ? "not set" : "empty"));
            }
            return Matcher.quoteReplacement(value);
        });
    }

    private static Path draft(Path file, ClusterConfig config, Map<String, String> kept) throws IOException {
        Map<String, String> values = values(file, config);
        values.putAll(kept);
        UnaryOperator<String> plain = key -> key + " = " + values.get(key);
        Path folder = folder(file);
        List<String> lines = new ArrayList<>(
                List.of(
                        "# A Tidewater cluster. This file holds passwords.",
                        plain.apply(ID),
                        "",
                        "# node.NAME = ROLE HOST:PORT FOLDER. A node uses four ports from PORT. A relative folder lies beside this file."));
        config.nodes().forEach(node -> lines.add(plain.apply(NODE + node.name())));
        lines.add("");
        new TreeMap<>(config.settings()).forEach((name, text) -> lines.add(line(name, kept.getOrDefault(name, text))));
        lines.add("");
        new TreeMap<>(config.secrets()).keySet().forEach(secret -> lines.add(plain.apply(secret.key())));
        // A temporary file is created with no access for others.
        DurableFiles.createDirectories(folder);
        return Files.write(
                Files.createTempFile(folder, "cluster", ".draft"),
                lines,
                StandardOpenOption.WRITE,
                StandardOpenOption.SYNC);
    }

    private static String line(String name, String text) {
        if (QUOTED_OR_COMMENTED.matcher(text.strip()).matches() || text.lines().count() > 1) {
            throw new UserError("Write %s on one line, without quotes or a comment.".formatted(name));
        }
        return name + " = " + text;
    }

    private static Map<String, String> entries(Path file) {
        Map<String, String> entries = new LinkedHashMap<>();
        int number = 0;
        for (String raw : text(file).lines().toList()) {
            number++;
            String line = raw.strip();
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            List<String> pair = Splitter.on('=').limit(2).trimResults().splitToList(line);
            if (pair.size() < 2) {
                throw new UserError("%s, line %d: expected 'key = value'.".formatted(file, number));
            }
            if (QUOTED_OR_COMMENTED.matcher(pair.get(1)).matches()) {
                throw new UserError("%s, line %d: write the value without quotes, and a comment on a line of its own."
                        .formatted(file, number));
            }
            if (entries.put(pair.get(0), pair.get(1)) != null) {
                throw new UserError("%s, line %d: %s is set twice.".formatted(file, number, pair.get(0)));
            }
        }
        return entries;
    }

    private static String text(Path file) {
        try {
            return Files.readString(file).replace("\uFEFF", "");
        } catch (NoSuchFileException e) {
            throw new UserError(
                    "There is no cluster file %s. Give --dir the folder of your cluster, or make one with `tidewater up`."
                            .formatted(file),
                    e);
        } catch (CharacterCodingException e) {
            throw new UserError("%s is not UTF-8 text. Save it as UTF-8.".formatted(file), e);
        } catch (IOException e) {
            throw new UserError("Cannot read %s: %s".formatted(file, e), e);
        }
    }

    private static UUID id(Path file, @Nullable String text) {
        try {
            return UUID.fromString(Objects.requireNonNullElse(text, ""));
        } catch (IllegalArgumentException e) {
            throw new UserError("%s needs a line '%s = <UUID>'.".formatted(file, ID), e);
        }
    }

    /** Empty unless a node's line could have this name and address. */
    public static Optional<NodeSpec> node(String name, Role role, String address, Path folder) {
        Matcher parts = ADDRESS.matcher(address);
        return NODE_NAME.matcher(name).matches()
                        && parts.matches()
                        && Integer.parseInt(parts.group(2)) <= 65536 - NodeSpec.PORTS
                ? Optional.of(new NodeSpec(name, role, parts.group(1), Integer.parseInt(parts.group(2)), folder))
                : Optional.empty();
    }

    private static NodeSpec node(Path file, String name, String text) {
        Supplier<UserError> malformed = () -> new UserError(
                "%s: expected 'node.NAME = ROLE HOST:PORT DATA_DIR', not 'node.%s = %s'.".formatted(file, name, text));
        Matcher line = NODE_LINE.matcher(text);
        if (!line.matches() || !ADDRESS.matcher(line.group(2)).matches()) {
            throw malformed.get();
        }
        Role role = Stream.of(Role.values())
                .filter(known -> known.toString().equals(line.group(1)))
                .findFirst()
                .orElseThrow(() -> new UserError("%s: the role of %s is '%s', not one of %s."
                        .formatted(file, name, line.group(1), List.of(Role.values()))));
        return node(name, role, line.group(2), folder(file).resolve(line.group(3)))
                .orElseThrow(malformed);
    }

    private static Path folder(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().normalize().getParent());
    }
}
