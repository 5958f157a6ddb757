package io.tidewater.base;

import com.google.common.base.Splitter;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's file: lines of {@code key = value}, and comments that start with {@code #}. A node is the line
 * {@code node.NAME = ROLE HOST:PORT DATA_DIR}, where a relative folder lies beside the file.
 */
public final class ConfigFile {
    private static final String ID = "cluster.id";
    private static final String NODE = "node.";
    private static final Pattern NODE_NAME = Pattern.compile("[a-zA-Z0-9][a-zA-Z0-9_-]*");
    /** A line that was copied from a web page may have no-break spaces. */
    private static final Pattern NODE_LINE = Pattern.compile("(\\w+)\\h+(\\H+):(\\d{1,5})\\h+(.+)");

    /** Either would otherwise become part of a folder's name or a password. */
    private static final Pattern QUOTED_OR_COMMENTED = Pattern.compile("\"[^\"]*\"|'[^']*'|.*\\h#.*");

    private ConfigFile() {}

    public static ClusterConfig read(Path file) {
        Map<String, String> entries = entries(file);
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

    /** Replaces the file whole, readable by its owner alone. */
    public static void write(Path file, ClusterConfig config) {
        try {
            Files.move(draft(file, config), file, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncName(file);
        } catch (IOException e) {
            throw cannotWrite(file, e);
        }
    }

    /** Of several processes that do this at once, one gets true. */
    public static boolean writeIfAbsent(Path file, ClusterConfig config) {
        try {
            Path draft = draft(file, config);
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

    private static Path draft(Path file, ClusterConfig config) throws IOException {
        Path folder = folder(file);
        List<String> lines = new ArrayList<>(
                List.of(
                        "# A Tidewater cluster. This file holds passwords.",
                        ID + " = " + config.id(),
                        "",
                        "# node.NAME = ROLE HOST:PORT FOLDER. A node uses four ports from PORT. A relative folder lies beside this file."));
        for (NodeSpec node : config.nodes()) {
            Path data = node.dataDir().startsWith(folder) ? folder.relativize(node.dataDir()) : node.dataDir();
            lines.add("%s%s = %s %s %s".formatted(NODE, node.name(), node.role(), node.address(), data));
        }
        lines.add("");
        new TreeMap<>(config.settings()).forEach((name, text) -> lines.add(line(name, text)));
        lines.add("");
        new TreeMap<>(config.secrets()).forEach((secret, value) -> lines.add(secret.key() + " = " + value));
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

    private static NodeSpec node(Path file, String name, String text) {
        Matcher line = NODE_LINE.matcher(text);
        if (!NODE_NAME.matcher(name).matches()
                || !line.matches()
                || Integer.parseInt(line.group(3)) > 65536 - NodeSpec.PORTS) {
            throw new UserError("%s: expected 'node.NAME = ROLE HOST:PORT DATA_DIR', not 'node.%s = %s'."
                    .formatted(file, name, text));
        }
        Role role = Stream.of(Role.values())
                .filter(known -> known.toString().equals(line.group(1)))
                .findFirst()
                .orElseThrow(() -> new UserError("%s: the role of %s is '%s', not one of %s."
                        .formatted(file, name, line.group(1), List.of(Role.values()))));
        return new NodeSpec(
                name,
                role,
                line.group(2),
                Integer.parseInt(line.group(3)),
                folder(file).resolve(line.group(4)));
    }

    private static Path folder(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().normalize().getParent());
    }
}
