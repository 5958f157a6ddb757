package io.tidewater.query.system;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.RoleCatalogs;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The source's views, each tied to the present names of what it reads. */
public final class MirroredViews {
    /** The present names of a table or view, and of its columns by their numbers at the source. */
    private record Names(Relation.Name relation, Map<Integer, String> columns) {}

    private final Map<Long, SourceView> byOid = new TreeMap<>();
    private final Map<QualifiedName, SourceView> byName = new HashMap<>();
    private final Set<Long> callersOfDefiners = new HashSet<>();
    private final Map<Long, TableSchema> tables = new HashMap<>();

    /** A relation keeps its old name until capture can describe it again, and another may have taken that by then. */
    private final Multiset<Relation.Name> takenNames = HashMultiset.create();

    private final Attributes database;
    private final Supplier<Map<QualifiedName, List<String>>> labels = Suppliers.memoize(this::findLabels);

    MirroredViews(List<TableSchema> mirroredTables, Attributes database) {
        this.database = database;
        mirroredTables.forEach(table -> SourceView.oidOf(table).ifPresent(oid -> tables.put(oid, table)));
        for (SourceView view : SourceView.all(database)) {
            byOid.put(view.oid(), view);
            if (view.definition().stream()
                    .flatMap(definition -> definition.calls().stream())
                    .flatMap(call -> SourceFunction.find(database, call.oid()).flatMap(SourceFunction::sql).stream())
                    .anyMatch(SourceFunction.Sql::definer)) {
                callersOfDefiners.add(view.oid());
            }
            byName.put(
                    new QualifiedName(view.heading().namespace(), view.heading().name()), view);
            takenNames.add(
                    new Relation.Name(view.heading().namespace(), view.heading().name()));
        }
        mirroredTables.forEach(table -> takenNames.add(new Relation.Name(table.namespace(), table.name())));
    }

    public Collection<SourceView> all() {
        return byOid.values();
    }

    Optional<SourceView> find(QualifiedName name) {
        return Optional.ofNullable(byName.get(name));
    }

    /** By its oid at the source. */
    Optional<TableSchema> table(long oid) {
        return Optional.ofNullable(tables.get(oid));
    }

    Optional<SourceView> view(long oid) {
        return Optional.ofNullable(byOid.get(oid));
    }

    Optional<QualifiedName> nameOf(long oid) {
        return view(oid)
                .map(view -> new QualifiedName(
                        view.heading().namespace(), view.heading().name()))
                .or(() -> table(oid).map(table -> new QualifiedName(table.namespace(), table.name())));
    }

    boolean isGranted(SourceView view, Rights rights) {
        return denial(view, rights).isEmpty();
    }

    /** The error for a view that the rights do not cover. */
    Optional<PgException> denial(SourceView view, Rights rights) {
        return rights.grants().owner()
                ? Optional.empty()
                : rights.denial(target(view, rights.access()), Rights.Use.QUERY)
                        .map(denial ->
                                Denials.of(denial, "view " + view.heading().name()));
    }

    Rights.Target target(SourceView view, SourceAccess access) {
        return new Rights.Target(
                view.id(),
                view.heading().namespace(),
                view.heading().name(),
                Optional.of(view.oid()),
                restriction(view, access),
                access.likenesses()
                        .viewsNamed(view.heading().namespace(), view.heading().name()));
    }

    /** The present names of the columns of a table or view, by their numbers at the source. */
    Map<Integer, String> columnNames(long oid) {
        return names(oid).orElseThrow().columns();
    }

    /** As {@link Rights#restriction}, of the view or of anything that it reads. */
    Optional<String> restriction(SourceView view, SourceAccess access) {
        Set<Long> seen = new HashSet<>(Set.of(view.oid()));
        for (Deque<Long> next = new ArrayDeque<>(seen); !next.isEmpty(); ) {
            long oid = next.pop();
            SourceView inner = byOid.get(oid);
            Optional<String> found = nameOf(oid)
                    .flatMap(name -> access.restriction(oid, name.schema(), name.name()))
                    .or(() -> access.relation(oid).flatMap(RelationAccess::restriction))
                    .or(() -> table(oid)
                            .flatMap(table -> Rights.Target.of(table).others().stream()
                                    .flatMap(other ->
                                            access.relation(other).flatMap(RelationAccess::restriction).stream())
                                    .findFirst()))
                    .or(() -> inner == null ? table(oid).flatMap(Grants::restriction) : ownRestriction(inner));
            if (found.isPresent()) {
                return found;
            }
            Optional.ofNullable(inner).flatMap(SourceView::definition).stream()
                    .flatMap(definition -> definition.inputs().stream())
                    .map(SourceView.Input::oid)
                    .filter(seen::add)
                    .forEach(next::add);
        }
        return Optional.empty();
    }

