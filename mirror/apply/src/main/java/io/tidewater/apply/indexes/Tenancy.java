package io.tidewater.apply.indexes;

import io.tidewater.apply.indexes.PolicyTerms.Field;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.index.IndexRequest;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Ancestor;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** How each table's rows find their tenant, as the source's policies tell. */
final class Tenancy {
    private static final int MOST_ANCESTORS = 4;

    private final Map<Long, TableSchema> tables = new LinkedHashMap<>();
    private final Map<Long, List<PolicyTerms>> policies = new HashMap<>();

    private Tenancy(SourceAccess access, List<TableSchema> schemas) {
        schemas.forEach(table -> SourceView.oidOf(table).ifPresent(oid -> tables.put(oid, table)));
        for (long oid : tables.keySet()) {
            policies.put(
                    oid,
                    access.relation(oid).stream()
                            .flatMap(relation -> relation.policies().stream())
                            .flatMap(policy -> policy.condition().stream())
                            .flatMap(condition -> condition.query().stream()
                                    .map(text -> PolicyTerms.of(oid, text, condition.inputs())))
                            .toList());
        }
    }

    /** The index that each table with such a policy needs, and each on its way to the tenant. */
    static List<IndexRequest> of(SourceAccess access, List<TableSchema> tables) {
        var tenancy = new Tenancy(access, tables);
        return withAncestors(tenancy.tables.keySet().stream()
                .flatMap(oid -> tenancy.way(List.of(oid), List.of()).stream())
                .toList());
    }

    /** One for each column, and a table's own policy has the say. */
    private static List<IndexRequest> withAncestors(List<IndexRequest> own) {
        Map<List<Integer>, IndexRequest> byColumn = new LinkedHashMap<>();
        own.forEach(want -> byColumn.put(List.of(want.tableId(), want.columnId()), want));
        for (IndexRequest want : own) {
            List<Ancestor> way = want.ancestors();
            for (int i = 0; i < way.size(); i++) {
                Ancestor step = way.get(i);
                byColumn.putIfAbsent(
                        List.of(step.tableId(), step.nextColumnId()),
                        IndexRequest.want(step.tableId(), step.nextColumnId(), List.of())
                                .under(way.subList(i + 1, way.size())));
            }
        }
        return List.copyOf(byColumn.values());
    }

    /**
     * A column of its own is better than any parent.
     *
     * @param path the tables on the way so far, which ends with the one in question
     * @param outer the condition that has led here, which may go on from here too
     */
    private Optional<IndexRequest> way(List<Long> path, List<PolicyTerms> outer) {
        long oid = path.getLast();
        List<PolicyTerms> conditions = Stream.concat(outer.stream(), policies.getOrDefault(oid, List.of()).stream())
                .toList();
        return conditions.stream()
                .flatMap(terms -> terms.pinned().stream())
                .filter(field -> field.tableOid() == oid)
                .flatMap(field -> on(field).stream())
                .findFirst()
                .or(() -> conditions.stream()
                        .filter(_ -> path.size() <= MOST_ANCESTORS)
                        .flatMap(terms -> terms.joins().stream()
                                .filter(join -> join.from().tableOid() == oid
                                        && !path.contains(join.to().tableOid()))
                                .flatMap(join -> through(join, path, terms).stream()))
                        .findFirst());
    }

    private Optional<IndexRequest> through(PolicyTerms.Join join, List<Long> path, PolicyTerms terms) {
        List<Long> longer =
                Stream.concat(path.stream(), Stream.of(join.to().tableOid())).toList();
        return way(longer, List.of(terms))
                .flatMap(parent -> on(join.to())
                        .map(joined -> new Ancestor(parent.tableId(), joined.columnId(), parent.columnId()))
                        .flatMap(step -> on(join.from())
                                .map(child -> child.under(Stream.concat(Stream.of(step), parent.ancestors().stream())
                                        .toList()))));
    }

    /** Empty unless the column is mirrored. */
    private Optional<IndexRequest> on(Field field) {
        return Optional.ofNullable(tables.get(field.tableOid()))
                .flatMap(table -> table.columns().stream()
                        .filter(column -> !column.isUnshared() && column.number() == field.number())
                        .findFirst()
                        .map(column -> IndexRequest.want(table.id(), column.id(), List.of())));
    }
}
