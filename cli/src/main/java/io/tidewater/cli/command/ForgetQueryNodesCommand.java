package io.tidewater.cli.command;

import static java.util.stream.Collectors.partitioningBy;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.ClusterTls;
import io.tidewater.base.Environment;
import io.tidewater.base.UserError;
import io.tidewater.follow.agree.Member;
import io.tidewater.follow.agree.Membership;
import io.tidewater.follow.agree.MembershipLog;
import io.tidewater.follow.agree.PeerLinks;
import io.tidewater.follow.agree.PeerTls;
import io.tidewater.objects.S3ObjectStore;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "forget-query-nodes",
        description = {
            "Declares that the silent query nodes which order reads have stopped for good, so that the others answer again.",
            "Make sure that they have: one that is only cut off could show an older position than the others."
        })
public final class ForgetQueryNodesCommand implements Runnable {
    @Mixin
    ConfigOption cluster = new ConfigOption();

    @Override
    public void run() {
        ClusterConfig config = cluster.read();
        S3ObjectStore store = S3ObjectStore.open(config);
        var log = new MembershipLog(store, Environment.SYSTEM);
        Membership now = log.newest(Membership.NONE);
        if (now.isVacant()) {
            System.out.println("No query node orders reads, so there is none to forget.");
            return;
        }
        try (var links = new PeerLinks(new PeerTls(ClusterTls.forClient(config).context(), config, store))) {
            Map<Boolean, List<Member>> byRunning = now.voters().stream().collect(partitioningBy(links::mayBeRunning));
            if (now.mayLose(byRunning.getOrDefault(false, List.of()))) {
                throw new UserError(
                        "%s still runs, or is paused: its port is open. Stop it, or let the other query nodes reach its port."
                                .formatted(
                                        byRunning.getOrDefault(true, List.of()).getFirst()));
            }
        }
        if (!log.propose(now.vacated()).isVacant()) {
            throw new UserError("The query nodes have just changed their membership, so one of them runs.");
        }
        System.out.printf("Forgot %s. The running query nodes will answer in a moment.%n", now.members());
    }
}
