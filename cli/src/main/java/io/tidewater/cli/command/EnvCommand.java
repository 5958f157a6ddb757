package io.tidewater.cli.command;

import io.tidewater.cli.cluster.Addresses;
import io.tidewater.cli.cluster.JoinedNodes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "env",
        description = "Prints the owner's addresses and credentials as shell exports.",
        footer = {"%nExample:", "  eval \"$(tidewater env)\"; psql \"$TIDEWATER_LIVE_URL\""})
public final class EnvCommand implements Runnable {
    @Mixin
    DirOption folder = new DirOption();

    @Override
    public void run() {
        new Addresses(JoinedNodes.withLiveQueryNodes(folder.open().config()))
                .variables()
                .forEach((name, value) -> System.out.println("export " + name + "=" + shellWord(value)));
    }

    static String shellWord(String text) {
        return "'" + text.replace("'", "'\\''") + "'";
    }
}
