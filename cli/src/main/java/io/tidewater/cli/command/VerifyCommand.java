package io.tidewater.cli.command;

import io.tidewater.cli.cluster.Verifier;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "verify",
        description =
                "Compares source and mirror at one position, table by table, while traffic runs. Exits 1 on a difference.")
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    DirOption folder = new DirOption();

    @Override
    public Integer call() throws SQLException {
        System.err.println("Reading every row of the source and of the mirror…");
        Verifier.Result result = Verifier.verify(folder.open().config());
        result.tables().forEach(table -> System.out.println(table.describe()));
        int different = result.differences().size();
        System.out.printf(
                "At position %d, %s.%n",
                result.position(),
                different == 0
                        ? "the mirror equals the source"
                        : different + " of " + result.tables().size() + " tables differ");
        return different == 0 ? 0 : 1;
    }
}
