package io.tidewater.cli.command;

import com.google.common.io.MoreFiles;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ConfigFile;
import io.tidewater.base.Environment;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.chaos.check.Report;
import io.tidewater.chaos.client.Exercise;
import io.tidewater.chaos.client.Traffic;
import io.tidewater.chaos.fault.Clocks;
import io.tidewater.chaos.fault.Nemesis;
import io.tidewater.chaos.fault.Network;
import io.tidewater.chaos.fault.Testbed;
import io.tidewater.chaos.fault.Volumes;
import io.tidewater.chaos.history.Fault;
import io.tidewater.chaos.history.History;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.cli.cluster.ChaosCluster;
import io.tidewater.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "chaos",
        description =
                "Runs a new cluster under load and random faults, records what clients sent and got back, and checks"
                        + " that history against each promise. Exits 1 on a violation.",
        footer = {
            "%nExamples:",
            "  tidewater chaos --faults 10",
            "  sudo ./tidewater chaos --isolate --faults 200",
            "  tidewater chaos --config cluster.conf --duration 10m    # the faults are yours to cause",
            "  tidewater chaos --check .tidewater-chaos/history.jsonl"
        })
public final class ChaosCommand implements Callable<Integer> {
    private static final String INJECTED_SHARE = "0.003";
    /** Apply, compaction, cleanup and snapshots run all the time, the bound is in reach, and the store misbehaves. */
    private static final Map<String, String> SETTINGS = Map.of(
            Settings.APPLY_INTERVAL.name(),
            "2s",
            Settings.TABLES_RETENTION.name(),
            "20s",
            Settings.SOURCE_MAX_BACKLOG.name(),
            "32MB",
            Settings.STORE_REPAIR_AFTER.name(),
            "10s",
            Settings.STORE_SNAPSHOT_EVERY.name(),
            "64KB",
            Settings.STORE_INJECT_ERRORS.name(),
            INJECTED_SHARE,
            Settings.STORE_INJECT_SLOWDOWNS.name(),
            INJECTED_SHARE,
            Settings.STORE_INJECT_LOST_REPLIES.name(),
            INJECTED_SHARE,
            Settings.STORE_INJECT_LATE_ARRIVALS.name(),
            INJECTED_SHARE);

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "A new folder for the cluster, its logs and the history (default: .tidewater-chaos).")
    Path dir = Path.of(".tidewater-chaos");

    @Option(names = "--faults", paramLabel = "N", description = "How many faults to cause (default: 20).")
    int count = 20;

    @Option(
            names = "--fault",
            paramLabel = "KIND",
            split = ",",
            description =
                    "Any of ${COMPLETION-CANDIDATES} (default: all that this run has the means for, but long_pause).")
    List<Fault> kinds = new ArrayList<>();

    @Option(
            names = "--fail",
            paramLabel = "ROLE",
            split = ",",
            description = "The roles that faults of one node hit (default: all).")
    List<Role> roles = List.of(Role.values());

    @Option(names = "--duration", description = "Starts no fault after this long. With --config, how long to record.")
    @Nullable
    Duration duration;

    @Option(names = "--rate", description = "Small transactions offered each second (default: 100).")
    int rate = 100;

    @Option(
            names = "--giant-rows",
            converter = BenchCommand.Count.class,
            description = "Rows of a giant transaction (default: 150k).")
    long giantRows = 150_000;

    @Option(
            names = "--note-bytes",
            description = "Small transactions write values of under this size (default: 60). From about 2000 on,"
                    + " PostgreSQL leaves them out of the log of updates.")
    int noteBytes = 60;

    /**
     * Checks maintained answers too, with nine forms of panel; how many more bugs that finds was not measured. Off
     * because it makes DDL rare. Turn it on for some of the runs after a change to the query nodes. See
     * journal/final-check.md.
     */
    @Option(
            names = "--dashboards",
            description = "Adds recurring aggregates, joins, top-Ns and key lookups, and makes DDL rare, so that"
                    + " maintained queries answer them.")
    boolean dashboards;

    @Option(
            names = "--seed",
            description = "Repeats a run's choices of faults and transactions (default: a fresh one).")
    long seed = ThreadLocalRandom.current().nextLong(1L << 48);

    @Option(
            names = "--crash-postgres",
            paramLabel = "COMMAND",
            description = "A shell command that crashes the --source.")
    @Nullable
    String crashPostgres;

    @Option(names = "--start-postgres", paramLabel = "COMMAND", description = "One that starts it again.")
    @Nullable
    String startPostgres;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Records and checks this running cluster, and causes no faults. It adds tables named chaos_*"
                    + " and objects under chaos/, and needs the source to itself.")
    @Nullable
    Path configFile;

    @Option(names = "--check", paramLabel = "FILE", description = "Only checks a history that was recorded earlier.")
    @Nullable
    Path recorded;

    @Mixin
    IsolateOption isolate = new IsolateOption();

    @Mixin
    ShapeOptions shape = new ShapeOptions();

    @Override
    public Integer call() throws IOException, SQLException {
        if (recorded != null) {
            return Report.print(History.read(recorded), System.out) ? 0 : 1;
        }
        if (count < 0 || rate < 1 || noteBytes < 1 || giantRows < 2) {
            throw new UserError(
                    "--faults must be at least 0, --rate and --note-bytes at least 1, and --giant-rows at least 2.");
        }
        if (LocalCluster.exists(dir) || Files.exists(historyFile())) {
            throw new UserError(
                    "%s holds a cluster or an earlier run. Remove it, or choose another --dir.".formatted(dir));
        }
        if (configFile != null) {
            return watch(ConfigFile.read(configFile)) ? 0 : 1;
        }
        return isolate.mustRerun() ? isolate.rerun() : harm() ? 0 : 1;
    }

    private boolean watch(ClusterConfig config) throws IOException, SQLException {
        if (duration == null) {
            throw new UserError("--config needs --duration.");
        }
        requireNoShards(!config.shards().isEmpty());
        Files.createDirectories(dir);
        var recorder = new Recorder(historyFile());
        try (recorder) {
            Exercise exercise = Exercise.start(ChaosCluster.endpoints(config), recorder, load(), false);
            System.out.printf("Recording for %d s. Heal all faults by then.%n", duration.toSeconds());
            Environment.SYSTEM.sleep(duration);
            exercise.recover(List::of);
            exercise.finish();
        }
        return check(recorder.files());
    }

    private static void requireNoShards(boolean hasShards) {
        if (hasShards) {
            throw new UserError(
                    "Its model of a table knows one writer's order, so it cannot check shards. Give the databases as --source NAME=URL.");
        }
    }

    /** Each source has a history. The first's comes last, unless another fails, so that the last line tells of a failure. */
    private static boolean check(List<Path> histories) {
        return histories.reversed().stream().allMatch(file -> {
            System.out.println(file);
            return Report.print(History.read(file), System.out);
        });
    }

    private boolean harm() throws IOException, SQLException {
        requireNoShards(!shape.shards.isEmpty());
        Optional<Network> network = isolate.network();
        LocalCluster plain = LocalCluster.prepare(dir, shape.plan().withDefaults(Map.of(), SETTINGS));
        Path scratch = plain.dir().resolve("faults");
        Optional<Clocks> clocks =
                Clocks.find(scratch.resolve("clocks")).filter(_ -> kinds.isEmpty() || kinds.contains(Fault.CLOCK_JUMP));
        LocalCluster cluster = plain.launchedBy(node -> Stream.concat(
                        network.stream().map(each -> each.launcher(node)),
                        clocks.stream().map(each -> each.launcher(node)))
                .flatMap(List::stream)
                .toList());
        var testbed = new Testbed(
                cluster.config(),
                ChaosCluster.processes(cluster),
                scratch.resolve("old-disks"),
                network,
                network.map(_ ->
                        new Volumes(scratch.resolve("disks"), cluster.config().nodes())),
                clocks,
                crashPostgres == null || startPostgres == null
                        ? Optional.empty()
                        : Optional.of(new Testbed.Postgres(crashPostgres, startPostgres)));
        var menu = new Nemesis.Menu(
                testbed.choose(kinds, System.out),
                cluster.config().nodes().stream()
                        .filter(node -> roles.contains(node.role()))
                        .toList());
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::killAll));
        System.out.printf(
                "Seed %d. Starting %d nodes in %s.%n",
                seed, cluster.config().nodes().size(), cluster.dir());
        cluster.up();
        var recorder = new Recorder(historyFile());
        try (recorder) {
            Exercise exercise = Exercise.start(ChaosCluster.endpoints(cluster.config()), recorder, load(), true);
            long begun = System.nanoTime();
            new Nemesis(testbed, exercise, recorder, System.out)
                    .play(seed, menu, count, () -> duration != null && System.nanoTime() - begun > duration.toNanos());
            exercise.finish();
        }
        cluster.killAll();
        boolean passed = check(recorder.files());
        if (passed) {
            testbed.volumes().ifPresent(volumes -> cluster.config().nodes().forEach(volumes::unmount));
            for (Path disks : List.of(
                    scratch, cluster.dir().resolve("data"), cluster.dir().resolve("classes"))) {
                if (Files.exists(disks)) {
                    MoreFiles.deleteRecursively(disks);
                }
            }
        }
        return passed;
    }

    private Traffic.Load load() {
        return new Traffic.Load(seed, rate, giantRows, noteBytes, dashboards);
    }

    private Path historyFile() {
        return dir.resolve("history.jsonl");
    }
}
