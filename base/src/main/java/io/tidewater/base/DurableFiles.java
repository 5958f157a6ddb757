package io.tidewater.base;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Makes files survive a power loss. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Syncs a file's bytes, or a directory's names. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
