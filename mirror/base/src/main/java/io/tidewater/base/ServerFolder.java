package io.tidewater.base;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/**
 * A temporary folder for a PostgreSQL, which no other account's processes can enter.
 *
 * <p>PostgreSQL refuses to run as root, and {@code initdb} needs an account with a name, so root lends it {@code nobody}.
 * Other services run as that too. So the server gets a group that they lack, and only that group can reach the folder.
 * The same difference keeps them from its memory.
 *
 * @param asOwner the words that run a command with the right to use the folder
 */
public record ServerFolder(Path path, List<String> asOwner) {
    /** In a range that neither Debian nor systemd hands out. */
    private static final int GROUP = 65_530;

    public static ServerFolder create(String prefix) throws IOException {
        Path made = Files.createTempDirectory(prefix);
        if (!isRoots(made)) {
            return new ServerFolder(made, List.of("setpriv", "--no-new-privs"));
        }
        Path path = Files.move(made, shelterBeside(made).resolve(made.getFileName()));
        Files.setOwner(
                path, path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        String user = Files.getAttribute(path, "unix:uid").toString();
        return new ServerFolder(
                path,
                List.of(
                        "setpriv",
                        "--no-new-privs",
                        "--reuid",
                        user,
                        "--regid",
                        Integer.toString(GROUP),
                        "--clear-groups"));
    }

    private static Path shelterBeside(Path folder) throws IOException {
        Path shelter = Files.createDirectories(folder.resolveSibling("tidewater-root"));
        if (!isRoots(shelter)) {
            throw new IOException("%s belongs to another account. Delete it.".formatted(shelter));
        }
        Files.setAttribute(shelter, "unix:gid", GROUP);
        return Files.setPosixFilePermissions(shelter, PosixFilePermissions.fromString("rwxrwx---"));
    }

    private static boolean isRoots(Path path) throws IOException {
        return Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS).equals(0);
    }
}
