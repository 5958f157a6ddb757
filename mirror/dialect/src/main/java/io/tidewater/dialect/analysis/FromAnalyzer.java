package io.tidewater.dialect.analysis;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.RoleCatalogs;
import io.tidewater.dialect.analysis.expression.CastAnalyzer;
import io.tidewater.dialect.analysis.expression.ColumnNames;
import io.tidewater.dialect.analysis.expression.DomainCasts;
import io.tidewater.dialect.analysis.expression.ExpressionAnalyzer;
import io.tidewater.dialect.analysis.inline.Invocation;
import io.tidewater.dialect.analysis.inline.SourceCall;
import io.tidewater.dialect.analysis.scope.Folding;
import io.tidewater.dialect.analysis.scope.FromNamespace;
import io.tidewater.dialect.analysis.scope.Input;
import io.tidewater.dialect.analysis.scope.NamedValue;
import io.tidewater.dialect.analysis.scope.Rows;
import io.tidewater.dialect.analysis.scope.Scope;
import io.tidewater.dialect.analysis.scope.Sequence;
import io.tidewater.dialect.function.ArrayFunctions;
import io.tidewater.dialect.function.Casts;
import io.tidewater.dialect.function.Choices;
import io.tidewater.dialect.function.Coercion;
import io.tidewater.dialect.function.Functions;
import io.tidewater.dialect.function.TextForms;
import io.tidewater.dialect.plan.Comparison;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Derivation;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.plan.SortKey;
import io.tidewater.dialect.syntax.Node;
import io.tidewater.dialect.syntax.Parser;
import io.tidewater.dialect.syntax.Source;
import io.tidewater.dialect.syntax.Source.JoinType;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Analyzes a FROM clause. */
final class FromAnalyzer {
    private final Analysis analysis;
    private final Functions functions;
    private final Scope outer;

    FromAnalyzer(Analysis analysis, Scope outer) {
        this.analysis = analysis;
        this.functions = analysis.functions;
        this.outer = outer;
    }

    Input analyze(List<Source> sources) {
        Input all = sources.isEmpty() ? Input.ONE_ROW : item(sources.getFirst(), FromNamespace.EMPTY);
        for (Source source : Iterables.skip(sources, 1)) {
            Input next = item(source, all.names());
            all = all.joined(
                    next,
                    new Plan.Join(JoinType.INNER, all.plan(), next.plan(), List.of()),
                    all.names().plus(next.names()));
        }
        return all;
    }

    /** @param before the items to the left, which a lateral one may use */
    private Input item(Source source, FromNamespace before) {
        analysis.step();
        return switch (source) {
            case Source.Table table -> table(table);
            case Source.Derived derived ->
                aliased(
                        analysis.policies
                                .unread
                                .noted(analysis.queries
                                        .analyze(derived.query(), derived.lateral() ? outer.inner(before) : outer)
                                        .asInput(functions))
                                // Some outer joins keep a lateral subquery from being pulled up.
                                .refolded(folding -> derived.lateral() ? folding.doubted() : folding),
                        "",
                        derived.alias());
            case Source.Function function ->
                analysis.policies.unread.ofFunction(function(function, outer.inner(before)), before);
            case Source.Join join -> join(join, before);
            case Source.Sampled sampled -> sampled(sampled);
            case Source.Renamed renamed ->
                analysis.views.namedJoin(aliased(item(renamed.join(), before), "", renamed.alias()));
        };
    }

    private static Input aliased(Input rows, String name, Source.@Nullable Alias alias) {
        if (alias != null && !alias.types().isEmpty()) {
            throw PgException.unsupported("a column definition list for this function or table");
        }
        return alias == null ? rows.named(name, List.of()) : rows.named(alias.name(), alias.columns());
    }

