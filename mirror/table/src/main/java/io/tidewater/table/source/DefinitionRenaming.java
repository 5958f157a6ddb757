package io.tidewater.table.source;

import io.tidewater.pgsql.lexer.NameRules;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.settings.SettingValues;
import io.tidewater.table.schema.ColumnDomain;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceRoutine;
import io.tidewater.table.schema.SourceType;
import io.tidewater.table.schema.SourceView;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a further source's views, functions, policies and types the mirror's names and oids. */
record DefinitionRenaming(SourceScope source, SqlNames names) {
    private static final String SEARCH_PATH = "search_path";
    private static final String DOUBT =
            "it has a word that begins as its source's name does, and may be a schema or an alias there";

    SourceView view(SourceView view) {
        SourceView.Heading heading = view.heading();
        return new SourceView(
                view.id(),
                source.oid(view.oid()),
                new SourceView.Heading(
                        source.schema(heading.namespace()),
                        heading.name(),
                        each(heading.columns(), this::output),
                        heading.invoker(),
                        heading.barrier(),
                        heading.columnPrivileges(),
                        heading.permitted()),
                view.definition().map(this::printed));
    }

    SourceView.Definition printed(SourceView.Definition text) {
        return definition(text, Set.of(), true, Stream.empty());
    }

    /** @param attached further texts without which it means nothing */
    private SourceView.Definition definition(
            SourceView.Definition text, Set<String> variables, boolean printed, Stream<String> attached) {
        Set<String> outer = new HashSet<>(variables);
        Set<List<String>> relations = new HashSet<>();
        for (SourceView.Input input : text.inputs()) {
            outer.add(input.name());
            relations.add(List.of(input.namespace(), input.name()));
        }
        Optional<String> obstacle = Stream.concat(
                        text.inputs().stream()
                                .filter(input -> SourceScope.isCatalog(input.namespace()))
                                .map(input -> names.asksCatalog(input.name())),
                        Stream.concat(text.query().stream(), attached).flatMap(sql -> names.obstacle(sql).stream()))
                .findFirst();
        Optional<String> query = text.query()
                .filter(_ -> obstacle.isEmpty())
                .flatMap(sql -> names.inText(sql, outer, relations, printed));
        return new SourceView.Definition(
                query,
                text.omission().or(() -> obstacle).or(() -> Optional.of(DOUBT).filter(_ -> query.isEmpty())),
                each(
                        text.inputs(),
                        input -> new SourceView.Input(
                                source.oid(input.oid()),
                                source.schema(input.namespace()),
                                input.name(),
                                input.columns(),
                                input.whole())),
                each(
                        text.calls(),
                        call -> new SourceFunction.Ref(
                                source.oid(call.oid()), source.schema(call.namespace()), call.name())),
                text.ownRoutine());
    }

    SourceFunction function(SourceFunction function) {
        return new SourceFunction(
                source.oid(function.oid()),
                function.stamp(),
                source.schema(function.namespace()),
                function.name(),
                signature(function.signature()),
                function.builtIns(),
                function.obstacle(),
                function.sql().map(this::sql),
                function.body().map(body -> body(body, function)),
                function.declaration()
                        .map(it -> new SourceFunction.Declaration(
                                it.language(),
                                declared(it.result()),
                                each(
                                        it.arguments(),
                                        argument -> new SourceFunction.Argument(
                                                argument.name(), argument.mode(), declared(argument.type()))),
                                it.catalog())));
    }

    private SourceFunction.Body body(SourceFunction.Body body, SourceFunction function) {
        Set<String> variables = new HashSet<>(Set.of(body.label()));
        function.signature().parameters().forEach(parameter -> variables.add(parameter.name()));
        function.declaration().ifPresent(it -> it.arguments().forEach(argument -> variables.add(argument.name())));
        return new SourceFunction.Body(
                definition(body.definition(), variables, !body.quoted(), body.defaults().stream()),
                body.quoted(),
                body.label(),
                each(body.defaults(), names::inType));
    }

    private SourceFunction.Sql sql(SourceFunction.Sql sql) {
        Map<String, String> settings = new TreeMap<>(sql.settings());
        settings.computeIfPresent(SEARCH_PATH, (_, path) -> path(path));
        return new SourceFunction.Sql(
                type(sql.result()),
                sql.resultName(),
                sql.returnsSet(),
                sql.strict(),
                sql.definer(),
                settings,
                each(sql.checkedTypes(), names::inType));
    }

    private String path(String setting) {
        String renamed = source.searchPath(SettingValues.parseNames(setting, NameRules.UTF8)).stream()
                .map(Quoting::identifierIfNeeded)
                .collect(Collectors.joining(", "));
        return renamed.isEmpty() ? "\"\"" : renamed;
    }

    private SourceFunction.Signature signature(SourceFunction.Signature signature) {
        return new SourceFunction.Signature(
                each(signature.parameters(), it -> new SourceFunction.Parameter(it.name(), type(it.type()))),
                signature.required(),
                signature.variadic());
    }

    private SourceFunction.Type type(SourceFunction.Type type) {
        return new SourceFunction.Type(
                names.inType(type.name()),
                type.domain(),
                oidIfAny(type.relation()),
                type.fields().map(fields -> each(fields, this::output)));
    }

    private SourceFunction.Declared declared(SourceFunction.Declared type) {
        return new SourceFunction.Declared(names.inType(type.name()), type.builtInOid(), oidIfAny(type.relation()));
    }

    private SourceView.Output output(SourceView.Output column) {
        return new SourceView.Output(column.name(), names.inType(column.type()), column.modifier(), column.refined());
    }

    SourceDomain domain(SourceDomain domain) {
        return new SourceDomain(
                names.inType(domain.base()),
                domain.notNull(),
                each(domain.checks(), check -> new SourceDomain.Check(check.name(), names.inType(check.condition()))),
                domain.obstacle()
                        .or(() -> domain.checks().stream()
                                .flatMap(check -> names.obstacle(check.condition()).stream())
                                .findFirst()),
                each(domain.oids(), source::oid));
    }

    ColumnDomain columnDomain(ColumnDomain domain) {
        return new ColumnDomain(
                domain.columnId(),
                source.schema(domain.namespace()),
                domain.name(),
                domain.notNull(),
                domain.held().map(base -> new ColumnDomain.Base(names.inType(base.type()), base.modifier())),
                domain.parent().map(it -> new ColumnDomain.Name(source.schema(it.namespace()), it.name())));
    }

    SourceType userType(SourceType type) {
        return new SourceType(
                type.catalog(),
                type.arrayName(),
                type.fields()
                        .map(fields -> each(
                                fields,
                                it -> new SourceType.Field(
                                        it.number(), it.name(), names.inType(it.type()), it.modifier(), it.refined()))),
                type.bounds().map(names::inType),
                type.partner().map(names::inType));
    }

    SourceRoutine routine(SourceRoutine routine) {
        return new SourceRoutine(
                source.schema(routine.schema()),
                each(
                        routine.parameters(),
                        it -> new SourceRoutine.Type(source.schema(it.schema()), it.name(), it.array())),
                routine.required(),
                routine.variadic(),
                routine.repeatsBuiltIn());
    }

    private long oidIfAny(long oid) {
        return oid == 0 ? 0 : source.oid(oid);
    }

    static <T> List<T> each(List<T> items, UnaryOperator<T> renaming) {
        return items.stream().map(renaming).toList();
    }
}
