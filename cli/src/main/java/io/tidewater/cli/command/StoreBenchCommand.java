package io.tidewater.cli.command;

import io.tidewater.base.Json;
import io.tidewater.base.UserError;
import io.tidewater.bench.StoreLoad;
import io.tidewater.bench.StoreLoad.Lane;
import io.tidewater.objects.S3ObjectStore;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = "Loads the store alone, checks its answers, and prints throughput and stalls as JSON.",
        showDefaultValues = true,
        footer = {
            "%nExample, at Kestrel's peak:",
            "  tidewater store bench --put-rate 12 --get-rate 300 --miss-rate 500"
        })
final class StoreBenchCommand implements Callable<Integer> {
    private static final int MAX_OBJECT_KB = 256 << 10;

    @Mixin
    ConfigOption cluster = new ConfigOption();

    @Option(names = "--duration", defaultValue = "20s", description = "How long to run.")
    Duration duration = Duration.ZERO;

    @Option(names = "--object-kb", description = "Size of each object.")
    int objectKb = 4096;

    @Option(names = "--range-kb", description = "Size of each read.")
    int rangeKb = 1024;

    @Option(names = "--put-threads", description = "Clients that create objects.")
    int putThreads = 8;

    @Option(names = "--get-threads", description = "Clients that read them.")
    int getThreads = 32;

    @Option(names = "--miss-threads", description = "Clients that read an absent key.")
    int missThreads = 32;

    @Option(names = "--put-rate", description = "Creates a second, or 0 for no limit.")
    double putRate;

    @Option(names = "--get-rate", description = "Reads a second, or 0 for no limit.")
    double getRate;

    @Option(names = "--miss-rate", description = "Reads of the absent key a second, or 0 for no limit.")
    double missRate;

    @Option(names = "--keep", description = "Leaves the objects under store-bench/.")
    boolean keep;

    @Override
    public Integer call() {
        if (rangeKb < 1 || rangeKb > objectKb || objectKb > MAX_OBJECT_KB) {
            throw new UserError("Sizes must obey 1 <= --range-kb <= --object-kb <= %d.".formatted(MAX_OBJECT_KB));
        }
        if (putThreads < 0 || getThreads < 0 || missThreads < 0) {
            throw new UserError("A number of threads cannot be negative.");
        }
        var plan = new StoreLoad.Plan(
                duration,
                objectKb << 10,
                rangeKb << 10,
                new Lane(putThreads, putRate),
                new Lane(getThreads, getRate),
                new Lane(missThreads, missRate),
                keep);
        try (S3ObjectStore store = S3ObjectStore.open(cluster.read())) {
            StoreLoad.Result result = new StoreLoad(store, plan).run();
            System.out.println(Json.text(result));
            return result.wrongAnswers() == 0 ? 0 : 1;
        }
    }
}
