package io.tidewater.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Secret;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.cli.cluster.Addresses;
import io.tidewater.cli.cluster.JoinedNodes;
import io.tidewater.objects.Retries;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.pgwire.server.ScramVerifier;
import io.tidewater.table.access.AccessList;
import io.tidewater.table.access.AccessStore;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.User;
import io.tidewater.table.metalog.Metalog;
import io.tidewater.table.metalog.MetalogEntry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "user",
        description = "Manages read-only users and the tables that they may read.",
        footer = {
            "%nExamples:",
            "  tidewater user add ana shipments invoices",
            "  tidewater user add portal --as-source",
            "  tidewater user grant ana --schema sales",
            "  tidewater user grant ana invoices --feeds",
            "  tidewater user revoke ana --all"
        })
public final class UserCommand {
    private static final int MAX_NAME_BYTES = 63;

    static final class Password {
        @Option(
                names = "--password-stdin",
                description = "Reads the password from standard input, in place of making one.")
        boolean fromInput;

        String get() throws IOException {
            if (!fromInput) {
                return Secret.generate();
            }
            String line = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
            String password = line == null ? "" : line.replaceFirst("^\uFEFF", "");
            if (password.isEmpty()) {
                throw new UserError("There is no password on standard input.");
            }
            return password;
        }
    }

    @Command(description = "Adds a user, and prints the user's address and catalog token once.")
    void add(
            @Mixin GrantOptions tables,
            @Option(
                            names = "--as-source",
                            description = "Reads what the PostgreSQL role of this name may read, with no grants here.")
                    boolean asSource,
            @Mixin Password password,
            @Mixin DirOption folder)
            throws IOException, SQLException {
        String name = tables.user;
        if (name.isEmpty()
                || name.getBytes(UTF_8).length > MAX_NAME_BYTES
                || name.chars().anyMatch(Character::isISOControl)) {
            throw new UserError("A user's name has 1 to %d bytes and no control characters.".formatted(MAX_NAME_BYTES));
        }
        ClusterConfig config = folder.open().config();
        if (asSource && config.get(Settings.SOURCE_URL).isEmpty()) {
            throw new UserError("--as-source needs PostgreSQL as the source. The built-in one has no roles.");
        }
        Grants grants = tables.addedTo(asSource ? Grants.AS_SOURCE : Grants.NONE, tables.known(config));
        var credentials = new Credentials(name, password.get(), Secret.generate());
        widen(config, list -> {
            if (name.equals(ClusterConfig.OWNER) || list.user(name).isPresent()) {
                throw new UserError("There is already a user '%s'.".formatted(name));
            }
            return list.with(credentials.user(UUID.randomUUID(), grants));
        });
        credentials.print(config);
    }

    @Command(description = "Gives a user a new password and catalog token. Open connections stay.")
    void password(
            @Parameters(paramLabel = "NAME", description = "The user's name.") String name,
            @Mixin Password password,
            @Mixin DirOption folder)
            throws IOException {
        ClusterConfig config = folder.open().config();
        var credentials = new Credentials(name, password.get(), Secret.generate());
        change(config, name, user -> credentials.user(user.id(), user.grants()));
        credentials.print(config);
    }

    @Command(description = "Lets a user read tables or change feeds.")
    void grant(@Mixin GrantOptions tables, @Mixin DirOption folder) throws SQLException {
        tables.requireSome();
        ClusterConfig config = folder.open().config();
        List<GrantOptions.Table> known = tables.known(config);
        widen(config, list -> {
            User user = find(list, tables.user);
            return list.with(user.withGrants(tables.addedTo(user.grants(), known)));
        });
    }

    @Command(
            description =
                    "Takes tables away with their feeds, or feeds alone. Query nodes learn of it within a few seconds.")
    void revoke(@Mixin GrantOptions tables, @Mixin DirOption folder) throws SQLException {
        tables.requireSome();
        ClusterConfig config = folder.open().config();
        List<GrantOptions.Table> known = tables.known(config);
        change(config, tables.user, user -> user.withGrants(tables.revokedFrom(user.grants(), known)));
    }

    @Command(description = "Removes a user. Open connections can run no more queries.")
    void remove(
            @Parameters(paramLabel = "NAME", description = "The user's name.") String name, @Mixin DirOption folder) {
        access(folder.open().config())
                .update(list -> list.without(find(list, name).name()));
    }

    @Command(description = "Lists the users and their tables.")
    void list(@Mixin DirOption folder) throws SQLException {
        ClusterConfig config = folder.open().config();
        List<GrantOptions.Table> tables = GrantOptions.mirroredTables(config);
        for (User user :
                Retries.call(Environment.SYSTEM, access(config)::refresh).users()) {
            String granted = String.join(", ", GrantOptions.describe(user.grants(), tables));
            System.out.println(user.name() + ": " + (granted.isEmpty() ? "no tables" : granted));
        }
    }

    private record Credentials(String name, String password, String token) {
        User user(UUID id, Grants grants) {
            return new User(id, name, ScramVerifier.forPassword(password).encoded(), User.digest(token), grants);
        }

        void print(ClusterConfig config) {
            System.out.println("export TIDEWATER_LIVE_URL="
                    + EnvCommand.shellWord(
                            new Addresses(JoinedNodes.withLiveQueryNodes(config)).liveUrl(name, password)));
            System.out.println("export TIDEWATER_CATALOG_TOKEN=" + EnvCommand.shellWord(token));
        }
    }

    private static void change(ClusterConfig config, String name, UnaryOperator<User> change) {
        access(config).update(list -> list.with(change.apply(find(list, name))));
    }

    private static User find(AccessList list, String name) {
        return list.user(name).orElseThrow(() -> new UserError("There is no read-only user '%s'.".formatted(name)));
    }

    private static void widen(ClusterConfig config, UnaryOperator<AccessList> change) {
        S3ObjectStore store = S3ObjectStore.open(config);
        new AccessStore(store, Environment.SYSTEM)
                .grant(requireMirror(store, config).through(), change);
    }

    private static AccessStore access(ClusterConfig config) {
        S3ObjectStore store = S3ObjectStore.open(config);
        var _ = requireMirror(store, config);
        return new AccessStore(store, Environment.SYSTEM);
    }

    /** The list of users does not name its mirror, but the metalog does, and refuses to be read as another's. */
    private static MetalogEntry requireMirror(S3ObjectStore store, ClusterConfig config) {
        return Metalog.chain(store, Environment.SYSTEM, config.id())
                .head()
                .map(head -> MetalogEntry.decode(head.payload()))
                .orElseThrow(() ->
                        new UserError("The store holds no mirror. Check store.url, or run `tidewater up` first."));
    }
}
