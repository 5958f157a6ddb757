package io.tidewater.query.system;

import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.query.system.CatalogRows.Part;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Describes what one user's views depend on. By that pg_dump orders them, and leaves out those that it could not restore. */
final class ViewDependencies {
    private final List<SourceView> views;
    private final Set<QualifiedName> types;
    private final Predicate<SourceView> isShown;
    private final Map<Long, TableSchema> tables = new HashMap<>();

    /** Of tables and views, by their oids at the source. */
    private final Map<Long, Integer> ids = new HashMap<>();

    /**
     * @param types those of the source's own that the catalog has
     * @param isShown whether the user may see a view's text
     */
    ViewDependencies(
            List<TableSchema> readable,
            List<SourceView> views,
            Set<QualifiedName> types,
            Predicate<SourceView> isShown) {
        this.isShown = isShown;
        this.views = views;
        this.types = types;
        readable.forEach(table -> SourceView.oidOf(table).ifPresent(oid -> tables.put(oid, table)));
        tables.forEach((oid, table) -> ids.put(oid, table.id()));
        views.forEach(view -> ids.put(view.oid(), view.id()));
    }

    void addRules(SystemRows out) {
        views.forEach(view -> out.add()
                .with("oid", ruleOid(view))
                .with("rulename", "_RETURN")
                .with("ev_class", Part.TABLE.oid(view.id()))
                .with("ev_type", '1')
                .with("ev_enabled", 'O')
                .with("is_instead", true));
    }

    void addDependencies(SystemRows out) {
        unrestorable().forEach(view -> OwnExtension.addMember("pg_class", Part.TABLE.oid(view.id()), out));
        for (SourceView view : views) {
            for (SourceView.Input input : inputs(view)) {
                Integer id = ids.get(input.oid());
                if (id != null) {
                    add(view, "pg_class", Part.TABLE.oid(id), out);
                }
                TableSchema table = tables.get(input.oid());
                if (table != null && mayGroupByKey(view, input, table)) {
                    add(view, "pg_constraint", Part.CONSTRAINT.oid(table), out);
                }
            }
        }
    }

    List<SourceView> unrestorable() {
        Set<Long> whole = selfContained();
        return views.stream().filter(view -> !whole.contains(view.oid())).toList();
    }

    /** The source's oids of the relations that need nothing but each other. */
    private Set<Long> selfContained() {
        Set<Long> whole = new HashSet<>(ids.keySet());
        views.stream().filter(this::isIncomplete).forEach(view -> whole.remove(view.oid()));
        for (boolean shrunk = true; shrunk; ) {
            shrunk = false;
            for (SourceView view : views) {
                if (inputs(view).stream().anyMatch(input -> !whole.contains(input.oid()))) {
                    shrunk |= whole.remove(view.oid());
                }
            }
        }
        return whole;
    }

    private boolean isIncomplete(SourceView view) {
        return inputs(view).stream().anyMatch(this::lacksColumn)
                || !isShown.test(view)
                || view.definition()
                        .flatMap(SourceView.Definition::query)
                        .filter(this::lacksType)
                        .isPresent()
                || view.definition()
                        .filter(it -> it.omission().isPresent()
                                || it.ownRoutine().isPresent()
                                || !it.calls().isEmpty())
                        .isPresent();
    }

    /** The source prints a cast with {@code ::}, and a type that is not built in with its schema. */
    private boolean lacksType(String query) {
        List<Token> tokens = query.contains("::") ? Lexer.tokenize(query) : List.of();
        return IntStream.range(0, tokens.size() - 3)
                .filter(i -> tokens.get(i).isSymbol("::") && tokens.get(i + 2).isSymbol("."))
                .mapToObj(i -> new QualifiedName(
                        tokens.get(i + 1).text(), tokens.get(i + 3).text()))
                .anyMatch(name -> !types.contains(name) && !comesWithOthers(name));
    }

    /** Whether every database has the type, or it is that of a relation's rows. */
    private boolean comesWithOthers(QualifiedName name) {
        return name.schema().matches("pg_catalog|information_schema")
                || tables.values().stream()
                        .anyMatch(table -> name.equals(new QualifiedName(table.namespace(), table.name())))
                || views.stream()
                        .anyMatch(view -> name.equals(new QualifiedName(
                                view.heading().namespace(), view.heading().name())));
    }

    private boolean lacksColumn(SourceView.Input input) {
        TableSchema table = tables.get(input.oid());
        return table != null && !CatalogRows.hasColumns(table, usedColumns(input));
    }

    private static List<Integer> usedColumns(SourceView.Input input) {
        return input.columns().stream()
                .filter(SourceView.InputColumn::used)
                .map(SourceView.InputColumn::number)
                .toList();
    }

    /** The source does not tell. A needless dependency only moves the view to the end of a dump. */
    private static boolean mayGroupByKey(SourceView view, SourceView.Input input, TableSchema table) {
        List<Integer> used = usedColumns(input);
        return table.hasSourceKey()
                && table.keyColumnIds().stream().allMatch(id -> used.contains(Column.place(id)))
                && view.definition()
                        .flatMap(SourceView.Definition::query)
                        .orElse("")
                        .contains("GROUP BY");
    }

    private static List<SourceView.Input> inputs(SourceView view) {
        return view.definition().map(SourceView.Definition::inputs).orElse(List.of());
    }

    /** A view has no constraint, so its rule takes that id. */
    private static long ruleOid(SourceView view) {
        return Part.CONSTRAINT.oid(view.id());
    }

    private static void add(SourceView view, String catalog, long oid, SystemRows out) {
        Dependencies.add("pg_rewrite", ruleOid(view), catalog, oid, 'n', out);
    }
}