    /** Nothing records what such a function reads. */
    private Optional<String> ownRestriction(SourceView view) {
        return view.heading().columnPrivileges()
                ? Optional.of("column privileges")
                : Optional.of("a SECURITY DEFINER function").filter(_ -> callersOfDefiners.contains(view.oid()));
    }

    static List<ResultColumn> columns(SourceView view) {
        return view.heading().columns().stream()
                .map(column -> new ResultColumn(
                        column.name(), SqlType.parse(column.type()).plain(), column.modifier()))
                .toList();
    }

    /** @throws PgException unless the mirror has all that it takes to give the source's answer */
    Relation.SourceView relation(SourceView view) {
        SourceView.Heading heading = view.heading();
        SourceView.Definition definition = view.definition()
                .filter(it -> hasRowTypesOf(it, _ -> Optional.empty()))
                .orElseThrow(() -> outdated(view));
        if (definition.ownRoutine().isPresent()) {
            throw refusal(
                    view, "it uses the source's own " + definition.ownRoutine().get());
        }
        return new Relation.SourceView(
                heading.namespace(),
                heading.name(),
                definition
                        .query()
                        .orElseThrow(() -> refusal(view, definition.omission().orElseThrow())),
                columns(view),
                definition.inputs().stream().map(input -> bind(view, input)).toList(),
                definition.calls(),
                heading.invoker(),
                heading.barrier());
    }

    /** The query to show. Empty while it has names that a rename has outdated, so that no dump keeps those. */
    Optional<String> query(SourceView view) {
        return view.definition()
                .filter(definition -> definition.inputs().stream().noneMatch(this::isRenamed))
                .flatMap(SourceView.Definition::query);
    }

    private boolean isRenamed(SourceView.Input input) {
        return names(input.oid())
                .filter(now -> !now.relation().equals(new Relation.Name(input.namespace(), input.name()))
                        || input.columns().stream()
                                .anyMatch(column -> column.used()
                                        && !column.name()
                                                .equals(now.columns().getOrDefault(column.number(), column.name()))))
                .isPresent();
    }

    private Optional<Names> names(long oid) {
        Map<Integer, String> columns = new HashMap<>();
        SourceView inner = byOid.get(oid);
        if (inner != null) {
            inner.heading().columns().forEach(column -> columns.put(columns.size() + 1, column.name()));
            return Optional.of(new Names(
                    new Relation.Name(
                            inner.heading().namespace(), inner.heading().name()),
                    columns));
        }
        return table(oid).map(table -> {
            table.sourceColumns().forEach(column -> columns.put(column.number(), column.name()));
            new Mirrored(table, false).computedColumns().forEach(column -> columns.put(column.id(), column.name()));
            return new Names(new Relation.Name(table.namespace(), table.name()), columns);
        });
    }

    /** The present columns of a table or view, by its oid at the source. */
    Optional<List<ResultColumn>> columnsOf(long oid) {
        return Optional.ofNullable(byOid.get(oid))
                .map(MirroredViews::columns)
                .or(() -> table(oid).map(table -> new Mirrored(table, false).rowType()));
    }

    Optional<Relation.SourceView> viewOf(long oid) {
        return Optional.ofNullable(byOid.get(oid)).map(this::relation);
    }

    private Relation.Bound bind(SourceView view, SourceView.Input input) {
        return bind(input, reason -> refusal(view, reason), () -> outdated(view));
    }

    /**
     * Whether the rows that a printed text gets as values have the columns that they had then, apart from added ones. Unlike those
     * of a table that it reads, the text tells such columns by their places or their names alone.
     *
     * @param newer finds the functions that this position may lack
     */
    boolean hasRowTypesOf(SourceView.Definition text, LongFunction<Optional<SourceFunction>> newer) {
        boolean selectsFields = text.query().filter(sql -> sql.contains(").")).isPresent();
        Set<Long> returned = text.calls().stream()
                .flatMap(call -> SourceFunction.find(database, call.oid()).or(() -> newer.apply(call.oid())).stream())
                .flatMap(function -> function.sql().stream())
                .map(sql -> sql.result().relation())
                .collect(Collectors.toSet());
        return text.inputs().stream()
                .filter(input -> selectsFields || returned.contains(input.oid()))
                .allMatch(input -> names(input.oid()).stream()
                        .allMatch(now -> beginAlike(input, withExcluded(input.oid(), now.columns()))));
    }

