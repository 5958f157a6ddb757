package io.tidewater.companion.schema;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static io.tidewater.pgsql.lexer.Quoting.identifier;
import static io.tidewater.pgsql.lexer.Quoting.literal;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.table.schema.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The source's tables and views. Each is a view with {@code security_barrier} over a foreign table, so PostgreSQL asks the
 * mirror for the columns that it needs and with simple conditions, but never for a join, an order or an aggregate.
 *
 * <p>The mirror checks each such scan as it does any query, so nothing here has to guard rows.
 */
final class RelationDeclarations {
    private record Attribute(int id, int number, String name, SqlType type, int modifier, long collation) {}

    private final Excerpt excerpt;
    private final boolean pushesConditions;
    private final Set<String> found = new HashSet<>();
    private final Set<ObjectName> unreadable = new HashSet<>();
    private final Set<ObjectName> ownViews = new HashSet<>();
    private final Set<String> sharded = new HashSet<>();
    private final Set<String> partitioned = new HashSet<>();
    private final Map<String, List<Relation.Excluded>> excluded = new HashMap<>();
    private final Set<String> xmlColumns = new HashSet<>();
    private final Map<String, PgException> unusableColumns = new TreeMap<>();

    RelationDeclarations(Excerpt excerpt, boolean pushesConditions) {
        this.pushesConditions = pushesConditions;
        this.excerpt = excerpt;
    }

    boolean has(String name) {
        return found.contains(name);
    }

    boolean isUnreadable(ObjectName name) {
        return unreadable.contains(name);
    }

    boolean isOwnView(ObjectName name) {
        return ownViews.contains(name);
    }

    /** The refusal of a column that some text names, and whose type the companion lacks. It counts as text there. */
    Optional<PgException> namedUnusableColumn() {
        return Maps.filterKeys(unusableColumns, excerpt::hasWord).values().stream()
                .findFirst();
    }

    private Catalog catalog() {
        return excerpt.source.catalog();
    }

    Optional<Declaration> of(ObjectName name) {
        try {
            catalog().requireGrant(name.schema(), name.name());
            return find(name).map(relation -> declare(name, relation));
        } catch (PgException e) {
            if (e.state() == SqlState.QUERY_CANCELED) {
                throw e;
            }
            found.add(name.name());
            unreadable.add(name);
            excerpt.refuse(name, e);
            return Optional.of(new Declaration(
                    "CREATE TYPE %s AS (); SELECT %s.make_shell(%s)"
                            .formatted(name.quoted(), ObjectName.OWN_SCHEMA, literal(name.quoted())),
                    Set.of()));
        }
    }

    private Optional<Relation> find(ObjectName name) {
        Optional<Relation.Partition> partition = catalog().partition(name.schema(), name.name(), Actor.SESSION);
        Relation.Name whole =
                partition.map(Relation.Partition::table).orElseGet(() -> new Relation.Name(name.schema(), name.name()));
        Optional<Relation> relation = catalog().relation(whole.schema(), whole.name());
        if (relation.orElse(null) instanceof Relation.Table table
                && catalog().isPartitioned(table)
                && partition.filter(Relation.Partition::leaf).isEmpty()) {
            partitioned.add(name.name());
        }
        return relation;
    }

    private Declaration declare(ObjectName name, Relation relation) {
        found.add(name.name());
        if (!catalog().shardsOf(relation).isEmpty()) {
            sharded.add(name.name());
        }
        if (!excerpt.source.functions().isMirrored(relation)) {
            throw PgException.unsupported("reading %s in a statement that needs the companion".formatted(name.sql()));
        }
        try {
            excerpt.source.describe().accept("SELECT 1 FROM " + name.quoted());
        } catch (PgException e) {
            if (e.state() == SqlState.FEATURE_NOT_SUPPORTED && relation instanceof Relation.SourceView view) {
                return computed(name, view).orElseThrow(() -> e);
            }
            throw e;
        }
        if (relation instanceof Relation.SourceView view && mayHaveOwnCollation(view)) {
            return computed(name, view)
                    .orElseThrow(() -> Relation.SourceView.refusal(
                            view.name(), "the companion cannot tell the collations of its columns"));
        }
        if (relation instanceof Relation.OwnView && mayHaveOwnCollation(relation)) {
            throw Relation.SourceView.refusal(name.name(), "the companion cannot tell the collations of its columns");
        }
        if (catalog().isOwn(relation)) {
            ownViews.add(name);
        }
        return scanned(name, relation);
    }

