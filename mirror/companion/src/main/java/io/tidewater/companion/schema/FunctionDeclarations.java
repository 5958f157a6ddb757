package io.tidewater.companion.schema;

import static io.tidewater.pgsql.lexer.Quoting.identifier;
import static io.tidewater.pgsql.lexer.Quoting.literal;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.FunctionCatalog;
import io.tidewater.dialect.TuningSettings;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The source's functions. All overloads of a name are declared, so that PostgreSQL chooses as the source does. */
final class FunctionDeclarations {
    private final Excerpt excerpt;
    private final Map<ObjectName, List<SourceFunction>> callable = new HashMap<>();
    private final Set<List<Object>> bodiesRead = new HashSet<>();
    private final Set<ObjectName> namedByBodies = new HashSet<>();
    private final Set<String> overloadedByDomain = new HashSet<>();
    private Optional<PgException> refusedAggregate = Optional.empty();
    private Optional<PgException> refusedForType = Optional.empty();

    FunctionDeclarations(Excerpt excerpt) {
        this.excerpt = excerpt;
    }

    /** The stand-in of an aggregate is a plain function, which PostgreSQL finds misplaced. */
    Optional<PgException> refusedAggregate() {
        return refusedAggregate;
    }

    /** Such a function's stand-in returns text. */
    Optional<PgException> refusedForType() {
        return refusedForType;
    }

    Set<ObjectName> namedByBodies() {
        return namedByBodies;
    }

    void check() {
        callable.values().stream()
                .flatMap(List::stream)
                .filter(this::mayTakeDomainOfColumn)
                .findFirst()
                .ifPresent(function -> {
                    throw excerpt.domains.declined(function.name());
                });
        if (excerpt.domains.exist() && !overloadedByDomain.isEmpty()) {
            throw new Declined("the domain of a column may decide among the functions called "
                    + overloadedByDomain.iterator().next());
        }
        var all = new SqlText("", excerpt.tokens().toList());
        callable.values().stream()
                .flatMap(List::stream)
                .flatMap(function -> function.sql().orElseThrow().settings().keySet().stream())
                .filter(setting -> all.words().anyMatch(index -> mayRead(all, index, setting)))
                .findFirst()
                .ifPresent(setting -> {
                    throw new Declined("current_setting may ask for " + setting + ", which a function sets");
                });
    }

    /** PL/pgSQL may assign to its parameters, and any function converts its result. */
    private boolean mayTakeDomainOfColumn(SourceFunction function) {
        SourceFunction.Declaration declared = function.declaration().orElseThrow();
        List<SourceFunction.Argument> written =
                declared.argumentsIn(textOf(function).procedural() ? "ibvot" : "bot");
        if (!excerpt.domains.exist()) {
            return false;
        }
        return written.stream().anyMatch(argument -> argument.type().name().equals("record"))
                || Stream.concat(written.stream().map(SourceFunction.Argument::type), Stream.of(declared.result()))
                        .anyMatch(type -> type.builtInOid() != 0
                                ? type.name().startsWith("any")
                                : excerpt.domains.areFieldsOf(SqlType.parse(type.name())
                                        .scalar()
                                        .identity()
                                        .typeName()));
    }

    /** The companion's {@code current_setting} has only the session's values. It checks a computed name itself. */
    private static boolean mayRead(SqlText text, int index, String setting) {
        Token name = text.at(index + 2);
        return text.at(index).text().equals("current_setting")
                && text.isCall(index)
                && name.kind() == Token.Kind.STRING
                && Ascii.equalsIgnoreCase(setting, name.text());
    }

    Optional<Declaration> of(ObjectName name) {
        List<SourceFunction> overloads = excerpt.source.functions().named(name.name());
        Set<ObjectName> needs = new HashSet<>();
        String sql = overloads.stream()
                .filter(function -> function.namespace().equals(name.schema()))
                .sorted(Comparator.comparingLong(SourceFunction::oid))
                .map(function -> declare(name, function, needs))
                .collect(joining());
        if (overloads.stream()
                .anyMatch(function -> overloads.size() + function.builtIns().size() > 1
                        && function.signature().parameters().stream()
                                .anyMatch(parameter -> parameter.type().domain()))) {
            overloadedByDomain.add(name.name());
        }
        return Optional.of(new Declaration(sql, needs)).filter(_ -> !sql.isEmpty());
    }

