package io.tidewater.cli.command;

import io.tidewater.log.Entry;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;

@Command(name = "version", description = "Prints the release and the stored format that it writes.")
public final class VersionCommand implements Runnable, IVersionProvider {
    @Override
    public void run() {
        System.out.println(getVersion()[0]);
    }

    @Override
    public String[] getVersion() {
        return new String[] {
            "Tidewater %s (stored format %d)"
                    .formatted(getClass().getPackage().getImplementationVersion(), Entry.FORMAT_VERSION)
        };
    }
}
