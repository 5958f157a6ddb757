package io.tidewater.query.system;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.hash.Hashing;
import io.tidewater.base.Json;
import io.tidewater.base.Work;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.Translator;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.query.view.Origins;
import io.tidewater.query.view.OwnObjects;
import io.tidewater.query.view.OwnRelation;
import io.tidewater.query.view.OwnSchema;
import io.tidewater.query.view.StoredTable;
import io.tidewater.query.view.StoredView;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.SourceAccess;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The mirror's own schemas, views and tables, beside one state of the source's. Any thread may call. */
public final class OwnViews {
    private final RelationNamespace namespace;
    private final OwnObjects objects;
    private final Map<QualifiedName, StoredView> byName;
    private final Map<QualifiedName, StoredTable> tables;
    private final Map<QualifiedName, List<ResultColumn>> columns = new ConcurrentHashMap<>();
    private final Supplier<String> digest;

    OwnViews(RelationNamespace namespace, OwnObjects objects) {
        this.namespace = namespace;
        this.objects = objects;
        byName = Maps.uniqueIndex(
                Stream.concat(
                                objects.views().stream(),
                                objects.tables().stream().flatMap(it -> it.queryAsView().stream()))
                        .iterator(),
                OwnViews::nameOf);
        tables = Maps.uniqueIndex(objects.tables(), OwnViews::nameOf);
        digest = Suppliers.memoize(
                () -> Hashing.sha256().hashBytes(Json.bytes(objects)).toString());
    }

    public boolean areOf(OwnObjects others) {
        return objects.equals(others);
    }

    /** The same for equal objects, in any process. */
    public String digest() {
        return digest.get();
    }

    static QualifiedName nameOf(OwnRelation relation) {
        return new QualifiedName(relation.name().schema(), relation.name().name());
    }

    Optional<StoredView> find(QualifiedName name) {
        return Optional.ofNullable(byName.get(name));
    }

    public boolean has(String schema, String name) {
        var qualified = new QualifiedName(schema, name);
        return byName.containsKey(qualified) || tables.containsKey(qualified);
    }

    public Optional<StoredTable> table(Relation.Name name) {
        return Optional.ofNullable(tables.get(new QualifiedName(name.schema(), name.name())));
    }

    /** The one that a relation of the catalog stands for. */
    public Optional<StoredTable> table(Relation relation) {
        return relation instanceof Relation.Table ? unhiddenTable(QualifiedName.of(relation)) : Optional.empty();
    }

    Optional<StoredTable> unhiddenTable(QualifiedName name) {
        return Optional.ofNullable(tables.get(name)).filter(_ -> !namespace.isAtSource(name.schema(), name.name()));
    }

    /** Those of rows that are computed from a relation of the catalog. */
    public Origins originsOf(Relation relation) {
        Mirrored scanned = namespace.mirrored(relation);
        return table(relation)
                .map(StoredTable::origins)
                .or(() -> namespace
                        .target(QualifiedName.of(relation), SourceAccess.NONE)
                        .filter(_ -> scanned == null ? relation instanceof Relation.SourceView : scanned.isTable())
                        .map(target -> new Origins(
                                List.of(new Origins.Origin(
                                        target.id(), new Relation.Name(relation.schema(), relation.name()))),
                                false)))
                .orElse(new Origins(List.of(), true));
    }

    /**
     * A user's table is that user's alone, unless it is granted by name. And a grant lifts no policy or privilege of the source on what
     * the rows came from, unless it is unrestricted.
     */
    Optional<PgException> denial(StoredTable table, Rights rights) {
        Grants grants = rights.grants();
        String schema = table.name().schema();
        if (grants.owner()
                || table.isTemporary()
                || (!table.byOwner() && objects.isGiven(schema, grants))
                || grants.unrestricted().contains(table.id())) {
            return Optional.empty();
        }
        PgException denied = Denials.denied(table.sort() + " " + table.name().name());
        if (!grants.tables().tableIds().contains(table.id())
                && !(table.byOwner() && grants.tables().spans(schema))) {
            return Optional.of(denied);
        }
        Rights lent = rights.withoutGrants();
        return !table.origins().beyondTables()
                        && table.origins().relations().stream().allMatch(origin -> isOpen(origin, lent))
                ? Optional.empty()
                : Optional.of(denied.withDetail(
                                "Its rows come from what you may not read in full, or what is no longer mirrored.")
                        .withHint("The mirror's owner can grant it by name with --unrestricted."));
    }

