package io.tidewater.query.system;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.table.access.Definitions;
import io.tidewater.table.access.RelationAccess;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.GeneratedColumn;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.shard.Likeness;
import io.tidewater.table.shard.Shards;
import io.tidewater.table.source.SourceScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Lets the first shard's views, functions and domains stand for those of all, as long as each has the same. They must be so at the read's
 * position, and for a user other than the owner also in the newest record, whose definitions decide who reads what.
 */
final class ShardDefinitions {
    private final List<SourceScope> shards;
    private final MirroredViews views;
    private final Supplier<SourceAccess> atPosition;
    private final Map<Long, TableSchema> tables = new HashMap<>();

    ShardDefinitions(List<TableSchema> united, Attributes database, MirroredViews views) {
        this.views = views;
        shards = Shards.of(database);
        atPosition = Suppliers.memoize(() -> SourceAccess.of(database));
        united.forEach(table -> Shards.oids(table).forEach(oid -> tables.put(oid, table)));
    }

    List<String> names() {
        return Lists.transform(shards, SourceScope::name);
    }

    /** That of an object with this oid. */
    String nameOf(long oid) {
        return shardOf(oid).name();
    }

    private SourceScope shardOf(long oid) {
        return shards.stream()
                .filter(it -> it.number() == SourceScope.ofOid(oid))
                .findAny()
                .orElseThrow();
    }

    /** Whether a view or function is one of the first shard's. */
    boolean has(long oid) {
        return !shards.isEmpty() && SourceScope.ofOid(oid) == 0;
    }

    void requireAlike(SourceView view, Rights rights) {
        String what = "view \"%s\"".formatted(view.heading().name());
        for (SourceAccess record : records(view.oid(), rights)) {
            record.definitions().view(view.oid()).map(Likeness::of).ifPresent(first -> {
                for (SourceScope shard : further()) {
                    Likeness other = equalOf(first, shard, record).orElseThrow(() -> difference(what, shard));
                    requireOneOwner(
                            what, first, other, oid -> record.relation(oid).map(RelationAccess::owner), record);
                }
            });
        }
    }

    /** Any of its name might be chosen in its place, so all must be alike. Returns its oids in the other shards. */
    List<Long> requireAlike(long function, String name, Rights rights) {
        String what = "function " + name;
        List<Long> others = new ArrayList<>();
        for (SourceAccess record : records(function, rights)) {
            others.clear();
            List<SourceFunction> all = record.definitions().functions(name).stream()
                    .filter(it -> has(it.oid()))
                    .toList();
            for (SourceScope shard : further()) {
                if (record.likenesses()
                                .named(shard.number(), Likeness.Kind.FUNCTION, name)
                                .size()
                        != all.size()) {
                    throw difference(what, shard);
                }
                for (SourceFunction overload : all) {
                    Likeness first = Likeness.of(overload);
                    Likeness other = equalOf(first, shard, record).orElseThrow(() -> difference(what, shard));
                    if (overload.sql().filter(SourceFunction.Sql::definer).isPresent()) {
                        requireOneOwner(
                                what,
                                first,
                                other,
                                oid -> record.function(oid).map(SourceAccess.Function::owner),
                                record);
                    }
                    if (overload.oid() == function) {
                        others.add(other.oid());
                    }
                }
            }
        }
        return others;
    }

    void requireAlike(String schema, String name, SourceDomain domain, SourceAccess record) {
        Likeness first = Likeness.of(Quoting.identifier(schema) + "." + Quoting.identifier(name), domain);
        SourceAccess known = record.exists() ? record : atPosition.get();
        further().stream()
                .filter(shard -> !known.isOnlyFurther(schema)
                        && equalOf(first, shard, known).isEmpty())
                .forEach(shard -> {
                    throw difference("domain " + name, shard);
                });
    }

    private List<SourceAccess> records(long oid, Rights rights) {
        if (!has(oid) || shards.size() == 1) {
            return List.of();
        }
        return rights.grants().owner() || rights.access().definitions().equals(Definitions.NONE)
                ? List.of(atPosition.get())
                : List.of(atPosition.get(), rights.access());
    }

    private List<SourceScope> further() {
        return shards.stream().skip(1).toList();
    }

    private static Optional<Likeness> equalOf(Likeness first, SourceScope shard, SourceAccess record) {
        return record.likenesses().named(shard.number(), first.kind(), first.name()).stream()
                .filter(it -> it.schema().equals(first.schema()) && it.digest().equals(first.digest()))
                .findAny();
    }

    private void requireOneOwner(
            String what, Likeness first, Likeness other, LongFunction<Optional<Long>> owners, SourceAccess record) {
        LongFunction<Optional<String>> names = oid ->
                owners.apply(oid).flatMap(record::role).map(it -> it.role().name());
        if (!names.apply(first.oid()).equals(names.apply(other.oid()))) {
            throw difference("the owner of " + what, shardOf(other.oid()));
        }
    }

    private PgException difference(String what, SourceScope shard) {
        return new PgException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "%s is not the same in %s and %s".formatted(what, shards.getFirst(), shard))
                .withHint("It can be used once all shards define it alike, and unless it asks their catalogs.");
    }

    /** A text that another shard has printed, with the oids and numbers that the mirror knows. What it lacks keeps its own. */
    SourceView.Definition inFirstTerms(SourceView.Definition text, SourceAccess record) {
        return new SourceView.Definition(
                text.query(),
                text.omission(),
                text.inputs().stream().map(input -> inFirstTerms(input, record)).toList(),
                text.calls().stream().map(call -> inFirstTerms(call, record)).toList(),
                text.ownRoutine());
    }

    private SourceView.Input inFirstTerms(SourceView.Input input, SourceAccess record) {
        TableSchema table = tables.get(input.oid());
        if (table == null) {
            long oid = record.likenesses()
                    .of(input.oid())
                    .flatMap(view -> views.find(new QualifiedName(view.schema(), view.name())))
                    .map(SourceView::oid)
                    .orElse(input.oid());
            return new SourceView.Input(oid, input.namespace(), input.name(), input.columns(), input.whole());
        }
        long first = SourceView.oidOf(table).orElseThrow();
        if (first == input.oid()) {
            return input;
        }
        List<SourceView.InputColumn> columns = input.columns().stream()
                .map(column -> new SourceView.InputColumn(
                        table.sourceColumns().stream()
                                .filter(it -> Shards.number(it, input.oid()) == column.number())
                                .map(Column::number)
                                .findAny()
                                .or(() -> GeneratedColumn.of(table.attributes()).stream()
                                        .filter(it -> it.name().equals(column.name()))
                                        .map(GeneratedColumn::id)
                                        .findAny())
                                .orElse(-column.number()),
                        column.name(),
                        column.used()))
                .toList();
        return new SourceView.Input(first, input.namespace(), input.name(), columns, input.whole());
    }

    private SourceFunction.Ref inFirstTerms(SourceFunction.Ref call, SourceAccess record) {
        if (has(call.oid())) {
            return call;
        }
        SourceScope shard = shardOf(call.oid());
        return record.likenesses().of(call.oid()).stream()
                .flatMap(other -> record.definitions().functions(other.name()).stream()
                        .filter(it -> has(it.oid())
                                && equalOf(Likeness.of(it), shard, record).equals(Optional.of(other))))
                .map(it -> new SourceFunction.Ref(it.oid(), call.namespace(), call.name()))
                .findAny()
                .orElseThrow(() -> difference("function " + call.name(), shard));
    }
}
