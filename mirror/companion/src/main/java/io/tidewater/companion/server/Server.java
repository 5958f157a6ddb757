package io.tidewater.companion.server;

import static io.tidewater.pgsql.lexer.Quoting.identifier;
import static io.tidewater.pgsql.lexer.Quoting.literal;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Environment;
import io.tidewater.base.PostgresPrograms;
import io.tidewater.companion.schema.Blueprint;
import io.tidewater.companion.schema.ClosedNames;
import io.tidewater.companion.schema.Declined;
import io.tidewater.pgsql.PgException;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Equipment;
import java.io.IOException;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running companion: its roles, its templates, and the databases that are made from those. Any thread may call. */
public final class Server implements AutoCloseable {
    /** Owns the source's objects, and has no other privilege. */
    static final String DECLARER = "tidewater declarer";

    private static final String GATE = "tidewater gate ";
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final Duration POLL = Duration.ofMillis(20);
    private static final int FIRST_SCAN_PORT = 10_000;

    /**
     * @param collationVersion that of this machine's library
     * @param brought see the view of this name in template.sql
     */
    public record Template(String name, String collationVersion, Set<String> brought, Equipment equipment) {}

    private final ServerProcess process;
    private final int version;
    private final Lock lock = new ReentrantLock();
    private final Map<Blueprint, Template> templates = new ConcurrentHashMap<>();
    private final Set<List<String>> memberships = ConcurrentHashMap.newKeySet();
    private final Set<List<String>> inheritances = ConcurrentHashMap.newKeySet();
    private final Set<Integer> scanPorts = ConcurrentHashMap.newKeySet();
    private final AtomicLong databases = new AtomicLong();
    private final AtomicLong gates = new AtomicLong();
    private final ExecutorService cleaner = Executors.newSingleThreadExecutor(
            Thread.ofVirtual().name("companion-cleaner").factory());
    private volatile boolean hasAnswered;

    /** Returns before it is ready. */
    public Server(PostgresPrograms programs, Limits limits) {
        version = programs.version();
        try {
            process = new ServerProcess(programs, limits);
        } catch (IOException e) {
            throw new Declined("it cannot be started: " + e.getMessage(), e);
        }
    }

    public int version() {
        return version;
    }

    public boolean hasEnded() {
        return process.hasEnded();
    }

    Link connect(String database, String user, Runnable check) {
        while (true) {
            try {
                var link = new Link(process, database, user, check);
                hasAnswered = true;
                return link;
            } catch (ServerLost e) {
                if (hasAnswered) {
                    if (e.getCause() instanceof SocketException) {
                        close();
                    }
                    throw e;
                } else if (process.hasEnded()) {
                    throw new ServerLost(process.lastWords());
                }
                check.run();
                Environment.SYSTEM.sleep(POLL);
            }
        }
    }

    private Link administer(String database, Runnable check) {
        return connect(database, ServerProcess.SUPERUSER, check);
    }

    /** Once begun it is not cancelled, so that statements with a short time-out still get somewhere. */
    private <T> T alone(Runnable check, Function<Link, T> step) {
        while (!Uninterruptibles.tryLockUninterruptibly(lock, POLL)) {
            check.run();
        }
        try (Link admin = administer("postgres", check)) {
            admin.stopChecking();
            return step.apply(admin);
        } finally {
            lock.unlock();
        }
    }

    public Template template(Blueprint blueprint, Runnable check) {
        Template known = templates.get(blueprint);
        return known != null
                ? known
                : alone(check, admin -> templates.computeIfAbsent(blueprint, _ -> makeTemplate(blueprint, admin)));
    }

    private Template makeTemplate(Blueprint blueprint, Link admin) {
        String name = "template_" + databases.incrementAndGet();
        addRole(DECLARER, admin);
        try {
            admin.run(
                    "CREATE DATABASE %s TEMPLATE template0 STRATEGY file_copy %s".formatted(name, blueprint.options()));
        } catch (PgException e) {
            throw new Declined("the query node's machine lacks the source's locale (%s)".formatted(e.getMessage()), e);
        }
        try (Link inside = administer(name, () -> {})) {

            List<List<String>> available = inside.run("SELECT name, version FROM pg_available_extension_versions");
            blueprint.extensions().forEach((extension, wanted) -> {
                String schema = wanted.schema();
                if (available.stream()
                        .anyMatch(row ->
                                row.equals(List.of(extension, wanted.version().orElse(row.getLast()))))) {
                    inside.run((schema.equals("pg_catalog")
                                    ? ""
                                    : "CREATE SCHEMA IF NOT EXISTS %s AUTHORIZATION %s; GRANT USAGE ON SCHEMA %1$s TO PUBLIC;"
                                            .formatted(identifier(schema), identifier(DECLARER)))
                            + "CREATE EXTENSION %s SCHEMA %s".formatted(identifier(extension), identifier(schema))
                            + wanted.version()
                                    .map(it -> " VERSION " + literal(it))
                                    .orElse(""));
                }
            });
            // Only now, since the scripts of extensions call functions that it replaces.
            inside.run(ServerProcess.resource("template.sql"));
            inside.run("CALL close_to_users(%s)".formatted(literal(ClosedNames.REVOKED.pattern())));
            return new Template(
                    name,
                    inside.column("SELECT coalesce(datcollversion, '') FROM pg_database WHERE datname = "
                                    + literal(name))
                            .getFirst(),
                    Set.copyOf(inside.column("TABLE brought")),
                    new Equipment(Attributes.of(inside.run(Equipment.QUERY_WITH_FILES).stream()
                            .collect(Collectors.toMap(List::getFirst, List::getLast)))));
        } catch (PgException e) {
            drop(name, () -> {});
            throw new Declined(
                    "it cannot be set up (%s). It needs PostgreSQL's contrib modules".formatted(e.getMessage()), e);
        }
    }

