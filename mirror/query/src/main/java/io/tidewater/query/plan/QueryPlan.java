package io.tidewater.query.plan;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import io.tidewater.dialect.Binding;
import io.tidewater.dialect.CatalogFunction;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.ScanPlan;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.Translator;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Plan;
import io.tidewater.dialect.pushdown.ScanUses;
import io.tidewater.dialect.rewrite.Rewrites;
import io.tidewater.engine.Job;
import io.tidewater.engine.duckdb.DuckQuery;
import io.tidewater.executor.expression.EarlyCondition;
import io.tidewater.executor.expression.NotCompilable;
import io.tidewater.executor.operator.CompiledQuery;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.type.Field;
import io.tidewater.query.activity.StatementForm;
import io.tidewater.query.system.Mirrored;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.query.view.Origins;
import io.tidewater.query.view.StoredTable;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.ScanRequest;
import io.tidewater.table.access.Rights;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.filter.SemiJoin;
import io.tidewater.table.schema.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A translation, with its scans tied to mirrored or system tables. All sessions share it. */
public final class QueryPlan {
    /** Tables about nodes rather than about data, which are needed most when no read is possible. */
    private static final Set<String> NODE_STATE =
            Set.of("status", "nodes", "sources", "shapes", "statements", "pg_stat_activity");

    private static final Set<String> SOURCE_ROLES =
            Set.of("tidewater_memberships", "tidewater_source_pg_roles", "tidewater_source_pg_auth_members");

    private static final Set<String> LISTING_VIEWS = Set.of(
            "pg_class",
            "pg_namespace",
            "pg_attribute",
            "pg_description",
            "views",
            "tidewater_sizes",
            "tidewater_view_ids",
            "tidewater_view_queries");

    private static final Set<String> TELLING_POSITION =
            Set.of("tidewater_position", "tidewater_commit_time", "#replayed_bytes");

    private static final long BRIEF_NANOS = Duration.ofMillis(250).toNanos();

    private final String sql;
    private final RelationNamespace namespace;
    private final Translation translation;
    private final DuckQuery engineQuery;
    private final List<Field> fields;
    /** The indexes of the scans of mirrored tables. */
    private final List<Integer> mirroredScans = new ArrayList<>();

    private final List<Mirrored> mirrored = new ArrayList<>();
    private final List<ScanRequest> unbound;
    private final boolean hasNoVaryingPart;
    private final boolean readsFeed;
    private final boolean readsOwnView;
    private final List<StoredTable> ownTables;
    private final List<Function<Rights, Optional<PgException>>> rules;

    private final Supplier<Optional<CompiledQuery>> compiled = Suppliers.memoize(this::compile);
    private final Supplier<Optional<Preliminaries>> preliminaries = Suppliers.memoize(() -> Preliminaries.of(this));
    private final RunSizes sizes;
    private final Supplier<ScanUses> uses =
            Suppliers.memoize(() -> new ScanUses(translation().narrowed()));
    private final Supplier<StatementForm> form;
    private final Supplier<List<String>> settingsRead = Suppliers.memoize(this::findSettings);
    private final Supplier<Boolean> acts = Suppliers.memoize(this::findActs);
    private final Supplier<Boolean> looksUpTypes = Suppliers.memoize(this::findLookupOfTypes);
    private volatile @Nullable Rights accepted;
    private volatile Optional<String> partForDuckDb = Optional.empty();
    private volatile boolean brief;

    QueryPlan(String sql, RelationNamespace namespace, Translation translation, RunSizes sizes) {
        this.sizes = sizes;
        this.sql = sql;
        this.namespace = namespace;
        this.translation = translation;
        form = Suppliers.memoize(() -> StatementForm.of(sql));
        engineQuery = Job.queryOf(translation);
        fields = translation.columns().stream().map(namespace::field).toList();
        for (ScanPlan scan : translation.scans()) {
            Mirrored table = namespace.mirrored(scan.table());
            if (table != null) {
                mirroredScans.add(scan.index());
                mirrored.add(table);
            }
        }
        unbound = IntStream.range(0, mirrored.size()).mapToObj(this::unbound).toList();
        hasNoVaryingPart = !translation.isVolatile() && Iterables.all(mirrored, Mirrored::isTable);
        readsFeed = Iterables.any(unbound, ScanRequest::feed);
        readsOwnView = Iterables.any(translation.guarded(), Relation.OwnView.class::isInstance);
        ownTables = Stream.concat(translation.scans().stream().map(ScanPlan::table), translation.guarded().stream())
                .flatMap(relation -> namespace.own().table(relation).stream())
                .distinct()
                .toList();
        rules = translation.guarded().stream()
                .filter(relation -> relation instanceof Relation.SourceView
                        || relation instanceof Relation.OwnView
                        || namespace.mirrored(relation) != null)
                .map(relation -> namespace.rule(relation.schema(), relation.name()))
                .toList();
    }

