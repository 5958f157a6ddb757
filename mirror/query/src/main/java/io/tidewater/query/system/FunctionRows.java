package io.tidewater.query.system;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.tidewater.base.Json;
import io.tidewater.dialect.SupportFunction;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.value.Texts;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.table.access.Grantees;
import io.tidewater.table.access.Rights;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceFunction.Argument;
import io.tidewater.table.schema.SourceFunction.Declaration;
import io.tidewater.table.schema.SourceFunction.Declared;
import io.tidewater.table.schema.SourceView;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the functions that the catalogs point to, and those of the source's that one user may know of. */
final class FunctionRows {
    /** After the ids of all other objects. */
    private static final long FIRST_OID = 3L << 30;

    private static final long INTERNAL = 12;
    private static final Map<String, Long> LANGUAGES = Map.of("internal", INTERNAL, "c", 13L, "sql", 14L);
    private static final Map<Character, String> MODES = Map.of('o', "OUT ", 'b', "INOUT ", 'v', "VARIADIC ");
    private static final String INPUTS = "ibv";

    private final Rights rights;
    private final SearchPath path;
    private final Predicate<SourceView.Definition> isShown;
    private final ImmutableListMultimap<String, SourceFunction> listed;

    /** @param relations the source's oids of the tables and views that the user may know of */
    FunctionRows(
            List<SourceFunction> all,
            Rights rights,
            SearchPath path,
            Set<Long> relations,
            Predicate<SourceView.Definition> isShown) {
        this.rights = rights;
        this.path = path;
        this.isShown = isShown;
        listed = Multimaps.index(
                all.stream()
                        .filter(function -> function.declaration()
                                .filter(declared -> namesOnly(relations, declared))
                                .isPresent())
                        .filter(function -> rights.grants().owner() || isOpen(function, rights))
                        .toList(),
                SourceFunction::name);
    }

    /** An extension's are no secret, even before their privileges are known. */
    private static boolean isOpen(SourceFunction function, Rights rights) {
        boolean mayCall = rights.access()
                .function(function.oid())
                .map(known -> rights.role()
                        .map(role -> role.isAmong(known.callers()))
                        .orElseGet(() -> known.callers().oids().contains(Grantees.PUBLIC)))
                .orElseGet(() -> function.extension().isPresent());
        return mayCall
                && rights.role().stream().noneMatch(role -> role.closedSchemas().contains(function.namespace()));
    }

    private static boolean namesOnly(Set<Long> relations, Declaration declared) {
        return Stream.concat(
                        Stream.of(declared.result()),
                        declared.arguments().stream().map(Argument::type))
                .allMatch(type -> type.relation() == 0 || relations.contains(type.relation()));
    }

    List<String> schemas() {
        return listed.values().stream().map(SourceFunction::namespace).toList();
    }

    /** Of a function that another catalog names without its schema. */
    Optional<Long> idOfSupport(String name) {
        return name.equals("-")
                ? Optional.of(0L)
                : Optional.ofNullable(SupportFunction.BY_NAME.get(name))
                        .map(SupportFunction::oid)
                        .or(() -> listed.get(name).stream().findFirst().map(FunctionRows::oid));
    }

    /** A JSON object that maps each id to a name and a signature as they print, and each spelling that finds one function to its id. */
    String directory() {
        Map<String, Object> both = new TreeMap<>();
        for (SourceFunction function : listed.values()) {
            List<SourceFunction> namesakes = listed.get(function.name());
            String bare = Quoting.identifierIfNeeded(function.name());
            String full = new QualifiedName(function.namespace(), function.name()).printed();
            String types = arguments(function, INPUTS).stream()
                    .map(argument -> printed(argument.type()))
                    .collect(Collectors.joining(",", "(", ")"));
            boolean alone = isVisible(function)
                    && function.builtIns().isEmpty()
                    && namesakes.stream().filter(this::isVisible).count() == 1;
            String signature = (isVisible(function) ? bare : full) + types;
            both.put(Long.toString(oid(function)), List.of(alone ? bare : full, signature));
            both.put(signature, oid(function));
            both.put(full + types, oid(function));
            if (alone) {
                both.put(bare, oid(function));
            }
            if (namesakes.stream()
                            .filter(other -> other.namespace().equals(function.namespace()))
                            .count()
                    == 1) {
                both.put(full, oid(function));
            }
        }
        return Json.text(both);
    }

    void addLanguages(SystemRows out) {
        Stream.concat(
                        LANGUAGES.keySet().stream(),
                        listed.values().stream()
                                .map(function ->
                                        function.declaration().orElseThrow().language()))
                .distinct()
                .sorted()
                .forEach(name -> out.add()
                        .with("oid", languageOid(name))
                        .with("lanname", name)
                        .with("lanispl", !LANGUAGES.containsKey(name)));
    }

    void addFunctions(SystemRows out) {
        for (SupportFunction function : SupportFunction.BY_OID.values()) {
            out.add()
                    .with("oid", function.oid())
                    .with("proname", function.name())
                    .with("prolang", INTERNAL)
                    .with("prokind", 'f')
                    .with("provolatile", function.volatility())
                    .with("proisstrict", function.strict())
                    .with("proretset", false)
                    .with("prosecdef", false)
                    .with("pronargs", function.argumentOids().size())
                    .with("pronargdefaults", 0)
                    .with("prorettype", function.resultOid())
                    .with("proargtypes", function.argumentOids());
        }
        listed.values().forEach(function -> add(function, out));
    }

