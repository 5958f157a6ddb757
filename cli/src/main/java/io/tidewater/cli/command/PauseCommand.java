package io.tidewater.cli.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "pause",
        description =
                "`pause apply` holds the target tables still, also across restarts. Capture, live views and change-log compaction go on.")
public final class PauseCommand implements Runnable {
    /** What can be paused and resumed. */
    enum Subject {
        APPLY
    }

    @Parameters(paramLabel = "apply", description = "What to pause.")
    Subject subject = Subject.APPLY;

    @Mixin
    DirOption folder = new DirOption();

    @Override
    public void run() {
        System.out.printf(
                "Apply is paused at position %d. `tidewater resume apply` lets it go on.%n",
                folder.open().pauseApply(true));
    }
}
