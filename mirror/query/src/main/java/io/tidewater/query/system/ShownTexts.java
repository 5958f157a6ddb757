package io.tidewater.query.system;

import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.query.view.StoredView;
import io.tidewater.table.access.Rights;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.schema.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Which definitions the catalog shows to a user: those that name only the relations and columns which it lists. */
final class ShownTexts {
    private static final long FIRST_OWN_OID = 16384;

    private final RelationNamespace namespace;
    private final Rights rights;
    private final Map<Long, PrivilegeRows.Partial> partial;

    /** The ids of the listed tables and views, by their oids at the source. A partition has its table's. */
    private final Map<Long, Integer> ids = new HashMap<>();

    private final Map<QualifiedName, Integer> idsByName = new HashMap<>();

    /** @param partial see {@link PrivilegeRows#partialRelations} */
    ShownTexts(
            RelationNamespace namespace,
            Rights rights,
            List<TableSchema> tables,
            List<SourceView> views,
            Map<Long, PrivilegeRows.Partial> partial) {
        this.namespace = namespace;
        this.rights = rights;
        this.partial = partial;
        for (TableSchema table : tables) {
            SourceView.oidOf(table).ifPresent(oid -> ids.put(oid, table.id()));
            idsByName.put(new QualifiedName(table.namespace(), table.name()), table.id());
        }
        for (SourceView view : views) {
            ids.put(view.oid(), view.id());
            idsByName.put(
                    new QualifiedName(view.heading().namespace(), view.heading().name()), view.id());
        }
        namespace.own().views(rights.grants()).forEach(view -> idsByName.put(OwnViews.nameOf(view), view.id()));
        namespace.own().tables(rights).forEach(table -> idsByName.put(OwnViews.nameOf(table), table.id()));
        namespace.partitions().stream()
                .filter(each -> each.isOpenTo(rights) && rights.allows(each.table(), Rights.Use.QUERY))
                .forEach(each -> ids.put(each.source().oid(), each.table().id()));
    }

    /** The names of the columns of a table or view that the user may not read, by their numbers. */
    Map<Integer, String> closedOf(int id) {
        PrivilegeRows.Partial part = partial.get(CatalogRows.Part.TABLE.oid(id));
        return part == null ? Map.of() : part.closed();
    }

    /** That of a policy or a function. */
    boolean shows(SourceView.Definition definition) {
        return definition.inputs().stream()
                .allMatch(input ->
                        isOpen(input) && definition.query().stream().noneMatch(text -> listsClosedColumn(input, text)));
    }

    /** The source completes a list of column aliases with the names of unused columns. */
    private boolean listsClosedColumn(SourceView.Input input, String text) {
        Integer id = ids.get(input.oid());
        Map<Integer, String> closed = id == null ? Map.of() : closedOf(id);
        List<Token> tokens = closed.isEmpty() ? List.of() : Lexer.tokenize(text);
        return IntStream.range(1, tokens.size() - 1)
                .filter(i -> tokens.get(i - 1).isSymbol(",") && tokens.get(i).isIdentifier())
                .filter(i ->
                        tokens.get(i + 1).isSymbol(",") || tokens.get(i + 1).isSymbol(")"))
                .anyMatch(i -> closed.containsValue(tokens.get(i).text()));
    }

    boolean shows(SourceView view) {
        return rights.grants().owner()
                || (closedOf(view.id()).isEmpty() && view.definition().stream().allMatch(this::shows));
    }

    /** A user's view names only what its author could read. */
    boolean shows(StoredView view) {
        return rights.grants().owner()
                || !view.byOwner()
                || view.query().inputs().stream().allMatch(input -> {
                    var name = new QualifiedName(
                            input.meant().schema(), input.meant().name());
                    Integer id = idsByName.get(name);
                    return id != null
                            ? namesNoClosedColumn(id, view.query().sql())
                            : !namespace.own().has(name.schema(), name.name())
                                    && namespace
                                            .rule(name.schema(), name.name())
                                            .apply(rights)
                                            .isEmpty();
                });
    }

    /** The expression of one of its generated columns. */
    boolean shows(TableSchema table, String expression) {
        return namesNoClosedColumn(table.id(), expression);
    }

    private boolean namesNoClosedColumn(int id, String text) {
        Map<Integer, String> closed = closedOf(id);
        return closed.isEmpty()
                || Lexer.tokenize(text).stream()
                        .filter(Token::isIdentifier)
                        .map(Token::text)
                        .noneMatch(closed::containsValue);
    }

    private boolean isOpen(SourceView.Input input) {
        Integer id = ids.get(input.oid());
        return id == null
                ? input.oid() < FIRST_OWN_OID
                : input.columns().stream()
                        .noneMatch(column -> column.used() && closedOf(id).containsKey(column.number()));
    }
}
