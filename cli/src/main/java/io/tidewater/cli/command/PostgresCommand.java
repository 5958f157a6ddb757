package io.tidewater.cli.command;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.cli.cluster.LocalCluster;
import io.tidewater.cli.cluster.PostgresMirror;
import io.tidewater.postgres.install.Installation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "postgres",
        description = "Checks a PostgreSQL database, or sets up or removes what Tidewater keeps in it.",
        footer = {
            "%nExamples:",
            "  tidewater postgres check postgresql://me@localhost/shop",
            "  tidewater postgres install --print",
            "  tidewater postgres uninstall"
        })
public final class PostgresCommand {
    @Command(
            description =
                    "Says what is missing, or what `up --source` would create and alter, and which views, functions and policies it could not serve. Changes nothing.")
    void check(
            @Parameters(paramLabel = "URL", description = "The database, as postgresql://user:password@host:5432/name.")
                    String url,
            @Mixin SetOption given) {
        Map<String, String> settings = new HashMap<>(given.values());
        settings.put(Settings.SOURCE_URL.name(), url);
        PostgresMirror.checkWhole(ClusterConfig.generate(List.of(), settings));
    }

    @Command(
            description = "Sets the database up again, as after `uninstall` or a restore from before the mirror began.")
    void install(
            @Mixin DirOption folder,
            @Option(
                            names = "--source",
                            paramLabel = "NAME",
                            defaultValue = "",
                            description = "The further source to set up, in place of the first.")
                    String source,
            @Option(names = "--print", description = "Shows the SQL and changes nothing. It needs no cluster.")
                    boolean print) {
        if (!print) {
            PostgresMirror.reinstall(open(folder), source);
        } else if (LocalCluster.exists(folder.dir)) {
            ClusterConfig config = open(folder).config();
            System.out.print(Installation.printed(source.isEmpty() ? config : config.forSource(source)));
        } else {
            System.out.printf(
                    "-- There is no cluster in %s, so this has the default settings and a made-up id.%n", folder.dir);
            System.out.print(Installation.printed(ClusterConfig.generate(
                    List.of(), Map.of(Settings.SOURCE_URL.name(), "postgresql://host/database"))));
        }
    }

    @Command(
            description =
                    "Stops capture, and removes the slot and all else that was installed. The mirror stays readable.")
    void uninstall(@Mixin DirOption folder) {
        System.out.println(
                PostgresMirror.uninstall(open(folder))
                        ? "Removed the slot, publication, triggers and schema, and restored the replica identities within reach."
                        : "The database holds nothing of this mirror.");
    }

    private static LocalCluster open(DirOption folder) {
        LocalCluster cluster = folder.open();
        if (!PostgresMirror.isUsedBy(cluster.config())) {
            throw new UserError("The cluster in %s uses the built-in source.".formatted(cluster.dir()));
        }
        return cluster;
    }
}