    private void add(SourceFunction function, SystemRows out) {
        Declaration declared = function.declaration().orElseThrow();
        List<Argument> all = declared.arguments();
        List<Argument> inputs = arguments(function, INPUTS);
        out.add()
                .with(declared.catalog())
                .with("oid", oid(function))
                .with("proname", function.name())
                .with("pronamespace", CatalogRows.schemaOid(function.namespace()))
                .with("prolang", languageOid(declared.language()))
                .with("pronargs", inputs.size())
                .with("pronargdefaults", inputs.size() - function.signature().required())
                .with("prorettype", oid(declared.result()))
                .with("proargtypes", Lists.transform(inputs, argument -> oid(argument.type())))
                .with(
                        "proargdefaults",
                        defaults(function)
                                .filter(texts -> !texts.isEmpty())
                                .map(texts -> String.join(", ", texts))
                                .orElse(null))
                .with(
                        "prosrc",
                        function.body()
                                .flatMap(body -> body.quoted() ? text(body) : Optional.of(""))
                                .orElse(null));
        if (all.stream().anyMatch(argument -> argument.mode() != 'i')) {
            out.with("proallargtypes", Lists.transform(all, argument -> oid(argument.type())))
                    .with("proargmodes", Lists.transform(all, Argument::mode));
        }
        if (all.stream().anyMatch(argument -> !argument.name().isEmpty())) {
            out.with("proargnames", Lists.transform(all, Argument::name));
        }
    }

    void addDescriptions(SystemRows out) {
        for (SupportFunction function : SupportFunction.BY_OID.values()) {
            out.add()
                    .with("oid", function.oid())
                    .with("visible", true)
                    .with("result", function.result())
                    .with("arguments", function.arguments())
                    .with("identity_arguments", function.arguments());
        }
        for (SourceFunction function : listed.values()) {
            List<Argument> arguments = arguments(function, INPUTS + "o");
            out.add()
                    .with("oid", oid(function))
                    .with("visible", isVisible(function))
                    .with("result", result(function))
                    .with("arguments", printed(arguments, defaults(function).orElse(List.of())))
                    .with("identity_arguments", printed(arguments, List.of()))
                    .with(
                            "body",
                            function.body()
                                    .filter(body -> !body.quoted())
                                    .flatMap(this::text)
                                    .orElse(null));
        }
    }

    /** Nothing tells which relations a quoted body names. */
    private Optional<String> text(SourceFunction.Body body) {
        return body.definition()
                .query()
                .filter(_ -> rights.grants().owner() || (!body.quoted() && readsOnlyListed(body)));
    }

    private Optional<List<String>> defaults(SourceFunction function) {
        return function.body()
                .filter(body -> rights.grants().owner() || readsOnlyListed(body))
                .map(SourceFunction.Body::defaults);
    }

    private boolean readsOnlyListed(SourceFunction.Body body) {
        return isShown.test(body.definition());
    }

    private String result(SourceFunction function) {
        Declaration declared = function.declaration().orElseThrow();
        List<Argument> columns = arguments(function, "t");
        return columns.isEmpty()
                ? (Boolean.parseBoolean(declared.catalog().get("proretset")) ? "SETOF " : "")
                        + printed(declared.result())
                : "TABLE(" + printed(columns, List.of()) + ")";
    }

    /** @param defaults of the last inputs */
    private String printed(List<Argument> arguments, List<String> defaults) {
        Iterator<String> fromLast = defaults.reversed().iterator();
        List<String> printed = new ArrayList<>();
        for (Argument argument : arguments.reversed()) {
            printed.add(MODES.getOrDefault(argument.mode(), "")
                    + (argument.name().isEmpty() ? "" : Texts.quoteIdentifier(argument.name(), false) + " ")
                    + printed(argument.type())
                    + (INPUTS.indexOf(argument.mode()) >= 0 && fromLast.hasNext()
                            ? " DEFAULT " + fromLast.next()
                            : ""));
        }
        return String.join(", ", printed.reversed());
    }

    private String printed(Declared type) {
        return path.schemas().stream()
                .map(schema -> Quoting.identifierIfNeeded(schema) + ".")
                .filter(type.name()::startsWith)
                .findFirst()
                .map(prefix -> type.name().substring(prefix.length()))
                .orElse(type.name());
    }

    /** Whether it is the first on the search path with its name and parameters. */
    private boolean isVisible(SourceFunction function) {
        List<String> schemas = path.withImplicit();
        int place = schemas.indexOf(function.namespace());
        return place >= 0
                && listed.get(function.name()).stream()
                        .filter(other -> schemas.subList(0, place).contains(other.namespace()))
                        .noneMatch(other -> inputTypes(other).equals(inputTypes(function)));
    }

    private static List<Declared> inputTypes(SourceFunction function) {
        return Lists.transform(arguments(function, INPUTS), Argument::type);
    }

    private static List<Argument> arguments(SourceFunction function, String modes) {
        return function.declaration().orElseThrow().arguments().stream()
                .filter(argument -> modes.indexOf(argument.mode()) >= 0)
                .toList();
    }

    private static long oid(SourceFunction function) {
        return FIRST_OID | function.oid();
    }

    private static long oid(Declared type) {
        return type.builtInOid() != 0
                ? type.builtInOid()
                : SqlType.parse(type.name()).oid();
    }

    /** Like a schema, a language has no id but that of its name. */
    private static long languageOid(String name) {
        return LANGUAGES.getOrDefault(name, CatalogRows.schemaOid(name));
    }
}
