package io.tidewater.consensus;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The names of a group's members. Ratis would keep those that it has logged, while we counted those in the cluster's file. */
final class Roster {
    private static final Logger LOG = LoggerFactory.getLogger(Roster.class);

    private Roster() {}

    static void requireUnchanged(GroupConfig config) throws IOException {
        Path file = config.directory().resolve("members");
        String now = config.group().roster();
        String before = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
        if (before.equals(now)) {
            return;
        }
        if (!before.isEmpty()) {
            if (!logged(config).equals(now)) {
                throw new IOException(
                        ("The voters were %s, by %s, and the cluster's file now makes them %s. They cannot"
                                        + " change; for store nodes, name the old ones in store.voters.")
                                .formatted(before, file, now));
            }
            LOG.warn("{} is damaged, and is written again from the log's own record of the voters", file);
        }
        Files.writeString(file, now, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
    }

    /** Empty if Ratis has no readable record. */
    private static String logged(GroupConfig config) throws IOException {
        try {
            byte[] entry = Files.readAllBytes(Segment.directory(config).resolve("raft-meta.conf"));
            return LogEntryProto.parseFrom(entry).getConfigurationEntry().getPeersList().stream()
                    .map(peer -> peer.getId().toStringUtf8())
                    .sorted()
                    .collect(Collectors.joining(","));
        } catch (NoSuchFileException | InvalidProtocolBufferException _) {
            return "";
        }
    }
}
