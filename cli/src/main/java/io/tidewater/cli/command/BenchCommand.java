package io.tidewater.cli.command;

import io.tidewater.base.Role;
import io.tidewater.base.Units;
import io.tidewater.base.UserError;
import io.tidewater.bench.Report;
import io.tidewater.bench.Run;
import io.tidewater.bench.Scenario;
import io.tidewater.bench.kestrel.Workload;
import io.tidewater.bench.scenario.AdHoc;
import io.tidewater.bench.scenario.DeepBacklog;
import io.tidewater.bench.scenario.Drain;
import io.tidewater.bench.scenario.Endurance;
import io.tidewater.bench.scenario.GiantTransaction;
import io.tidewater.bench.scenario.MainJob;
import io.tidewater.bench.scenario.OneFailedNode;
import io.tidewater.bench.scenario.Ramp;
import io.tidewater.bench.scenario.RetentionBound;
import io.tidewater.chaos.fault.Network;
import io.tidewater.cli.cluster.BenchedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench",
        description =
                "Runs Kestrel's peak under 200 dashboards, checks the answers, and prints the figures. Exits 1 if a gate is missed.",
        footer = {
            "%nExamples:",
            "  tidewater bench --rate 500 --analysts 10 --start-rows 1M --warm-up 10s --duration 1m",
            "  tidewater bench giant --rows 5M"
        })
public final class BenchCommand implements Callable<Integer> {
    enum Name {
        MAIN,
        GIANT,
        BACKLOG,
        DRAIN,
        ENDURANCE,
        BOUND,
        FAILURE,
        RAMP,
        ADHOC
    }

    @Parameters(
            arity = "0..1",
            paramLabel = "SCENARIO",
            description = "main (the default), giant, backlog, drain, endurance, bound, failure, ramp or adhoc.")
    Name name = Name.MAIN;

    @Option(names = "--rate", description = "Commits offered each second (default: 25000).")
    int rate = 25_000;

    @Option(names = "--analysts", description = "Dashboards, each sending one query a second (default: 200).")
    int analysts = 200;

    @Option(
            names = "--start-rows",
            converter = Count.class,
            description = "Rows applied before traffic starts (default: 100M).")
    long startRows = 100_000_000;

    @Option(names = "--tables", description = "Tables in all (default: 60).")
    int tables = 60;

    @Option(names = "--variant", split = ",", description = "amendments, uuid_keys or spread.")
    Set<Workload.Variant> variants = new TreeSet<>();

    @Option(names = "--warm-up", description = "Traffic before anything is measured (default: 1m).")
    Duration warmUp = Duration.ofMinutes(1);

    @Option(
            names = "--duration",
            description =
                    "The measured time (default: 5m; endurance 30m), or that of each phase of other scenarios (30s).")
    @Nullable
    Duration duration;

    @Option(
            names = "--rows",
            converter = Count.class,
            description = "The size of the giant transaction (default: 5M), or of the backlog (30M; bound 2M).")
    @Nullable
    Long rows;

    @Option(names = "--fail", split = ",", description = "The roles that the failure scenario hits (default: all).")
    List<Role> failedRoles = List.of(Role.values());

    @Option(
            names = "--fault",
            split = ",",
            description = "Its faults: kill, pause, wipe or, with --isolate, cut_off (default: all).")
    List<OneFailedNode.Fault> faults = new ArrayList<>();

    @Mixin
    IsolateOption isolate = new IsolateOption();

    @Option(names = "--seed", description = "Repeats a run's data (default: a fresh one).")
    long seed = ThreadLocalRandom.current().nextLong(1L << 48);

    @Option(names = "--timeline", paramLabel = "FILE", description = "Writes each second's figures as CSV.")
    @Nullable
    Path timeline;

    @Mixin
    TrafficCluster cluster = new TrafficCluster();

    static final class Count implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return Units.count(text);
        }
    }

    @Override
    public Integer call() throws SQLException, IOException {
        if (isolate.mustRerun()) {
            return isolate.rerun();
        }
        Scenario scenario = scenario();
        Optional<Network> network = isolate.network();
        var workload = new Workload(seed, rate, analysts, startRows, tables, variants, scenario.patience());
        var benched = new BenchedCluster(
                cluster.up(Map.of(Role.SOURCE, name == Name.FAILURE ? 3 : 1), scenario.settings(), network), network);
        Report report = Run.execute(benched, workload, warmUp, scenario, Optional.ofNullable(timeline));
        report.print(System.out);
        return report.passed() ? 0 : 1;
    }

    private List<OneFailedNode.Fault> faults() {
        List<OneFailedNode.Fault> possible = Stream.of(OneFailedNode.Fault.values())
                .filter(fault -> isolate.wanted || fault != OneFailedNode.Fault.CUT_OFF)
                .toList();
        if (!possible.containsAll(faults)) {
            throw new UserError("The fault cut_off needs --isolate.");
        }
        return faults.isEmpty() ? possible : faults;
    }

    private Scenario scenario() {
        Duration phase = Objects.requireNonNullElse(duration, Duration.ofSeconds(30));
        return switch (name) {
            case MAIN -> new MainJob(Objects.requireNonNullElse(duration, Duration.ofMinutes(5)));
            case ENDURANCE -> new Endurance(Objects.requireNonNullElse(duration, Duration.ofMinutes(30)));
            case GIANT -> new GiantTransaction(phase, Objects.requireNonNullElse(rows, 5_000_000L));
            case BACKLOG -> new DeepBacklog(phase, Objects.requireNonNullElse(rows, 30_000_000L));
            case DRAIN -> new Drain(Objects.requireNonNullElse(rows, 30_000_000L));
            case BOUND -> new RetentionBound(phase, 100 * Objects.requireNonNullElse(rows, 2_000_000L));
            case FAILURE -> new OneFailedNode(phase, failedRoles, faults());
            case RAMP -> new Ramp(phase);
            case ADHOC -> new AdHoc();
        };
    }
}
