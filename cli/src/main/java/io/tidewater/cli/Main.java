package io.tidewater.cli;

import io.tidewater.base.Units;
import io.tidewater.base.UserError;
import io.tidewater.cli.command.BenchCommand;
import io.tidewater.cli.command.CertificateCommand;
import io.tidewater.cli.command.ChaosCommand;
import io.tidewater.cli.command.DemoCommand;
import io.tidewater.cli.command.DownCommand;
import io.tidewater.cli.command.DriverCommand;
import io.tidewater.cli.command.EnvCommand;
import io.tidewater.cli.command.ForgetQueryNodesCommand;
import io.tidewater.cli.command.HistoryCommand;
import io.tidewater.cli.command.IndexCommand;
import io.tidewater.cli.command.NodeCommand;
import io.tidewater.cli.command.PauseCommand;
import io.tidewater.cli.command.PostgresCommand;
import io.tidewater.cli.command.ResumeCommand;
import io.tidewater.cli.command.StartCommand;
import io.tidewater.cli.command.StatusCommand;
import io.tidewater.cli.command.StoreCommand;
import io.tidewater.cli.command.UpCommand;
import io.tidewater.cli.command.UserCommand;
import io.tidewater.cli.command.VerifyCommand;
import io.tidewater.cli.command.VersionCommand;
import io.tidewater.log.DamagedLogException;
import io.tidewater.objects.StoreException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;

@Command(
        name = "tidewater",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        usageHelpWidth = 110,
        versionProvider = VersionCommand.class,
        description = "Mirrors a transactional database into tables on object storage, with every transaction intact.")
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            UpCommand.class,
            StatusCommand.class,
            EnvCommand.class,
            DownCommand.class,
            UserCommand.class,
            VerifyCommand.class,
            PostgresCommand.class,
            StartCommand.class,
            NodeCommand.class,
            CertificateCommand.class,
            IndexCommand.class,
            PauseCommand.class,
            ResumeCommand.class,
            ForgetQueryNodesCommand.class,
            StoreCommand.class,
            BenchCommand.class,
            HistoryCommand.class,
            DriverCommand.class,
            ChaosCommand.class,
            VersionCommand.class,
            CommandLine.HelpCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        CommandLine commands = new CommandLine(new Main());
        commandsFor(arguments).forEach(commands::addSubcommand);
        commands.registerConverter(Duration.class, plainly(Units::duration))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((error, _) -> {
                    System.err.print(explain(error));
                    return CommandLine.ExitCode.USAGE;
                })
                .setExecutionExceptionHandler((error, command, _) -> {
                    if (!(error instanceof UserError
                            || error instanceof StoreException
                            || error instanceof DamagedLogException
                            || error instanceof SQLException)) {
                        throw error;
                    }
                    System.err.println(error.getMessage());
                    return command.getCommandSpec().exitCodeOnExecutionException();
                });
        commands.getCommandSpec()
                .usageMessage()
                .footer(
                        "%nExamples:",
                        "  tidewater demo                      watch a mirror serve a freight company's portal",
                        "  tidewater up && eval \"$(tidewater env)\" && psql \"$TIDEWATER_SOURCE_URL\"",
                        "  tidewater up --source postgresql://me@localhost/shop --store s3://lake/shop");
        System.exit(commands.execute(arguments));
    }

    private static String explain(CommandLine.ParameterException error) {
        CommandLine command = error.getCommandLine();
        String cause = error.getMessage() + ".";
        if (error instanceof CommandLine.UnmatchedArgumentException unmatched
                && !unmatched.getUnmatched().isEmpty()) {
            String word = unmatched.getUnmatched().getFirst();
            if (unmatched.isUnknownOption() || !command.getSubcommands().isEmpty()) {
                cause = "There is no %s '%s'.".formatted(unmatched.isUnknownOption() ? "option" : "command", word);
            }
            if (!unmatched.getSuggestions().isEmpty()) {
                cause += " Did you mean %s?".formatted(String.join(" or ", unmatched.getSuggestions()));
            }
        } else if (!command.getSubcommands().isEmpty()) {
            return command.getUsageMessage();
        }
        return "%s See `%s --help`.%n".formatted(cause, command.getCommandSpec().qualifiedName());
    }

    /** Reading the options of every command takes a tenth of a node's start, so a command that is named is read alone. */
    private static List<Class<?>> commandsFor(String[] arguments) {
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .limit(1)
                .toList();
        return named.isEmpty() || named.contains(CommandLine.HelpCommand.class) ? COMMANDS : named;
    }

    private static <T> CommandLine.ITypeConverter<T> plainly(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(String.valueOf(e.getMessage()));
            }
        };
    }
}
