package io.tidewater.table.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.base.Json;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A function or aggregate of the source's own, which is one attribute of the database. Those that cannot be called here are
 * listed too, since the source may choose them among overloads.
 *
 * @param stamp the transaction that wrote it
 * @param builtIns the signatures of PostgreSQL's functions of the same name
 * @param obstacle why the dialect cannot put its body in place of a call, if its declaration tells
 * @param sql present if there is no obstacle, or if it is in PL/pgSQL
 * @param body empty also from DDL that may have outdated it until it is described again
 * @param declaration what the catalog shows. It is empty while the function is doubted.
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record SourceFunction(
        long oid,
        long stamp,
        String namespace,
        String name,
        Signature signature,
        List<Signature> builtIns,
        Optional<String> obstacle,
        Optional<Sql> sql,
        Optional<Body> body,
        Optional<Declaration> declaration) {
    public static final String TOPIC = "functions";

    /** As {@code functions.sql} words it. */
    private static final String IN_PLPGSQL = "it is written in plpgsql";

    /** How {@code functions.sql} begins that obstacle. */
    private static final String OF_EXTENSION = "it belongs to the extension ";

    public SourceFunction {
        requireNonNull(namespace);
        requireNonNull(name);
        requireNonNull(signature);
        builtIns = requireNonNullElse(builtIns, List.of());
    }

    /**
     * @param required how many of the parameters have no default
     * @param variadic whether the last takes any number of arguments
     */
    public record Signature(List<Parameter> parameters, int required, boolean variadic) {
        public Signature {
            parameters = List.copyOf(parameters);
        }
    }

    /** @param name empty if it has none */
    public record Parameter(String name, Type type) {
        public Parameter {
            requireNonNull(name);
            requireNonNull(type.name());
        }
    }

    /**
     * @param name as {@link ColumnType#sourceName}. In place of a domain stands its base.
     * @param relation the oid of the table or view whose rows have this type, or 0
     * @param fields of a composite type, or of a record that output parameters describe
     */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public record Type(String name, boolean domain, long relation, Optional<List<SourceView.Output>> fields) {}

    /**
     * What a function in SQL or PL/pgSQL declares.
     *
     * @param resultName that of its only output parameter, or empty
     * @param definer whether it runs as its owner
     * @param settings those that it sets while it runs, by their names in lower case
     * @param checkedTypes the {@linkplain Declared names} of those of its types that are domains with constraints or a modifier
     */
    public record Sql(
            Type result,
            String resultName,
            boolean returnsSet,
            boolean strict,
            boolean definer,
            Map<String, String> settings,
            List<String> checkedTypes) {
        public Sql {
            checkedTypes = requireNonNullElse(checkedTypes, List.of());
        }
    }

    /**
     * @param quoted whether it is text whose names are looked up at each call. Otherwise they are bound as a view's are.
     * @param label the function's name when it was printed, which may qualify those of parameters
     * @param defaults of the last parameters. Their names are always bound.
     */
    public record Body(SourceView.Definition definition, boolean quoted, String label, List<String> defaults) {}

    /** @param catalog the columns of {@code pg_proc} that name no other object */
    public record Declaration(String language, Declared result, List<Argument> arguments, Map<String, String> catalog) {
        /** @param modes as in {@code proargmodes} */
        public List<Argument> argumentsIn(String modes) {
            return arguments.stream()
                    .filter(argument -> modes.indexOf(argument.mode()) >= 0)
                    .toList();
        }
    }

    /** @param mode as in {@code proargmodes} */
    public record Argument(String name, char mode, Declared type) {}

    /**
     * A type as it was declared, which may be a domain.
     *
     * @param name as {@code format_type} prints it, with its schema unless it is built in
     * @param builtInOid its oid if it is one of PostgreSQL's own, or else 0
     * @param relation the oid of the table or view whose rows, or arrays of them, have this type, or 0
     */
    public record Declared(String name, long builtInOid, long relation) {}

    /** A function that a stored text calls, with the name that it had when the text was printed. */
    public record Ref(long oid, String namespace, String name) {}

    public SourceFunction with(Optional<Body> other) {
        return new SourceFunction(oid, stamp, namespace, name, signature, builtIns, obstacle, sql, other, declaration);
    }

    /** Whether it is, and has its body mirrored. */
    public boolean isInPlPgSql() {
        return sql.isPresent() && obstacle.equals(Optional.of(IN_PLPGSQL));
    }

    public Optional<String> extension() {
        return obstacle.filter(it -> it.startsWith(OF_EXTENSION)).map(it -> it.substring(OF_EXTENSION.length()));
    }

    /** Its name and parameters alone, for the function with an oid. */
    public SourceFunction doubted(long id) {
        return new SourceFunction(
                id,
                stamp,
                namespace,
                name,
                signature,
                builtIns,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    /** Whether calls must wait until capture has described it again. */
    public boolean isDoubted() {
        return (obstacle.isEmpty() || sql.isPresent()) && body.isEmpty();
    }

    public static List<SourceFunction> all(Attributes database) {
        return database.topic(TOPIC).values().values().stream()
                .map(SourceFunction::parse)
                .toList();
    }

    public static Optional<SourceFunction> find(Attributes database, long oid) {
        return database.get(TOPIC + "." + oid).map(SourceFunction::parse);
    }

    private static SourceFunction parse(String json) {
        return Json.parse(json.getBytes(UTF_8), SourceFunction.class);
    }
}
