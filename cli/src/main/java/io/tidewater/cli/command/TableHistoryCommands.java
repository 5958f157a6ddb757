package io.tidewater.cli.command;

import com.google.common.base.Splitter;
import io.tidewater.apply.history.HistoryControl;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.table.history.EndedRows;
import io.tidewater.table.history.Histories;
import io.tidewater.table.history.HistoryGap;
import io.tidewater.table.history.TableHistory;
import io.tidewater.table.metalog.Commit;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Those of {@link HistoryCommand} that concern the tables in {@code history.tables}. */
final class TableHistoryCommands {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private TableHistoryCommands() {}

    private static void control(DirOption folder, Consumer<HistoryControl> action) {
        ClusterConfig config = folder.open().config();
        try (S3ObjectStore store = S3ObjectStore.open(config)) {
            action.accept(new HistoryControl(Environment.SYSTEM, store, config.id()));
        }
    }

    private static void await(DirOption folder, Function<HistoryControl, String> request) {
        control(folder, histories -> {
            if (!histories.await(request.apply(histories), PATIENCE)) {
                throw new UserError(
                        "The request is stored, but not done yet. Apply goes on with it, and `tidewater status` shows any obstacle.");
            }
        });
    }

    @Command(name = "list", description = "Shows how far back each table's history reaches, its gaps and its size.")
    static final class Show implements Runnable {
        @Mixin
        DirOption folder = new DirOption();

        @Override
        public void run() {
            control(folder, control -> {
                Histories all = control.list();
                all.tables().values().forEach(history -> System.out.println(describe(history, all.horizon())));
            });
        }

        private static String describe(TableHistory history, Commit horizon) {
            HistoryGap before = history.gaps().getFirst();
            long start = Math.max(before.end().position(), horizon.position().value());
            Instant since =
                    Instant.EPOCH.plus(Math.max(before.end().latest(), horizon.timeMicros()), ChronoUnit.MICROS);
            return "%s.%s: %s, %d ended versions in %d bytes, %d rows still to move%s"
                    .formatted(
                            history.table().namespace(),
                            history.table().name(),
                            before.isOpen()
                                    ? "begins once it is copied"
                                    : "from position %d (%s)".formatted(start, since),
                            history.files().stream()
                                    .mapToLong(file -> file.file().rows())
                                    .sum(),
                            history.files().stream()
                                    .mapToLong(file -> file.file().length())
                                    .sum(),
                            history.debts().stream()
                                    .flatMap(debt -> debt.rows().stream())
                                    .mapToLong(EndedRows::count)
                                    .sum(),
                            Stream.concat(history.gaps().stream().skip(1), history.losses().stream())
                                    .map(gap -> "\n  gap from position "
                                            + gap.first().position()
                                            + (gap.isOpen()
                                                    ? ""
                                                    : " up to " + gap.end().position()))
                                    .collect(Collectors.joining()));
        }
    }

    @Command(
            name = "erase",
            description = "Erases every version of some rows that has ended. Delete them at the source first.")
    static final class Erase implements Runnable {
        @Parameters(index = "0", paramLabel = "TABLE", description = "Its name, or SCHEMA.NAME.")
        String table = "";

        @Parameters(
                index = "1..*",
                paramLabel = "KEY",
                description =
                        "A key. For several columns, their values with commas between; write a value's own comma as \\,.")
        List<String> keys = List.of();

        @Option(
                names = "--by",
                split = ",",
                paramLabel = "COLUMN",
                description = "Erases only the versions that have the values in these columns, whatever their key.")
        List<String> columns = new ArrayList<>();

        @Mixin
        DirOption folder = new DirOption();

        @Override
        public void run() {
            List<List<String>> values = keys.stream()
                    .map(key -> Splitter.onPattern("(?<!\\\\),")
                            .splitToStream(key)
                            .map(value -> value.replace("\\,", ","))
                            .toList())
                    .toList();
            await(folder, histories -> histories.erase(table, columns, values));
            System.out.println(
                    "The ended versions with those values are erased, and query nodes follow within a minute. They leave recent positions within tables.retention, the feed within changes.retention, and the bucket within tables.purge_within.");
        }
    }

    @Command(
            name = "drop",
            description = "Deletes a table's whole past. If history.tables still lists it, its history begins again.")
    static final class Drop implements Runnable {
        @Parameters(index = "0", paramLabel = "TABLE", description = "Its name, or SCHEMA.NAME.")
        String table = "";

        @Mixin
        DirOption folder = new DirOption();

        @Override
        public void run() {
            await(folder, histories -> histories.drop(table));
            System.out.println("The history is dropped.");
        }
    }
}