    private static void addRole(String name, Link admin) {
        if (admin.run("SELECT 1 FROM pg_roles WHERE rolname = " + literal(name)).isEmpty()) {
            admin.run("CREATE ROLE %s LOGIN".formatted(identifier(name)));
        }
    }

    /** Lets a user take a role, through one between them that passes on nothing. Both are mere names here, without privileges. */
    public void admit(String user, String role, Runnable check) {
        List<String> both = List.of(user, role);
        if (memberships.contains(both)) {
            return;
        }
        for (String name : both) {
            if (name.startsWith("pg_")
                    || name.startsWith(GATE)
                    || name.equals(DECLARER)
                    || name.equals(ServerProcess.SUPERUSER)) {
                throw new Declined("it cannot act as the role " + name);
            }
        }
        var _ = alone(check, admin -> {
            both.forEach(name -> addRole(name, admin));
            if (!role.equals(user)) {
                admin.run("CREATE ROLE %s NOINHERIT IN ROLE %s ROLE %s"
                        .formatted(identifier(GATE + gates.incrementAndGet()), identifier(role), identifier(user)));
            }
            return memberships.add(both);
        });
    }

    /** Says whether one {@linkplain #admit admitted} role may use the temporary tables of another. */
    public void letInherit(String member, String role, boolean inherits, Runnable check) {
        List<String> both = List.of(member, role);
        if (inheritances.contains(both) == inherits) {
            return;
        }
        var _ = alone(check, admin -> {
            if (!inherits) {
                admin.run("REVOKE %s FROM %s".formatted(identifier(role), identifier(member)));
                return inheritances.remove(both);
            }
            // A superuser has the privileges of its own members, which no grant can say. It gets 42501 for their
            // tables.
            if (admin.column("SELECT pg_has_role(%s, %s, 'MEMBER')".formatted(literal(role), literal(member)))
                    .contains("f")) {
                admin.run("GRANT %s TO %s".formatted(identifier(role), identifier(member)));
            }
            return inheritances.add(both);
        });
    }

    /** @param user one that has been {@linkplain #admit admitted} */
    public Workspace open(Template template, String user, Runnable check) {
        String name = "workspace_" + databases.incrementAndGet();
        int port = IntStream.iterate(FIRST_SCAN_PORT, next -> next + 1)
                .filter(scanPorts::add)
                .findFirst()
                .orElseThrow();
        Runnable drop = () -> drop(name, () -> scanPorts.remove(port));
        try {
            String oid = alone(check, admin -> {
                admin.run("CREATE DATABASE %s TEMPLATE %s STRATEGY file_copy".formatted(name, template.name()));
                admin.run("GRANT CREATE ON DATABASE %s TO %s".formatted(name, identifier(DECLARER)));
                return admin.column("SELECT oid FROM pg_database WHERE datname = " + literal(name))
                        .getFirst();
            });
            try (Link inside = administer(name, check)) {
                inside.run("""
                        CREATE SERVER mirror FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host %s, port '%d', fetch_size '1000', updatable 'false', truncatable 'false');
                        CREATE USER MAPPING FOR PUBLIC SERVER mirror OPTIONS (user 'companion', password_required 'false');
                        GRANT USAGE ON FOREIGN SERVER mirror TO %s""".formatted(literal(process.folder().toString()), port, identifier(DECLARER)));
            }
            Link link = connect(name, user, check);
            link.listenForScans(process.socket(port));
            return new Workspace(
                    new Workspace.Key(this, template, user),
                    name,
                    link,
                    process.folder().resolve("data/base/" + oid),
                    drop);
        } catch (RuntimeException e) {
            drop.run();
            throw e;
        }
    }

    private void drop(String database, Runnable afterwards) {
        cleaner.execute(() -> {
            try (Link admin = administer("postgres", () -> {})) {
                admin.run("DROP DATABASE IF EXISTS %s WITH (FORCE)".formatted(database));
                afterwards.run();
            } catch (PgException e) {
                LOG.warn("Ending the companion, since one of its statements will not stop: {}", e.getMessage());
                close();
            } catch (ServerLost _) {
                // The database has gone with it.
            }
        });
    }

    @Override
    public void close() {
        process.close();
    }
}
