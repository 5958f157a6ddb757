package io.tidewater.cli.command;

import com.google.common.base.Joiner;
import io.tidewater.base.UserError;
import io.tidewater.cli.cluster.Verifier;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description =
                "Compares source and mirror at one position, table by table, while traffic runs. Exits 1 on a difference, and 2 if it could not compare.",
        exitCodeOnExecutionException = 2)
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    DirOption folder = new DirOption();

    @Option(
            names = "--sample",
            paramLabel = "PERCENT",
            description = "Reads only this share of each table's ranges of keys, drawn at random (default: 100).")
    double percent = 100;

    @Override
    public Integer call() throws SQLException {
        if (!(percent > 0 && percent <= 100)) {
            throw new UserError("--sample is a percentage, above 0 and at most 100.");
        }
        String sample = percent == 100 ? "" : " in %s%% of the ranges of keys".formatted(percent);
        System.err.println("Reading every row of the source and of the mirror" + sample + "…");
        Verifier.Result result = Verifier.verify(folder.open().config(), percent / 100);
        result.tables().forEach(table -> System.out.println(table.describe()));
        result.uncompared().forEach(sentence -> System.out.println("NOT COMPARED: " + sentence));
        int different = result.differences().size();
        System.out.printf(
                "At position %s, %s%s.%n",
                Joiner.on(" and then ").join(result.positions()),
                different > 0
                        ? different + " of " + result.tables().size() + " tables differ"
                        : result.uncompared().isEmpty() ? "the mirror equals the source" : "the other tables are equal",
                sample);
        return different > 0 ? 1 : result.uncompared().isEmpty() ? 0 : 2;
    }
}
