package io.tidewater.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a node's folder to one process, by a lock that the kernel holds until that process ends. */
public final class NodeFolder {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Path NETWORK = Path.of("/proc/self/ns/net");
    private static final String LOCK = "node.lock";

    /** The channel is kept because closing it, or any other on its file, would end the lock. */
    private record Claim(FileChannel lock, UUID id) {}

    private static final Map<Path, Claim> CLAIMS = new ConcurrentHashMap<>();

    private NodeFolder() {}

    /**
     * Creates the folder if need be, and takes it unless this process has it already.
     *
     * @return the lock's identity. Only a process that takes this very lock, after this one has ended, gets the same: a copy
     *     of the folder, or the same disk under another kernel, gives another.
     */
    public static UUID claim(NodeSpec node) {
        return CLAIMS.computeIfAbsent(node.dataDir(), _ -> lock(node)).id;
    }

    /**
     * Names for what this process holds, each of which another process can hold only once this one is dead: the folder's
     * lock; that lock on this IP address, which outlasts a new port or host name; its port under this kernel, which outlasts a
     * wiped folder; and the folder together with its IP address and port, which outlasts a reboot.
     *
     * @param bound where the process listens for as long as it runs
     */
    public static List<UUID> claims(NodeSpec node, InetSocketAddress bound) {
        String host = bound.getAddress().getHostAddress();
        String listening = host + ":" + bound.getPort();
        UUID lock = claim(node);
        Path file = node.dataDir().resolve(LOCK);
        try {
            String port = Files.readString(BOOT_ID) + Files.readSymbolicLink(NETWORK) + listening;
            String folder =
                    Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "creationTime") + listening;
            return List.of(lock, name(identity(file) + host), name(port), name(folder));
        } catch (IOException e) {
            throw new UserError("Cannot use the data folder of %s: %s".formatted(node.name(), e), e);
        }
    }

    private static Claim lock(NodeSpec node) {
        Path file = node.dataDir().resolve(LOCK);
        try {
            DurableFiles.createDirectories(node.dataDir());
            FileChannel lock = FileChannel.open(file, CREATE, WRITE);
            if (lock.tryLock() == null) {
                lock.close();
                throw new UserError(
                        "%s cannot use the folder %s, because another running node has it. Give each node its own."
                                .formatted(node.name(), node.dataDir()));
            }
            return new Claim(lock, name(identity(file) + node.address()));
        } catch (IOException e) {
            throw new UserError("Cannot use the data folder of %s: %s".formatted(node.name(), e), e);
        }
    }

    /** Machines resumed from one image share a boot id, and may share inode numbers, so it needs an address too. */
    private static String identity(Path file) throws IOException {
        var inode = Files.readAttributes(file, BasicFileAttributes.class);
        return Files.readString(BOOT_ID) + inode.fileKey() + inode.creationTime();
    }

    private static UUID name(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    }
}