    /** A quoted body finds its names by the search path of each caller. */
    void readBodies(ObjectName name, Catalog caller) {
        for (SourceFunction function : callable.getOrDefault(name, List.of())) {
            Catalog within = caller.sourceFunctions().orElseThrow().within(function, Actor.SESSION);
            if (ownPath(function).stream()
                    .anyMatch(declared -> !declared.searchedSchemas().equals(within.searchedSchemas()))) {
                throw new Declined("the function %s would have more than one search path".formatted(name.name()));
            }
            if (bodiesRead.add(List.of(function.oid(), within.searchedSchemas()))) {
                namedByBodies.addAll(excerpt.readBody(textOf(function).text(), within));
            }
        }
    }

    /** Its catalog, unless it goes by its caller's search path. With several sources, that of the session may not be meant for it. */
    private Optional<Catalog> ownPath(SourceFunction function) {
        return Optional.of(excerpt.source.functions().within(function, Actor.SESSION))
                .filter(within -> function.sql().orElseThrow().settings().containsKey("search_path")
                        || !within.searchedSchemas()
                                .equals(excerpt.source.catalog().searchedSchemas()));
    }

    private String declare(ObjectName name, SourceFunction function, Set<ObjectName> needs) {
        SourceFunction.Declaration declared =
                function.declaration().orElseThrow(() -> FunctionCatalog.outdated(function));
        if (function.extension()
                .filter(excerpt.source.blueprint().extensions()::containsKey)
                .filter(extension -> excerpt.equipment.version(extension).isPresent())
                .isPresent()) {
            requirePrivileges(function);
            excerpt.requireAsAtSource(function.extension().get());
            return "";
        }
        function.signature().parameters().forEach(parameter -> excerpt.types.learn(parameter.type()));
        function.sql().ifPresent(sql -> excerpt.types.learn(sql.result()));
        Optional<String> lacking = Stream.concat(
                        declared.arguments().stream().map(SourceFunction.Argument::type), Stream.of(declared.result()))
                .filter(type -> !exists(type, needs))
                .map(SourceFunction.Declared::name)
                .findFirst();
        try {
            requirePrivileges(function);
            Optional<String> obstacle =
                    obstacle(function).or(() -> lacking.map(type -> "the companion lacks the type " + type));
            if (obstacle.isPresent()) {
                throw FunctionCatalog.refusal(function, obstacle.get());
            }
            String sql = definition(name, function, declared, needs);
            callable.computeIfAbsent(name, _ -> new ArrayList<>()).add(function);
            return sql;
        } catch (PgException e) {
            if (needs.stream().anyMatch(excerpt.types::isHidden)) {
                throw e; // Its stand-in would show those types.
            }
            excerpt.refuse(name, e);
            if ("a".equals(declared.catalog().get("prokind"))) {
                refusedAggregate = Optional.of(e);
            }
            if (lacking.isPresent()) {
                refusedForType = Optional.of(e);
            }
            return standIn(name, function, declared, lacking.isEmpty(), needs);
        }
    }

    private boolean exists(SourceFunction.Declared type, Set<ObjectName> needs) {
        return type.builtInOid() != 0
                ? !type.name().matches("internal|cstring|\"any\"")
                : excerpt.types.spell(SqlType.parse(type.name()), -1, needs).isPresent();
    }

    private void requirePrivileges(SourceFunction function) {
        excerpt.source.catalog().requireSchemaOf(function.oid(), function.namespace(), Actor.SESSION);
        excerpt.source.catalog().requireExecute(function.oid(), function.name(), Actor.SESSION);
        excerpt.source.requireCoexistence().accept(function);
    }

    private Optional<String> obstacle(SourceFunction function) {
        if (function.declaration()
                .filter(declared -> "true".equals(declared.catalog().get("prosecdef")))
                .isPresent()) {
            return Optional.of("it is SECURITY DEFINER, and the companion reads only as the user");
        } else if (function.declaration()
                .filter(FunctionDeclarations::returnsCursor)
                .isPresent()) {
            return Optional.of("it returns a cursor, which would end with the statement");
        } else if (function.sql().isEmpty()) {
            return function.obstacle();
        }
        SourceView.Definition body = function.body()
                .orElseThrow(() -> FunctionCatalog.outdated(function))
                .definition();
        FunctionCatalog all = excerpt.source.functions();
        return body.omission()
                .or(() -> function.sql().get().settings().keySet().stream()
                        .filter(setting -> !setting.equals("search_path") && !TuningSettings.include(setting))
                        .findFirst()
                        .map(setting -> "it sets " + setting))
                .or(() -> textOf(function).obstacle())
                .or(() -> ClosedNames.firstIn(SqlText.of(
                                String.join(",", function.body().get().defaults())))
                        .map(name -> "it uses " + name))
                .or(() -> Optional.of("something that it uses has just changed")
                        .filter(_ -> BoundNames.haveChanged(
                                textOf(function).text(), all.inputs(function), body.calls(), all)));
    }

