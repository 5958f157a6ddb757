package io.tidewater.cli.command;

import io.tidewater.base.Json;
import io.tidewater.base.UserError;
import io.tidewater.cli.cluster.HistoryCluster;
import java.sql.SQLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "history",
        description =
                "Shows and erases the past of the tables in history.tables, or prepares the lived-in data that `bench` starts from.",
        footer = {
            "%nExamples:",
            "  tidewater history erase customers 17 42",
            "  tidewater history erase orders --by customer_id 17",
            "  tidewater history erase order_lines 1001,3",
            "",
            "  tidewater up --set source.base_rows=kestrel:100M:7",
            "  tidewater history write && tidewater bench",
            "  tidewater history reset && tidewater bench --history-queries h1,h2,h3"
        },
        subcommands = {
            TableHistoryCommands.Show.class,
            TableHistoryCommands.Erase.class,
            TableHistoryCommands.Drop.class
        })
public final class HistoryCommand {
    @Command(
            name = "write",
            description = "For `bench`: writes the missing files of source.base_rows. Machines can each write a part.")
    int write(
            @Mixin DirOption folder,
            @Option(names = "--part", defaultValue = "1", description = "Which part, from 1 (default: 1).") int part,
            @Option(names = "--parts", defaultValue = "1", description = "How many parts there are (default: 1).")
                    int parts)
            throws SQLException {
        if (part < 1 || part > parts) {
            throw new UserError("--part must be between 1 and --parts, which is %d.".formatted(parts));
        }
        System.out.println(Json.text(new HistoryCluster(folder.open()).write(part - 1, parts)));
        return 0;
    }

    @Command(
            name = "reset",
            description =
                    "For `bench`: deletes all but the files of source.base_rows, and leaves only the store running. Run it on every machine at once.")
    int reset(@Mixin DirOption folder) {
        new HistoryCluster(folder.open()).reset();
        System.out.println("This machine is back at the start. Once all are, `tidewater up` starts the nodes.");
        return 0;
    }
}