    private Declaration scanned(ObjectName name, Relation relation) {
        Set<ObjectName> needs = new HashSet<>();
        List<Attribute> attributes = attributes(name, relation);
        if (relation instanceof Relation.SourceView view) {
            excerpt.domains.addColumnsOf(name, view, excerpt.source.database());
        }
        List<String> columns = new ArrayList<>();
        Set<String> closed = new HashSet<>(closedColumns(name, relation));
        for (Attribute column : attributes) {
            Optional<String> type = excerpt.types
                    .spell(column.type, column.modifier, needs)
                    .filter(_ -> !hasFormerLabels(name, column));
            if (type.isEmpty()) {
                closed.add(column.name);
                PgException refusal =
                        PgException.unsupported("the column %s.%s of type %s in a statement that needs the companion"
                                .formatted(name.name(), column.name, column.type));
                unusableColumns.put(column.name, refusal);
                excerpt.refuse(name, refusal);
            } else if (column.type.scalar().identity() == PrintedType.XML) {
                xmlColumns.add(column.name);
            }
            columns.add(identifier(column.name) + " "
                    + type.map(it -> it + collation(column, needs)).orElse("text"));
        }
        List<String> key = attributes.stream()
                .filter(column -> relation instanceof Relation.Table table
                        && table.primaryKey().contains(column.id)
                        && catalog().shardsOf(table).isEmpty())
                .map(Attribute::name)
                .toList();
        excerpt.order.add(
                name,
                Collections.disjoint(key, closed) ? key : List.of(),
                attributes.stream()
                        .filter(column -> !closed.contains(column.name))
                        .collect(toImmutableMap(Attribute::name, Attribute::type)),
                !(relation instanceof Relation.Table));
        String sql = """
                CREATE FOREIGN TABLE %1$s (%2$s) SERVER mirror OPTIONS (schema_name %3$s, table_name %4$s);
                CREATE VIEW %5$s WITH (security_barrier) AS TABLE %1$s %6$s;
                """.formatted(
                        ObjectName.OWN_SCHEMA + "." + identifier(name.scanned()),
                        String.join(", ", columns),
                        literal(name.schema()),
                        literal(name.name()),
                        name.quoted(),
                        pushesConditions ? "" : "OFFSET 0");
        return new Declaration(
                sql
                        + grant(name, Lists.transform(attributes, Attribute::name), closed)
                        + key(name, relation, attributes),
                needs);
    }

    /** A feed or a history keeps the labels that an enum had when each row was written. */
    private boolean hasFormerLabels(ObjectName relation, Attribute column) {
        return (relation.name().endsWith("$changes") || relation.name().endsWith("$history"))
                && column.type.scalar().is(Kind.ENUM)
                && !catalog().formerLabels(column.type.scalar()).isEmpty();
    }

