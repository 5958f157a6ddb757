package io.tidewater.cli.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "resume", description = "`resume apply` lets the target tables move again.")
public final class ResumeCommand implements Runnable {
    @Parameters(paramLabel = "apply", description = "What to resume.")
    PauseCommand.Subject subject = PauseCommand.Subject.APPLY;

    @Mixin
    DirOption folder = new DirOption();

    @Override
    public void run() {
        System.out.printf("Apply goes on from position %d.%n", folder.open().pauseApply(false));
    }
}