    private Input table(Source.Table written) {
        Supplier<Input> common = written.schema() == null ? outer.commonTables().get(written.name()) : null;
        if (common != null) {
            return aliased(common.get(), written.name(), written.alias());
        }
        Source.Table source = analysis.ownViews.meant(written);
        if (source.database() != null && !source.database().equals(analysis.catalog.database())) {
            throw new PgException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "cross-database references are not implemented: \"%s.%s.%s\""
                                    .formatted(source.database(), source.schema(), source.name()))
                    .at(source.offset());
        }
        Optional<Relation.Name> roles = sourceRoles(source);
        if (roles.isPresent()) {
            return roles(roles.get(), source);
        }
        String fullName = (source.schema() == null ? "" : source.schema() + ".") + source.name();
        Optional<Relation.Bound> bound = analysis.views.binding(source);
        if (bound.isEmpty()) {
            analysis.catalog.requireSchema(source.schema(), source.name(), analysis.readers.reader());
        }
        if (analysis.readers.needsGrants()) {
            bound.ifPresentOrElse(
                    it -> analysis.catalog.requireGrant(
                            it.now().schema(), it.now().name()),
                    () -> analysis.catalog.requireGrant(source.schema(), source.name()));
        }
        if (bound.isEmpty() && source.schema() == null) {
            analysis.bodies.noteSearch(source.name());
        }
        Optional<Relation.Partition> partition = bound.isPresent()
                ? Optional.empty()
                : analysis.catalog.partition(source.schema(), source.name(), analysis.readers.reader());
        if (partition.isPresent()) {
            return partition(partition.get(), source);
        }
        Relation relation = bound.map(it ->
                        analysis.catalog.relation(it.now().schema(), it.now().name()))
                .orElseGet(() -> analysis.catalog.relation(source.schema(), source.name()))
                .orElseThrow(
                        () -> new PgException(SqlState.UNDEFINED_TABLE, "relation \"" + fullName + "\" does not exist")
                                .at(source.offset()));
        analysis.bodies.checkRead(relation);
        analysis.ownViews.checkRead(relation);
        analysis.views.noteRead(relation, source.schema() != null);
        Set<String> closed = analysis.catalog.closedColumns(relation, analysis.readers.reader());
        List<Expr> key = new ArrayList<>();
        Input rows = analysis.ownViews.expanding(() -> switch (relation) {
            case Relation.OwnView view -> analysis.ownViews.rows(view, source.offset());
            case Relation.View view ->
                analysis.queries
                        .analyze(Parser.query(view.sql()), Scope.ofDefinition(List.of()))
                        .asInput(functions);
            case Relation.SourceView view -> analysis.policies.unread.noted(analysis.views.rows(view, source.offset()));
            case Relation.Table table -> scan(table, source, key);
        });
        analysis.shards.noteRead(rows.plan());
        analysis.closed.add(relation, rows.names().columns(), closed);
        rows.names().columns().forEach(column -> analysis.learn(column.value().type()));
        List<NamedValue> columns = bound
                .map(it -> analysis.views.columnsThen(it, rows.names().columns()))
                .orElseGet(() -> analysis.ownViews.columns(
                        written, relation, rows.names().columns()))
                .stream()
                .map(column -> column.from(() -> analysis.catalog.origin(relation, column.name())))
                .toList();
        Input named = aliased(rows.under(FromNamespace.of("", columns)), source.name(), source.alias());
        FromNamespace.Table visible = named.names().tables().getFirst();
        String schema = bound.map(it -> it.then().schema()).orElse(relation.schema());
        return named.under(FromNamespace.of(new FromNamespace.Table(
                source.alias() == null ? schema : "",
                visible.name(),
                visible.columns(),
                key,
                false,
                false,
                NamedValue.names(columns),
                relation instanceof Relation.Table table
                                && analysis.readers.reader().equals(Actor.SESSION)
                                && !analysis.views.isInside()
                        ? () -> analysis.catalog.tableOid(table).map(sql -> over(columns, sql))
                        : Optional::empty)));
    }

    /** Present if a policy names a catalog of roles here. The source prints those without their schema. */
    private Optional<Relation.Name> sourceRoles(Source.Table source) {
        return RoleCatalogs.ofSource(Objects.requireNonNullElse(source.schema(), RoleCatalogs.SCHEMA), source.name())
                .filter(_ -> analysis.policies.areOpen())
                .filter(_ -> analysis.views.isInside()
                        || analysis.catalog.relation(source.schema(), source.name()).stream()
                                .anyMatch(found -> found.schema().equals(RoleCatalogs.SCHEMA)));
    }

    /** It lacks some of PostgreSQL's columns, so neither all of them nor their places may count. */
    private Input roles(Relation.Name name, Source.Table source) {
        if (source.alias() != null && !source.alias().columns().isEmpty()) {
            throw PgException.unsupported("renaming the columns of " + source.name());
        }
        Input rows = analysis.inOwnCatalog(
                () -> table(new Source.Table(null, name.schema(), name.name(), false, null, source.offset())));
        List<NamedValue> columns = new ArrayList<>(rows.names().columns());
        columns.add(analysis.views.absent(source.name() + ".*"));
        return aliased(rows.under(FromNamespace.of("", columns)), source.name(), source.alias());
    }

    private Expr over(List<NamedValue> columns, String expression) {
        return analysis.expressions(Scope.ofDefinition(List.of()).inner(FromNamespace.of("", columns)))
                .analyze(Parser.expression(expression));
    }

    private Input partition(Relation.Partition partition, Source.Table source) {
        Source.Alias alias =
                source.alias() == null ? new Source.Alias(source.name(), List.of(), List.of()) : source.alias();
        Input all = table(new Source.Table(
                null,
                partition.table().schema(),
                partition.table().name(),
                source.only() && !partition.leaf(),
                alias,
                source.offset()));
        FromNamespace.Table visible = all.names().tables().getFirst();
        List<NamedValue> byOwnNames = Streams.zip(
                        visible.columns().stream(), visible.fields().stream(), NamedValue::named)
                .toList();
        Expr inside = over(byOwnNames, partition.condition());
        return new Input(
                filtered(all.plan(), Core.conjuncts(inside)),
                FromNamespace.of(new FromNamespace.Table(
                        source.alias() == null ? partition.schema() : "",
                        visible.name(),
                        visible.columns(),
                        visible.key(),
                        false,
                        false,
                        visible.fields(),
                        visible.oid())),
                all.order(),
                all.sequence());
    }

    private Input sampled(Source.Sampled source) {
        Input all = table(source.table());
        Expr percent = Coercion.require(
                functions,
                analysis.expressions(Scope.TOP).perRow(source.percent(), "TABLESAMPLE"),
                SqlType.FLOAT8,
                "TABLESAMPLE");
        Expr chosen = functions.inline("""
        random() * 100 < CASE WHEN $1 BETWEEN 0 AND 100 THEN $1
            ELSE "#fail"('2202H', 'sample percentage must be between 0 and 100')::float8 END""", List.of(Choices.once(percent)));
        return all.beside(List.of(chosen), List.of());
    }

    /** Adds the values of the table's primary key to {@code key}. */
    private Input scan(Relation.Table table, Source.Table source, List<Expr> key) {
        if (!analysis.views.isInside()) {
            analysis.excluded.add(
                    table,
                    analysis.catalog.excludedColumns(table),
                    source.alias() == null ? 0 : source.alias().columns().size());
        }
        boolean isSharded = !analysis.catalog.shardsOf(table).isEmpty();
        List<Slot> slots = new ArrayList<>();
        List<NamedValue> columns = new ArrayList<>();
        for (Relation.Attribute column : table.columns()) {
            analysis.learn(column.type());
            slots.add(new Slot(TextForms.scanned(column.type()), Derivation.implicit(column.collation())));
            analysis.types.note(column, slots.getLast());
            Expr value = column.type().equals(column.declared())
                    ? TextForms.fromScan(functions, slots.getLast(), column.type())
                    : TextForms.trusted(functions, slots.getLast(), column.declared());
            columns.add(new NamedValue(column.name(), value, column.declared().modifier())
                    .hiddenIf((table.schema().equals("pg_catalog")
                                    && column.name().equals("tableoid"))
                            || (isSharded && column.id() == TableSchema.SHARD.id())));
            if (table.primaryKey().contains(column.id())) {
                key.add(value);
            }
        }
        Plan all = analysis.writes.scan(table, slots, source);
        boolean empty = source.only() && analysis.catalog.isPartitioned(table);
        if (empty && isSharded) {
            throw PgException.unsupported("ONLY for a table that is partitioned in a shard");
        }
        var stored = new Input(
                empty ? filtered(all, List.of(Core.not(Core.TRUE))) : all,
                FromNamespace.of("", columns),
                List.of(),
                sequenceOf(table, columns, key));
        Supplier<Input> visible = () -> analysis.policies.visible(table, stored, source.offset());
        return ComputedColumns.add(
                analysis, table, isSharded ? analysis.shards.rowsOf(table, stored, visible) : visible.get());
    }

    /** Tools list a table's columns without ORDER BY, since PostgreSQL finds them by an index that has them in order. */
    private static Sequence sequenceOf(Relation.Table table, List<NamedValue> columns, List<Expr> key) {
        return Input.listsColumns(table)
                ? Sequence.by(Stream.of("attrelid", "attnum")
                        .map(name -> SortKey.ascending(
                                FromNamespace.find(columns, name).orElseThrow().value()))
                        .toList())
                : Sequence.ofTable(key);
    }

    private Input function(Source.Function source, Scope scope) {
        Source.Alias alias = source.alias();
        if (alias != null
                && !alias.types().isEmpty()
                && !source.ordinality()
                && source.call() instanceof Node.Call call
                && call.name().matches("jsonb?_to_record(set)?")
                && call.arguments().size() == 1) {
            return records(call, alias, scope);
        }
        ExpressionAnalyzer expressions = analysis.expressions(scope);
        Optional<Invocation> own = source.call() instanceof Node.Call call
                ? SourceCall.of(expressions, call).flatMap(it -> it.invocation(expressions))
                : Optional.empty();
        String function = new ColumnNames(expressions).of(source.call());
        String name = source.alias() == null ? function : source.alias().name();
        if (own.isPresent()) {
            Input rows = analysis.inliner.rows(expressions, own.get(), name, source.ordinality());
            return ofFunction(
                    rows, name, withoutLaterColumns(source, rows), !own.get().returnsRows() && !source.ordinality());
        }
        Optional<String> listed = source.call() instanceof Node.Call call && !source.ordinality()
                ? analysis.catalog.relationOfFunction(
                        call.name(), call.arguments().size())
                : Optional.empty();
        if (listed.isPresent()) {
            return table(new Source.Table(
                    null,
                    "pg_catalog",
                    listed.get(),
                    false,
                    alias == null ? new Source.Alias(name, List.of(), List.of()) : alias,
                    0));
        }
        List<NamedValue> columns = new ArrayList<>();
        if (source.call() instanceof Node.Call call
                && function.equals("unnest")
                && call.arguments().size() > 1) {
            call.arguments()
                    .forEach(array -> columns.add(
                            new NamedValue(function, functions.call(function, expressions.analyze(array)))));
        } else {
            Expr value = expressions.analyze(source.call());
            columns.addAll(
                    value.type().is(Kind.RECORD)
                            ? ExpressionAnalyzer.fields(value)
                            : List.of(new NamedValue(
                                    resultName(function).orElse(name),
                                    value,
                                    -1,
                                    () -> source.ordinality()
                                            ? Folding.NEVER
                                            : expressions
                                                    .folder
                                                    .of(source.call())
                                                    .doubted())));
        }
        columns.forEach(column -> ExpressionAnalyzer.refuseAggregates(column.value(), "functions in FROM"));
        boolean scalar = columns.size() == 1 && !source.ordinality();
        if (source.ordinality()) {
            columns.add(new NamedValue("ordinality", Rows.ordinality(functions, columns)));
        }
        return ofFunction(
                scalar
                        ? single(columns.getFirst())
                        : Rows.of(Plan.Values.ONE_ROW, List.of(), columns).asInput(functions),
                name,
                source,
                scalar);
    }

    /** A policy may have been printed after the function's rows gained columns that this position lacks. */
    private Source.Function withoutLaterColumns(Source.Function source, Input rows) {
        Source.Alias alias = source.alias();
        int count = rows.names().columns().size();
        return alias == null || alias.columns().size() <= count || source.ordinality() || !analysis.views.isInside()
                ? source
                : new Source.Function(
                        source.call(),
                        false,
                        new Source.Alias(alias.name(), alias.columns().subList(0, count), alias.types()));
    }

    private static Input ofFunction(Input result, String name, Source.Function source, boolean scalar) {
        Input rows = aliased(result, name, source.alias());
        return rows.under(FromNamespace.of(new FromNamespace.Table(
                "",
                name,
                rows.names().columns(),
                List.of(),
                false,
                scalar,
                NamedValue.names(rows.names().columns()),
                Optional::empty)));
    }

    /** The members of JSON objects, as the columns of a definition list. */
    private Input records(Node.Call call, Source.Alias alias, Scope scope) {
        String json = call.name().replaceFirst("_.*", "");
        Expr argument = Coercion.require(
                functions,
                analysis.expressions(scope).analyze(call.arguments().getFirst()),
                SqlType.parse(json),
                call.name());
        Expr objects = call.name().endsWith("set") ? functions.call(json + "_array_elements", argument) : argument;
        // Where the engine folds the outer values away, it would read the members even beside no row.
        List<Expr> forEachRow = argument.slots().stream()
                .limit(1)
                .map(slot -> Core.not(Core.isNull(Core.isNull(slot))))
                .toList();
        Input rows = Rows.of(Plan.Values.ONE_ROW, forEachRow, List.of(new NamedValue("", objects)))
                .asInput(functions);
        List<NamedValue> columns = new ArrayList<>();
        for (TypeName type : alias.types()) {
            String name = alias.columns().get(columns.size());
            if (type.array()) {
                throw PgException.unsupported("an array in a column definition list");
            }
            Expr member =
                    functions.call("#member", rows.names().columns().getFirst().value(), Expr.text(name));
            String source = type.name().startsWith("json") ? "CASE WHEN $1::text <> 'null' THEN $1 END" : "$1 #>> '{}'";
            Expr text = functions.inline(source, List.of(member));
            if (!type.modifiers().isEmpty() && type.resolve().base().isString()) {
                text = functions.call(
                        "#within_length", text, Expr.integer(type.resolve().length()));
            }
            ExpressionAnalyzer ofText = analysis.expressions(Scope.ofDefinition(List.of(text)));
            new DomainCasts(analysis.expressions(scope)).checkName(type, ofText);
            Expr value = ofText.analyze(new Node.Cast(new Node.Parameter(0), type));
            columns.add(new NamedValue(name, value, CastAnalyzer.modifier(type)));
        }
        return new Rows(Plan.Select.of(rows.plan(), List.of(), List.of()), columns, rows.sequence())
                .asInput(functions)
                .named(alias.name(), List.of());
    }

    /** A series of integers streams, however long it is. */
    private Input single(NamedValue column) {
        List<Expr> bounds = ArrayFunctions.integerSeries(column.value());
        if (bounds.isEmpty() || !bounds.stream().allMatch(Expr::isKnownEarly)) {
            return Rows.of(Plan.Values.ONE_ROW, List.of(), List.of(column)).asInput(functions);
        }
        // Whether aggregates take it in order depends on its length.
        bounds.forEach(analysis.literals::noteDeciding);
        var series = new Plan.Series(new Slot(SqlType.INT8), bounds);
        Expr step = bounds.getLast();
        SortKey order = step.constant() instanceof Long fixed
                ? new SortKey(series.slot(), fixed < 0, false)
                : SortKey.ascending(
                        functions.inline("CASE WHEN $2 > 0 THEN $1 ELSE ~ $1 END", List.of(series.slot(), step)));
        return new Rows(
                        Plan.Select.of(series, List.of(), List.of()),
                        List.of(column.with(Casts.explicit(
                                functions, series.slot(), column.value().type()))),
                        Sequence.by(List.of(order)))
                .asInput(functions);
    }

    private Input join(Source.Join join, FromNamespace before) {
        Input left = item(join.left(), before);
        Input right = item(join.right(), before.plus(left.names()));
        FromNamespace both = left.names().plus(right.names());
        if (join.type() == JoinType.RIGHT || join.type() == JoinType.FULL) {
            left = left.refolded(Folding::padded);
        }
        if (join.type() == JoinType.LEFT || join.type() == JoinType.FULL) {
            right = right.refolded(Folding::padded);
        }
        return joined(join, left, right, both);
    }

    /** @param both the names as the join's own condition sees them */
    private Input joined(Source.Join join, Input left, Input right, FromNamespace both) {
        List<Expr> on = new ArrayList<>();
        List<NamedValue> columns = switch (join.condition()) {
            case Source.On(Node condition) -> {
                ExpressionAnalyzer expressions = analysis.expressions(outer.inner(both));
                on.addAll(Core.conjuncts(
                        expressions.condition(expressions.perRow(condition, "JOIN conditions"), "JOIN/ON")));
                yield left.names().plus(right.names()).columns();
            }
            case Source.Using(List<String> names, var _) -> merge(join.type(), left.names(), right.names(), names, on);
            case Source.Natural _ -> {
                analysis.excluded.checkNaturalJoin(both);
                List<String> names = NamedValue.shown(left.names().columns()).stream()
                        .map(NamedValue::name)
                        .filter(name -> FromNamespace.find(
                                        NamedValue.shown(right.names().columns()), name)
                                .isPresent())
                        .toList();
                yield merge(join.type(), left.names(), right.names(), names, on);
            }
        };
        var written = new Plan.Join(join.type(), left.plan(), right.plan(), on);
        var plan = mustFilter(written)
                ? new Plan.Join(JoinType.LEFT, left.plan(), filtered(right.plan(), on), List.of())
                : written;
        FromNamespace tables = (plan.keepsRight() ? left.names().padded() : left.names())
                .plus(plan.keepsLeft() ? right.names().padded() : right.names());
        if (join.condition() instanceof Source.Using(List<String> names, String alias) && alias != null) {
            tables = tables.plus(FromNamespace.of(alias, columns.subList(0, names.size())));
        }
        return left.joined(right, plan, new FromNamespace(tables.tables(), columns));
    }

    /** Whether the engine takes the conditions of a left join only as a filter of its right side. */
    private static boolean mustFilter(Plan.Join join) {
        return join.type() == JoinType.LEFT
                && !join.on().isEmpty()
                && (join.isLateral()
                        || join.on().stream().anyMatch(each -> isUnjoinable(each, join.left(), join.right())));
    }

    /** A subquery may stand in a test of the right side alone, or in a comparison if it uses only one side. */
    private static boolean isUnjoinable(Expr condition, Plan left, Plan right) {
        if (!condition.contains(Expr.Subquery.class::isInstance)) {
            return false;
        } else if (Comparison.of(condition).isPresent()) {
            return condition.children().stream().anyMatch(operand -> uses(operand, left) && uses(operand, right));
        }
        return uses(condition, left) || !uses(condition, right);
    }

    private static boolean uses(Expr value, Plan side) {
        return !Collections.disjoint(Plan.slotsReadBy(List.of(value)), side.slots());
    }

    private static Plan filtered(Plan rows, List<Expr> conditions) {
        return Plan.Select.of(
                rows,
                conditions,
                rows.slots().stream()
                        .map(slot -> new Plan.Projection(slot, slot))
                        .toList());
    }

    /** The columns of a join by USING, whose conditions it adds to {@code on}. */
    private List<NamedValue> merge(
            JoinType type, FromNamespace left, FromNamespace right, List<String> names, List<Expr> on) {
        List<NamedValue> columns = new ArrayList<>();
        for (String name : names) {
            if (Collections.frequency(names, name) > 1) {
                throw new PgException(
                        SqlState.DUPLICATE_COLUMN,
                        "column name \"" + name + "\" appears more than once in USING clause");
            }
            NamedValue first = shared(left, name, "left");
            NamedValue second = shared(right, name, "right");
            List<Expr> both = List.of(analysis.closed.checked(first.value()), analysis.closed.checked(second.value()));
            on.add(analysis.expressions(Scope.TOP).equalIn("USING", first.value(), second.value()));
            SqlType common = Coercion.common(functions, "JOIN/USING", both).plain();
            int modifier = first.modifier() == second.modifier()
                            && first.value()
                                    .type()
                                    .plain()
                                    .equals(second.value().type().plain())
                    ? first.modifier()
                    : -1;
            Predicate<NamedValue> needsCast = side ->
                    side.modifier() != modifier || !side.value().type().plain().equals(common);
            // An inner join shows the side that needs no cast, whose equal value may print otherwise.
            boolean fromRight = type == JoinType.RIGHT
                    || (type == JoinType.INNER && needsCast.test(first) && !needsCast.test(second));
            Expr merged = type == JoinType.FULL
                    ? Choices.coalesce(functions, both)
                    : Casts.explicit(functions, fromRight ? second.value() : first.value(), common);
            Supplier<Folding> folding = type == JoinType.FULL
                    ? () -> first.folding().get().padded()
                    : () -> (fromRight ? second : first).folding().get().doubted();
            NamedValue shown = fromRight ? second : first;
            columns.add(new NamedValue(
                    name,
                    merged,
                    modifier,
                    folding,
                    type == JoinType.FULL || needsCast.test(shown) ? Optional::empty : shown.origin(),
                    first.hidden() && second.hidden()));
        }

        Stream.concat(left.columns().stream(), right.columns().stream())
                .filter(column -> !names.contains(column.name()))
                .forEach(columns::add);
        return columns;
    }

    private static NamedValue shared(FromNamespace side, String name, String which) {
        return FromNamespace.find(side.columns(), name)
                .orElseThrow(() -> new PgException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"" + name + "\" specified in USING clause does not exist in " + which + " table"));
    }

    /** The name of a built-in function's one OUT parameter. */
    private static Optional<String> resultName(String function) {
        return function.equals("pg_partition_ancestors")
                ? Optional.of("relid")
                : Optional.of("value").filter(_ -> function.matches("jsonb?_array_elements.*"));
    }
}