    /** See {@link Translator#derived}. */
    public QueryPlan derived(Plan.Select select) {
        return new QueryPlan(
                sql,
                namespace,
                Translator.derived(translation, select, table -> namespace.mirrored(table) != null),
                new RunSizes());
    }

    /** The same, for one that was made from its {@linkplain Translation#analyzed analyzed} plan. */
    public QueryPlan rewritten(Plan.Select select) {
        return derived(Rewrites.apply(select));
    }

    /** See {@link Translator#again}. */
    public Optional<QueryPlan> again(PgException failure, int attempts) {
        return Translator.again(translation, failure, attempts, table -> namespace.mirrored(table) != null)
                .map(longer -> new QueryPlan(sql, namespace, longer, new RunSizes()));
    }

    public String sql() {
        return sql;
    }

    public StatementForm form() {
        return form.get();
    }

    /** The application's own settings that it reads, as policies do to learn the tenant. */
    public List<String> settingsRead() {
        return settingsRead.get();
    }

    private List<String> findSettings() {
        return hostedCalls()
                .flatMap(call -> call.function().equals("current_setting")
                                && call.arguments().getFirst().constant() instanceof String name
                        ? Stream.of(name)
                        : Stream.empty())
                .filter(SessionSettings::isCustom)
                .distinct()
                .toList();
    }

    /** Whether computing it does something. {@code set_config} waits until the client asks for a row. */
    public boolean acts() {
        return acts.get();
    }

    private boolean findActs() {
        return translation.signal().isPresent()
                || hostedCalls()
                        .map(Expr.Hosted::function)
                        .anyMatch(name -> CatalogFunction.ACTING.contains(name) && !name.equals("set_config"));
    }

    private Stream<Expr.Hosted> hostedCalls() {
        List<Plan> steps = new ArrayList<>();
        translation.plan().walk(steps::add);
        translation.plan().commonTables().forEach(table -> table.plan().walk(steps::add));
        return steps.stream()
                .flatMap(step -> step.expressions().stream())
                .flatMap(value -> value.parts().stream())
                .flatMap(part -> part instanceof Expr.Hosted call ? Stream.of(call) : Stream.empty());
    }

    public RelationNamespace namespace() {
        return namespace;
    }

    public Translation translation() {
        return translation;
    }

    /** Empty if it has a {@link #partForDuckDb}. */
    public Optional<CompiledQuery> compiled() {
        return compiled.get();
    }

    /** What keeps Java from running it, if anything does. */
    public Optional<String> partForDuckDb() {
        return compiled().isPresent() ? Optional.empty() : partForDuckDb;
    }

    private Optional<CompiledQuery> compile() {
        try {
            return Optional.of(CompiledQuery.of(translation));
        } catch (NotCompilable e) {
            partForDuckDb = Optional.ofNullable(e.getMessage());
            return Optional.empty();
        }
    }

    public Optional<Preliminaries> preliminaries() {
        return preliminaries.get();
    }

    public RunSizes sizes() {
        return sizes;
    }

    DuckQuery engineQuery() {
        return engineQuery;
    }

    public List<Field> fields() {
        return fields;
    }

    /** Where a scan stands among {@link #requests}, or -1 if it reads a system table. */
    public int requestIndex(int scan) {
        return mirroredScans.indexOf(scan);
    }

    public TableSchema tableOfRequest(int index) {
        return mirrored.get(index).schema();
    }

    /** Its one scan of the same reference to a table as a scan of a related plan. */
    public Optional<ScanPlan> scanLike(ScanPlan other) {
        List<ScanPlan> like = translation.scans().stream()
                .filter(scan -> scan.table().equals(other.table())
                        && scan.step().slots().equals(other.step().slots()))
                .toList();
        return like.size() == 1 ? Optional.of(like.getFirst()) : Optional.empty();
    }

    public boolean readsSameTablesAs(QueryPlan other) {
        return mirrored.equals(other.mirrored);
    }

    /** Those that it scans. */
    public Stream<Relation.Table> systemTables() {
        return translation.scans().stream()
                .filter(scan -> requestIndex(scan.index()) < 0)
                .map(ScanPlan::table);
    }

    /** Only this node can run such a plan, since others may know other rows of those tables. */
    public boolean readsOwnTable() {
        return !ownTables.isEmpty();
    }

    public boolean readsLastingTable() {
        return readsOwnTable() && !Iterables.all(ownTables, StoredTable::isTemporary);
    }

    public List<StoredTable> ownTables() {
        return ownTables;
    }

