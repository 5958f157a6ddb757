package io.tidewater.cli.command;

import io.tidewater.apply.indexes.IndexControl;
import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.objects.S3ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "index",
        description = "Makes and drops indexes by hand. The mirror also makes those that its queries need, unasked.",
        footer = {
            "%nExamples:",
            "  tidewater index create shipments customer_id --include status,weight_kg --order-by booked_at",
            "  tidewater index drop shipments customer_id"
        },
        subcommands = {IndexCommand.Create.class, IndexCommand.Drop.class})
public final class IndexCommand {
    static final class Subject {
        @Parameters(index = "0", paramLabel = "TABLE", description = "Its name, or SCHEMA.NAME.")
        String table = "";

        @Parameters(index = "1", paramLabel = "COLUMN", description = "The column that queries filter by.")
        String column = "";

        @Mixin
        DirOption folder = new DirOption();

        void control(Consumer<IndexControl> action) {
            ClusterConfig config = folder.open().config();
            try (S3ObjectStore store = S3ObjectStore.open(config)) {
                action.accept(new IndexControl(Environment.SYSTEM, store, config.id()));
            }
        }
    }

    @Command(name = "create", description = "Starts to build an index, which stays until it is dropped.")
    static final class Create implements Runnable {
        @Mixin
        Subject subject = new Subject();

        @Option(
                names = "--include",
                split = ",",
                paramLabel = "COLUMN",
                description = "Columns to copy into it, so that queries need not read the table.")
        List<String> included = new ArrayList<>();

        @Option(
                names = "--order-by",
                paramLabel = "COLUMN",
                description = "A date or timestamp to sort each value's rows by, for queries with windows of time.")
        Optional<String> order = Optional.empty();

        @Override
        public void run() {
            subject.control(indexes -> indexes.create(subject.table, subject.column, included, order));
            System.out.println(
                    "The index is being built. `SELECT * FROM tidewater.indexes` shows how far it has come.");
        }
    }

    @Command(name = "drop", description = "Drops a column's indexes. Queries that need one bring it back.")
    static final class Drop implements Runnable {
        @Mixin
        Subject subject = new Subject();

        @Override
        public void run() {
            subject.control(indexes -> indexes.drop(subject.table, subject.column));
            System.out.println("The index is dropped.");
        }
    }
}
