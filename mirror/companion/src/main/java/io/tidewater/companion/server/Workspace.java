package io.tidewater.companion.server;

import static io.tidewater.pgsql.lexer.Quoting.identifier;
import static io.tidewater.pgsql.lexer.Quoting.literal;

import com.google.common.collect.Maps;
import io.tidewater.companion.schema.Declaration;
import io.tidewater.companion.schema.Declined;
import io.tidewater.companion.schema.Excerpt;
import io.tidewater.companion.schema.ObjectName;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.UserType;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A database with one session. It has only those of the source's objects that its statements have named. One thread uses it at a time. */
public final class Workspace implements AutoCloseable {
    /** Workspaces with equal keys can stand in for each other. */
    public record Key(Server server, Server.Template template, String user) {}

    private static final int DECLARATIONS_UNTIL_WORN = 2000;
    private static final long BYTES_UNTIL_WORN = 16 << 20;

    private final Key key;
    private final String database;
    private final Link link;
    private final Path files;
    private final Runnable drop;
    private final long emptyBytes;
    private final Map<ObjectName, Declaration> declared = new HashMap<>();
    private final Set<String> schemas = new HashSet<>(Set.of("public", "pg_catalog"));
    private final Map<Integer, SqlType> types = new HashMap<>();
    private int declarations;

    /** The search path under which functions may have found the types of their variables. PL/pgSQL never looks again by itself. */
    private @Nullable String compiledUnder;

    Workspace(Key key, String database, Link link, Path files, Runnable drop) {
        this.key = key;
        this.database = database;
        this.link = link;
        this.files = files;
        this.drop = drop;
        emptyBytes = bytes();
    }

    public Key key() {
        return key;
    }

    public Link link() {
        return link;
    }

    /** Gives each name that a statement may use the meaning that it has at the statement's position. */
    public void follow(Excerpt wanted, Runnable check) {
        List<ObjectName> changed = wanted.names().stream()
                .filter(name -> !Objects.equals(
                        declared.get(name), wanted.declarations().get(name)))
                .toList();
        String path = wanted.searchPath();
        boolean recompiles = compiledUnder != null
                && (changed.stream().anyMatch(name -> name.kind() == ObjectName.Space.TYPE)
                        || (wanted.hasVariables() && !path.equals(compiledUnder)));
        if (!changed.isEmpty() || recompiles) {
            redeclare(wanted, changed, recompiles, check);
        }
        compiledUnder = wanted.hasVariables() ? path : compiledUnder;
    }

    private void redeclare(Excerpt wanted, List<ObjectName> changed, boolean recompiles, Runnable check) {
        try (Link declarer = key.server().connect(database, Server.DECLARER, check)) {
            // Cancelling a step would leave its outcome unknown.
            declarer.stopChecking();
            declarer.run(
                    "SET search_path = pg_catalog; SET check_function_bodies = off; SET lock_timeout = '1s'; SET TimeZone = 'UTC'");
            if (recompiles) {
                declarations++;
                declarer.run("SELECT %s.recompile()".formatted(ObjectName.OWN_SCHEMA));
                compiledUnder = null;
            }
            changed.forEach(name -> retire(name, declarer));
            wanted.declarations().forEach((name, declaration) -> {
                if (!declared.containsKey(name)) {
                    check.run();
                    declare(name, declaration, declarer);
                }
            });
        }
    }

    private void declare(ObjectName name, Declaration declaration, Link declarer) {
        try {
            if (!schemas.contains(name.schema())) {
                declarer.run("CREATE SCHEMA IF NOT EXISTS %s; GRANT USAGE ON SCHEMA %<s TO PUBLIC"
                        .formatted(identifier(name.schema())));
                schemas.add(name.schema());
            }
            declarations++;
            declarer.run(declaration.sql());
        } catch (PgException e) {
            throw new Declined("it cannot define %s (%s)".formatted(name.sql(), e.getMessage()), e);
        }
        declared.put(name, declaration);
    }

    private void retire(ObjectName name, Link declarer) {
        if (!declared.containsKey(name)) {
            return;
        }
        List.copyOf(Maps.filterValues(declared, other -> other.needs().contains(name))
                        .keySet())
                .forEach(dependent -> retire(dependent, declarer));
        try {
            declarer.run("SELECT %s.retire('%s', %s, %s, %s)"
                    .formatted(
                            ObjectName.OWN_SCHEMA,
                            name.kind(),
                            literal(name.schema()),
                            literal(name.name()),
                            literal(name.scanned())));
        } catch (PgException e) {
            throw e.state() != SqlState.LOCK_NOT_AVAILABLE
                    ? e
                    : new PgException(
                            SqlState.SERIALIZATION_FAILURE,
                            "%s has changed since this transaction used it".formatted(name.sql()),
                            e);
        }
        declared.remove(name);
        types.clear();
    }

    /** The type that has this id here, as the mirror's clients know it. */
    public SqlType type(int oid) {
        return SqlTypes.find(oid)
                .orElseGet(() -> types.computeIfAbsent(oid, _ -> {
                    List<String> row = link.run("SELECT * FROM %s.describe_type(%s)"
                                    .formatted(ObjectName.OWN_SCHEMA, Integer.toUnsignedString(oid)))
                            .getFirst();
                    SqlType scalar = row.get(0).equals("pg_catalog")
                            ? SqlType.TEXT
                            : SqlType.opaque(new UserType(
                                    row.get(0), row.get(1), row.get(2).equals("t"), ',', false));
                    return row.get(3).equals("t") ? scalar.array() : scalar;
                }));
    }

    /** What its temporary tables and its catalog have added to its files. */
    public long grownBytes() {
        return bytes() - emptyBytes;
    }

    private long bytes() {
        return Stream.ofNullable(files.toFile().listFiles())
                .flatMap(Arrays::stream)
                .mapToLong(File::length)
                .sum();
    }

    /** Nothing vacuums its catalog, so it is replaced after a while. */
    public boolean isWorn(boolean hasWritten) {
        return declarations > DECLARATIONS_UNTIL_WORN || (hasWritten && grownBytes() > BYTES_UNTIL_WORN);
    }

    @Override
    public void close() {
        link.close();
        drop.run();
    }
}