    /** Those of a table that holds its rows. */
    public Origins origins() {
        return Stream.concat(
                        translation.scans().stream().map(ScanPlan::table),
                        translation.guarded().stream().filter(Relation.SourceView.class::isInstance))
                .map(namespace.own()::originsOf)
                .reduce(Origins.NONE, Origins::plus);
    }

    public boolean readsOwnView() {
        return readsOwnView;
    }

    public boolean listsViews() {
        return mirrored.size() < translation.scans().size()
                && Iterables.any(
                        translation.scans(),
                        scan -> LISTING_VIEWS.contains(scan.table().name()));
    }

    public boolean readsOnlyNodeState() {
        return mirrored.isEmpty()
                && !translation.scans().isEmpty()
                && translation.scans().stream()
                        .allMatch(scan -> NODE_STATE.contains(scan.table().name()));
    }

    /** As the queries do that drivers send of their own accord, to learn of a result's types and columns. */
    public boolean looksUpTypes() {
        return looksUpTypes.get();
    }

    private boolean findLookupOfTypes() {
        return mirrored.isEmpty()
                && translation.guarded().stream().map(Relation::name).anyMatch("pg_type"::equals)
                && translation.guarded().stream().map(Relation::schema).allMatch("pg_catalog"::equals)
                && hostedCalls().map(Expr.Hosted::function).noneMatch(TELLING_POSITION::contains);
    }

    /** Whether the position and the binding decide the answer. A feed also loses its oldest rows with time. */
    public boolean isRepeatable() {
        return mirrored.size() == translation.scans().size() && hasNoVaryingPart;
    }

    /** The same for one reader, whose rights also decide what it learns of the source's roles. */
    boolean isRepeatableForReader() {
        return hasNoVaryingPart
                && translation.scans().stream()
                        .allMatch(scan -> requestIndex(scan.index()) >= 0
                                || SOURCE_ROLES.contains(scan.table().name()));
    }

    boolean readsFeed() {
        return readsFeed;
    }

    /** Whether running it twice costs little and changes nothing, going by its last run in any session. */
    boolean isBrief() {
        return brief;
    }

    public void noteRun(long nanos) {
        brief = nanos < BRIEF_NANOS && isRepeatable();
    }

    /** Throws for a table or view that it names and that the rights do not cover, even if it reads nothing of that. */
    @SuppressWarnings("ReferenceEquality") // Equal rights are nearly always one object.
    public void require(Rights rights) {
        if (rights != accepted) {
            rules.forEach(rule -> rule.apply(rights).ifPresent(denial -> {
                throw denial;
            }));
            accepted = rights;
        }
    }

    List<ScanRequest> requests(Binding binding) {
        List<ScanRequest> requests = new ArrayList<>(unbound.size());
        for (ScanRequest each : unbound) {
            Binding.ScanBounds bounds = binding.scans().get(mirroredScans.get(requests.size()));
            requests.add(new ScanRequest(
                    each.tableId(),
                    each.kind(),
                    each.columnIds(),
                    bounds.filter(),
                    bounds.topN(),
                    each.semiJoins(),
                    each.use()));
        }
        return requests;
    }

    private ScanRequest unbound(int request) {
        ScanPlan scan = translation.scans().get(mirroredScans.get(request));
        return new ScanRequest(
                mirrored.get(request).schema().id(),
                mirrored.get(request).kind(),
                scan.outputs().stream().map(output -> output.column().id()).toList(),
                Filter.TRUE,
                null,
                scan.semiJoins().stream()
                        .map(join ->
                                new SemiJoin(join.columnId(), requestIndex(join.otherScan()), join.otherColumnId()))
                        .filter(join -> join.otherScan() >= 0)
                        .toList(),
                ScanRequest.Use.UNKNOWN);
    }

    /** Its {@link #requests}, with what one run does with their rows. */
    List<ScanRequest> withUses(List<ScanRequest> requests, Binding binding, Cancellation run) {
        List<ScanRequest> known = new ArrayList<>(requests.size());
        for (int i = 0; i < requests.size(); i++) {
            Plan.Scan scan = translation.scans().get(mirroredScans.get(i)).step();
            List<Integer> yielded = requests.get(i).columnIds();
            known.add(requests.get(i)
                    .with(new ScanRequest.Use(
                            uses.get().readsAll(),
                            () -> uses.get().conditions(scan).stream()
                                    .filter(EarlyCondition::isCheap)
                                    .flatMap(condition ->
                                            EarlyCondition.of(scan, condition, binding.evaluator(), run).stream())
                                    .filter(test -> yielded.containsAll(test.columnIds()))
                                    .toList())));
        }
        return known;
    }

    public ScanUses uses() {
        return uses.get();
    }
}
