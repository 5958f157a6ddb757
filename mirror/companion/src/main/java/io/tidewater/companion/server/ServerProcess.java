package io.tidewater.companion.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import io.tidewater.base.PostgresPrograms;
import io.tidewater.base.Processes;
import io.tidewater.base.ServerFolder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An empty PostgreSQL in a private folder. It listens on no network, inherits no environment, and ends with this process. */
final class ServerProcess implements AutoCloseable {
    static final String SUPERUSER = "tidewater superuser";

    private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);
    private static final int PORT = 5432;

    private static final List<String> FIXED_SETTINGS = List.of(
            "listen_addresses=",
            "port=" + PORT,
            // Nothing in it outlasts a crash.
            "fsync=off",
            "full_page_writes=off",
            "synchronous_commit=off",
            "wal_level=minimal",
            "max_wal_senders=0",
            "max_wal_size=64MB",
            "min_wal_size=32MB",
            "restart_after_crash=off",
            "autovacuum=off",
            "shared_buffers=32MB",
            "dynamic_shared_memory_type=mmap",
            "max_worker_processes=0",
            "max_logical_replication_workers=0",
            "max_parallel_workers_per_gather=0",
            "jit=off",
            // It has no statistics of the mirror's tables, and these plans cost the most when the estimate is too low.
            "enable_nestloop=off",
            // Grouping by a hash keeps each group's rows in their order, as the source's index on the key would.
            "enable_sort=off",
            // So a statement fails if it needs a default that the session has not given it.
            "default_text_search_config=pg_catalog.unknown",
            "log_min_messages=fatal",
            "log_min_error_statement=panic");

    private final Path folder;
    private final Process supervisor;
    private volatile String lastWords = "";
    private volatile boolean ended;

    ServerProcess(PostgresPrograms programs, Limits limits) throws IOException {
        var own = ServerFolder.create("tidewater-companion");
        folder = own.path();
        List<String> command = new ArrayList<>(List.of("setsid"));
        command.addAll(own.asOwner());
        command.addAll(List.of(
                "sh",
                "-c",
                resource("supervise.sh"),
                "tidewater-companion",
                programs.folder().toRealPath().toString(),
                folder.toString(),
                SUPERUSER,
                Long.toString(limits.memoryBytes() >> 10)));
        Stream.concat(
                        FIXED_SETTINGS.stream(),
                        Stream.of(
                                "max_connections=" + (limits.holders() + 4 * limits.statements() + 16),
                                "work_mem=" + Math.max(64, (limits.memoryBytes() / 32) >> 10),
                                "temp_file_limit=" + (limits.spillBytesOfOne() >> 10)))
                .forEach(setting -> command.add("--" + setting));
        var builder =
                new ProcessBuilder(command).directory(folder.getRoot().toFile()).redirectErrorStream(true);
        builder.environment().clear();
        builder.environment().put("PATH", "/usr/bin:/bin");
        supervisor = Processes.start(builder);
        Thread.ofPlatform().daemon().name("companion").start(this::watch);
        LOG.info("Starting the companion from {} in {}", programs.folder(), folder);
    }

    static String resource(String name) {
        try {
            return Resources.toString(Resources.getResource(ServerProcess.class, name), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void watch() {
        try (BufferedReader output = supervisor.inputReader(UTF_8)) {
            output.lines().forEach(line -> lastWords = line);
        } catch (IOException | UncheckedIOException e) {
            lastWords = e.toString();
        }
        if (!ended) {
            LOG.warn("The companion has ended: {}", lastWords);
        }
        close();
        supervisor.onExit().join();
        try {
            MoreFiles.deleteRecursively(folder);
        } catch (IOException _) {
            // The supervisor has deleted it, unless that was killed.
        }
    }

    Path folder() {
        return folder;
    }

    Path socket() {
        return socket(PORT);
    }

    /** Where PostgreSQL's clients look for a port, given the folder as their host. */
    Path socket(int port) {
        return folder.resolve(".s.PGSQL." + port);
    }

    boolean hasEnded() {
        return ended;
    }

    String lastWords() {
        return lastWords;
    }

    /** Resumes any of its processes that a signal has paused. */
    void wake() {

        try {
            Processes.resume(Stream.concat(Stream.of(supervisor.toHandle()), supervisor.descendants()));
        } catch (IOException e) {
            throw new ServerLost(e);
        }
    }

    @Override
    public void close() {
        ended = true;
        try {
            supervisor.getOutputStream().close();
        } catch (IOException _) {
            // It has ended already.
        }
    }
}