    private boolean isOpen(Origins.Origin origin, Rights rights) {
        return namespace
                .target(new QualifiedName(origin.name().schema(), origin.name().name()), rights.access())
                .filter(target -> target.id() == origin.id() && rights.allows(target, Rights.Use.WHOLE))
                .isPresent();
    }

    List<StoredTable> tables(Rights rights) {
        return objects.tables().stream()
                .filter(table -> !table.isTemporary() && denial(table, rights).isEmpty())
                .toList();
    }

    public boolean hasSchema(String name) {
        return objects.schemas().stream().anyMatch(schema -> schema.name().equals(name));
    }

    /** The source has no say on such a view, so even a user who is as at the source needs a grant. */
    boolean isGranted(StoredView view, Grants grants) {
        return grants.tables().spans(view.name().schema())
                || grants.tables().tableIds().contains(view.id())
                || (!view.byOwner() && objects.isGiven(view.name().schema(), grants));
    }

    /** A view among these relations, or beneath them, that neither this user nor the mirror's owner has made. */
    public Optional<Relation.Name> otherUsersView(List<Relation> read, Grants grants) {
        List<StoredView> named = read.stream()
                .filter(Relation.OwnView.class::isInstance)
                .map(view -> find(QualifiedName.of(view)).orElseThrow())
                .toList();
        Traverser<StoredView> inputs = Traverser.forGraph(view -> view.inputs()
                .flatMap(input -> find(new QualifiedName(input.schema(), input.name())).stream())
                .toList());
        return Streams.stream(inputs.breadthFirst(named))
                .filter(view -> !view.byOwner())
                .map(StoredView::name)
                .filter(name -> grants.owner() || !objects.isGiven(name.schema(), grants))
                .findFirst();
    }

    List<StoredView> views(Grants grants) {
        return objects.views().stream().filter(view -> isGranted(view, grants)).toList();
    }

    List<OwnSchema> schemas(Grants grants) {
        return objects.schemas().stream()
                .filter(schema -> grants.tables().spans(schema.name()) || objects.isGiven(schema.name(), grants))
                .toList();
    }

    /** With the types that they have now. Those of a view that cannot be read count as text. */
    List<ResultColumn> columns(StoredView view) {
        List<ResultColumn> known = columns.get(nameOf(view));
        if (known == null) {
            known = Work.briefly(() -> describe(view));
            columns.put(nameOf(view), known);
        }
        return known;
    }

    private List<ResultColumn> describe(StoredView view) {
        try {
            return translate(view, Rights.OWNER).columns();
        } catch (PgException e) {
            if (!e.state().code().matches("(0A|22|42|54|55).*")) {
                throw e;
            }
            return view.query().columns().stream()
                    .map(name -> new ResultColumn(name, SqlType.TEXT, -1))
                    .toList();
        }
    }

    /** Why it cannot be read with these rights. */
    Optional<String> problem(StoredView view, Rights rights) {
        try {
            var _ = translate(view, rights);
            return Optional.empty();
        } catch (PgException e) {
            Work.check();
            return Optional.ofNullable(e.getMessage());
        }
    }

    private Translation translate(StoredView view, Rights rights) {
        Conventions.Times times = view.query().literals().parsed();
        return Translator.translate(new Translator.Request(
                "TABLE " + nameOf(view).printed(),
                List.of(),
                new Conventions(times, times, Map.of(), false),
                namespace.guardedCatalog("", SearchPath.EMPTY, rights, true)));
    }

    /** Throws if a name that is looked for in these schemas could mean both a relation of the mirror's own and a relation of the source. */
    void requireOneMeaning(String name, List<String> schemas) {
        for (String own : schemas) {
            if (has(own, name)
                    && !own.equals(SearchPath.TEMPORARY)
                    && schemas.stream().anyMatch(schema -> namespace.isAtSource(schema, name))) {
                throw new PgException(
                                SqlState.AMBIGUOUS_ALIAS,
                                "\"%s\" is ambiguous: it names both a relation of the source and the mirror's own %s.%1$s"
                                        .formatted(name, own))
                        .withHint("Rename or drop the latter. If their schemas differ, you can also name the schema.");
            }
        }
    }
}