    private Set<String> closedColumns(ObjectName name, Relation relation) {
        Set<String> closed = catalog().closedColumns(relation, Actor.SESSION);
        if (!closed.isEmpty()) {
            excerpt.refuse(
                    name,
                    new PgException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "permission denied for %s %s"
                                    .formatted(relation instanceof Relation.Table ? "table" : "view", name.name())));
        }
        return closed;
    }

    private static String grant(ObjectName name, List<String> columns, Set<String> closed) {
        String open = columns.stream()
                .filter(column -> !closed.contains(column))
                .map(Quoting::identifier)
                .collect(joining(", "));
        return open.isEmpty() && !closed.isEmpty()
                ? ""
                : "GRANT SELECT %s ON %s TO PUBLIC;".formatted(closed.isEmpty() ? "" : "(" + open + ")", name.quoted());
    }

    private static String key(ObjectName name, Relation relation, List<Attribute> attributes) {
        if (!(relation instanceof Relation.Table table)
                || table.primaryKey().isEmpty()
                || table.primaryKey().contains(TableSchema.SHARD.id())) {
            return "";
        }
        List<Integer> ids = Lists.transform(attributes, Attribute::id);
        String places = table.primaryKey().stream()
                .map(id -> Integer.toString(ids.indexOf(id) + 1))
                .collect(joining(","));
        return "SELECT %s.add_key(%s, '{%s}')".formatted(ObjectName.OWN_SCHEMA, literal(name.quoted()), places);
    }

    private String collation(Attribute column, Set<ObjectName> needs) {
        if (!column.type.isCollatable() || column.collation == column.type.defaultCollation()) {
            return "";
        }
        ObjectName name = excerpt.collations.withId(column.collation);
        excerpt.need(name, needs);
        return " COLLATE " + name.quoted();
    }

    private List<Attribute> attributes(ObjectName name, Relation relation) {
        if (!(relation instanceof Relation.Table table)) {
            return (relation instanceof Relation.OwnView own
                            ? catalog().columnsOf(own)
                            : ((Relation.SourceView) relation).columns())
                    .stream()
                            .map(column -> new Attribute(
                                    0,
                                    0,
                                    column.name(),
                                    column.type(),
                                    column.modifier(),
                                    column.type().defaultCollation()))
                            .toList();
        }
        excluded.merge(
                name.name(),
                catalog().excludedColumns(table),
                (some, more) -> Stream.concat(some.stream(), more.stream()).toList());
        table.columns().stream()
                .filter(Relation.Attribute::domain)
                .forEach(column -> excerpt.domains.add(name, column.name()));
        List<Attribute> all = new ArrayList<>();
        boolean isSharded = !catalog().shardsOf(table).isEmpty();
        table.columns().stream()
                .filter(column -> !(isSharded && column.id() == TableSchema.SHARD.id()))
                .forEach(column -> all.add(new Attribute(
                        column.id(),
                        column.number(),
                        column.name(),
                        column.declared(),
                        modifier(table, column.name(), column.declared()),
                        column.collation())));
        for (Relation.Computed column : catalog().computedColumns(table)) {
            all.removeIf(stored -> stored.name.equals(column.name()));
            all.add(new Attribute(
                    column.id(),
                    column.id(),
                    column.name(),
                    column.type(),
                    modifier(table, column.name(), column.type()),
                    column.type().defaultCollation()));
            all.sort(Comparator.comparingInt(Attribute::number));
        }
        return all;
    }

    /** As the source declared it. The dialect's types keep only the modifiers that its queries need. */
    private int modifier(Relation.Table table, String column, SqlType type) {
        return catalog()
                .origin(table, column)
                .map(Field.Origin::modifier)
                .filter(modifier -> modifier >= 0)
                .orElse(type.modifier());
    }

    private boolean mayHaveOwnCollation(Relation relation) {
        return switch (relation) {
            case Relation.Table table ->
                table.columns().stream()
                        .anyMatch(column -> column.type().isCollatable()
                                && column.collation() != column.type().defaultCollation());
            case Relation.SourceView view ->
                view.sql().contains(" COLLATE ") || inputs(view).anyMatch(this::mayHaveOwnCollation);
            case Relation.OwnView view ->
                Ascii.toLowerCase(view.sql()).contains("collate")
                        || view.inputs().stream()
                                .flatMap(input ->
                                        catalog()
                                                .relation(
                                                        input.meant().schema(),
                                                        input.meant().name())
                                                .stream())
                                .anyMatch(this::mayHaveOwnCollation);
            case Relation.View _ -> true;
        };
    }

    private Stream<Relation> inputs(Relation.SourceView view) {
        return view.inputs().stream()
                .flatMap(input ->
                        catalog().relation(input.now().schema(), input.now().name()).stream());
    }

    /** The companion reads only as the user. So it can compute a view only from inputs of which that reads what the view's owner does. */
    private Optional<Declaration> computed(ObjectName name, Relation.SourceView view) {
        catalog().requireSchema(name.schema(), name.name(), Actor.SESSION);
        excerpt.source.requireViewCoexistence().accept(view);
        Set<String> closed = closedColumns(name, view);
        SqlText query = SqlText.of(view.sql());
        if (ClosedNames.firstIn(query).isPresent()
                || BoundNames.haveChanged(query, view.inputs(), view.calls(), excerpt.source.functions())
                || !(view.invoker()
                        || inputs(view)
                                .allMatch(input -> readsAlike(input, catalog().ownerOf(view))))) {
            return Optional.empty();
        }
        excerpt.domains.addColumnsOf(name, view, excerpt.source.database());
        Set<ObjectName> needs = excerpt.read(query, catalog());
        List<String> columns = Lists.transform(view.columns(), ResultColumn::name);
        String sql = "CREATE VIEW %s (%s) WITH (security_invoker, security_barrier = %s) AS %s;"
                .formatted(
                        name.quoted(),
                        columns.stream().map(Quoting::identifier).collect(joining(", ")),
                        view.barrier(),
                        query.forCompanion());
        return Optional.of(new Declaration(sql + grant(name, columns, closed), needs))
                .filter(_ -> areReadable(view.inputs()));
    }

    boolean areReadable(List<Relation.Bound> inputs) {
        return inputs.stream()
                .noneMatch(input -> unreadable.contains(
                        ObjectName.type(input.now().schema(), input.now().name())));
    }

    private boolean readsAlike(Relation input, Actor owner) {
        try {
            return Stream.of(owner, Actor.SESSION)
                    .allMatch(reader -> catalog().closedColumns(input, reader).isEmpty()
                            && !(input instanceof Relation.Table table
                                    && catalog().rowSecurity(table, reader).isPresent()));
        } catch (PgException _) {
            return false;
        }
    }

    /** Declines wherever the difference between such a view and the source's table might show. */
    void check(List<SqlText> texts) {
        if (!sharded.isEmpty() && excerpt.hasWord(TableSchema.SHARD.name())) {
            throw new Declined("its tables have no column " + TableSchema.SHARD.name());
        }
        for (SqlText definition : texts.subList(1, texts.size())) {
            definition.words().forEach(index -> {
                if (sharded.contains(definition.at(index).text())) {
                    throw new Declined("a view or function of the shards would read %s across them"
                            .formatted(definition.at(index).text()));
                }
            });
        }
        if (xmlColumns.stream().anyMatch(excerpt::hasWord)
                && Stream.of("text", "varchar", "char", "character", "bpchar", "xmlserialize")
                        .anyMatch(excerpt::hasWord)) {
            throw new Declined("a column of type xml may be cast to text, which at the source keeps its declaration");
        }
        for (SqlText text : texts) {
            text.words().forEach(index -> {
                String word = text.at(index).text();
                int start = text.qualifier(index).isPresent() ? index - 2 : index;
                if (partitioned.contains(word)
                        && text.isKeyword(start - (text.at(start - 1).isSymbol("(") ? 2 : 1), "only")) {
                    throw new Declined("ONLY leaves out the partitions of " + word);
                }
                int alias = text.isKeyword(index + 1, "as") ? index + 2 : index + 1;
                boolean renamesColumns = text.at(alias).isIdentifier()
                        && !Quoting.isReserved(text.at(alias).text())
                        && text.isCall(alias);
                for (Relation.Excluded column : excluded.getOrDefault(word, List.of())) {
                    if (renamesColumns || excerpt.hasWord(column.name()) || excerpt.hasWord("natural")) {
                        throw new Declined(
                                "the statement may mean the excluded column \"%s\"".formatted(column.name()));
                    }
                }
            });
        }
    }
}