    /** Whether the enums of the tables have each label that a printed text names, which it does as {@code 'label'::schema.type}. */
    boolean hasLabelsOf(String text) {
        List<Token> tokens = Lexer.tokenize(text);
        return IntStream.range(0, tokens.size() - 5)
                .filter(i -> tokens.get(i).kind() == Token.Kind.STRING
                        && tokens.get(i + 1).isSymbol("::")
                        && tokens.get(i + 3).isSymbol(".")
                        && !tokens.get(i + 5).isSymbol("["))
                .allMatch(i -> labelsOf(
                                tokens.get(i + 2).text(), tokens.get(i + 4).text())
                        .stream()
                        .allMatch(labels -> labels.contains(tokens.get(i).text())));
    }

    /** Empty unless a column has that enum. */
    Optional<List<String>> labelsOf(String schema, String type) {
        return Optional.ofNullable(labels.get().get(new QualifiedName(schema, type)));
    }

    private Map<QualifiedName, List<String>> findLabels() {
        Map<QualifiedName, List<String>> found = new HashMap<>();
        tables.values().stream()
                .flatMap(table -> table.columns().stream())
                .map(column -> SqlType.of(column.type()).scalar())
                .forEach(type -> {
                    if (type.identity() instanceof UserType user && user.isEnum()) {
                        found.putIfAbsent(new QualifiedName(user.schema(), user.typeName()), type.labels());
                    }
                });
        return found;
    }

    private static boolean beginAlike(SourceView.Input then, Map<Integer, String> now) {
        return Streams.zip(
                        then.columns().stream(),
                        new TreeMap<>(now).entrySet().stream(),
                        (column, present) -> present.equals(Map.entry(column.number(), column.name())))
                .allMatch(Boolean::booleanValue);
    }

    private Map<Integer, String> withExcluded(long oid, Map<Integer, String> present) {
        Map<Integer, String> all = new HashMap<>(present);
        table(oid)
                .ifPresent(table -> new Mirrored(table, false)
                        .excludedColumns()
                        .forEach(column -> all.put(column.id(), column.name())));
        return all;
    }

    /** What a policy or a function reads, without the catalogs of roles, whose names never change. */
    static List<SourceView.Input> inputsToBind(SourceView.Definition definition) {
        return definition.inputs().stream()
                .filter(input ->
                        RoleCatalogs.ofSource(input.namespace(), input.name()).isEmpty())
                .toList();
    }

    /** Ties an input of a text that the source has printed to its present names. */
    Relation.Bound bind(SourceView.Input input, Function<String, PgException> refusal, Supplier<PgException> outdated) {
        Names now = names(input.oid())
                .orElseThrow(() -> refusal.apply(
                        "it reads %s.%s, which is not mirrored".formatted(input.namespace(), input.name())));
        // The query finds its input by this name, and so might get the other's rows.
        if (takenNames.count(now.relation()) > 1) {
            throw outdated.get();
        }
        Map<Integer, String> columns = now.columns();
        requireColumns(input, columns, refusal, outdated);
        return new Relation.Bound(
                new Relation.Name(input.namespace(), input.name()),
                now.relation(),
                input.columns().stream()
                        .map(column -> new Relation.BoundColumn(
                                column.name(), Optional.ofNullable(columns.get(column.number()))))
                        .toList());
    }

    private void requireColumns(
            SourceView.Input input,
            Map<Integer, String> present,
            Function<String, PgException> refusal,
            Supplier<PgException> outdated) {
        if (input.whole()
                && !withExcluded(input.oid(), present)
                        .equals(input.columns().stream()
                                .collect(Collectors.toMap(
                                        SourceView.InputColumn::number, SourceView.InputColumn::name)))) {
            throw outdated.get();
        }
        for (SourceView.InputColumn column : input.columns()) {
            if (column.used() && !present.containsKey(column.number())) {
                throw refusal.apply(
                        "it reads the column %s.%s, which is not mirrored".formatted(input.name(), column.name()));
            }
        }
    }

    private static PgException refusal(SourceView view, String reason) {
        return Relation.SourceView.refusal(view.heading().name(), reason);
    }

    private static PgException outdated(SourceView view) {
        return new PgException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "view \"%s\" is being described again after DDL"
                                .formatted(view.heading().name()))
                .withHint("Try again in a few seconds.");
    }
}