    private static boolean returnsCursor(SourceFunction.Declaration declared) {
        return Stream.concat(
                        Stream.of(declared.result()),
                        declared.argumentsIn("obt").stream().map(SourceFunction.Argument::type))
                .anyMatch(type -> type.name().equals("refcursor"));
    }

    private static FunctionText textOf(SourceFunction function) {
        return new FunctionText(
                SqlText.of(function.body().orElseThrow().definition().query().orElseThrow()),
                function.obstacle().isPresent());
    }

    private String definition(
            ObjectName name, SourceFunction function, SourceFunction.Declaration declared, Set<ObjectName> needs) {
        SourceFunction.Body body = function.body().orElseThrow();
        SourceFunction.Sql options = function.sql().orElseThrow();
        FunctionText text = textOf(function);
        List<SqlText> defaults = body.defaults().stream().map(SqlText::of).toList();
        Stream.concat(defaults.stream(), Stream.of(text.text()).filter(_ -> !body.quoted()))
                .forEach(bound -> needs.addAll(excerpt.read(bound, excerpt.source.catalog())));
        excerpt.source
                .functions()
                .inputs(function)
                .forEach(input -> excerpt.source
                        .describe()
                        .accept("SELECT 1 FROM "
                                + ObjectName.type(
                                                input.now().schema(),
                                                input.now().name())
                                        .quoted()));
        String volatility = switch (declared.catalog().getOrDefault("provolatile", "v")) {
            case "i" -> "IMMUTABLE";
            case "s" -> "STABLE";
            default -> "VOLATILE";
        };
        String path = ownPath(function)
                .map(within -> "SET mirror.own_path = on SET search_path = " + Excerpt.searchPath(within))
                .orElse("");
        return "CREATE FUNCTION %s LANGUAGE %s %s %s %s %s;"
                .formatted(
                        heading(name, declared, Lists.transform(defaults, SqlText::forCompanion)),
                        text.procedural() ? "plpgsql" : "sql",
                        volatility,
                        options.strict() ? "STRICT" : "",
                        path + (text.catchesErrors() ? " SET mirror.catches = on" : ""),
                        body.quoted() ? "AS " + literal(text.forCompanion()) : text.forCompanion());
    }

    /** None is needed if no value here can have the type of one of its parameters. */
    private String standIn(
            ObjectName name,
            SourceFunction function,
            SourceFunction.Declaration declared,
            boolean hasAllTypes,
            Set<ObjectName> needs) {
        List<SourceFunction.Argument> inputs = declared.argumentsIn("ibv");
        if (!inputs.stream().allMatch(input -> exists(input.type(), needs))) {
            return "";
        }
        List<String> defaults =
                Collections.nCopies(inputs.size() - function.signature().required(), "NULL");
        return "CREATE FUNCTION %s LANGUAGE plpgsql AS ''; REVOKE EXECUTE ON FUNCTION %s (%s) FROM PUBLIC;"
                .formatted(
                        hasAllTypes
                                ? heading(name, declared, defaults)
                                : "%s (%s) RETURNS text".formatted(name.quoted(), list(inputs, defaults)),
                        name.quoted(),
                        list(inputs, List.of()));
    }

    private static String heading(ObjectName name, SourceFunction.Declaration declared, List<String> defaults) {
        List<SourceFunction.Argument> columns = declared.argumentsIn("t");
        String result = columns.isEmpty()
                ? ("true".equals(declared.catalog().get("proretset")) ? "SETOF " : "")
                        + declared.result().name()
                : "TABLE (" + list(columns, List.of()) + ")";
        return "%s (%s) RETURNS %s".formatted(name.quoted(), list(declared.argumentsIn("ibvo"), defaults), result);
    }

    /** @param defaults of the last inputs */
    private static String list(List<SourceFunction.Argument> arguments, List<String> defaults) {
        Deque<String> left = new ArrayDeque<>(defaults);
        Deque<String> spelt = new ArrayDeque<>();
        for (SourceFunction.Argument argument : arguments.reversed()) {
            String mode = switch (argument.mode()) {
                case 'o' -> "OUT ";
                case 'b' -> "INOUT ";
                case 'v' -> "VARIADIC ";
                default -> "";
            };
            spelt.addFirst(mode
                    + (argument.name().isEmpty() ? "" : identifier(argument.name()) + " ")
                    + argument.type().name()
                    + (argument.mode() == 'o' || left.isEmpty() ? "" : " DEFAULT " + left.removeLast()));
        }
        return String.join(", ", spelt);
    }
}
