package io.tidewater.query.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.base.Environment;
import io.tidewater.companion.CompanionSession;
import io.tidewater.companion.TemporaryRelation;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.Execution;
import io.tidewater.dialect.Relation;
import io.tidewater.dialect.RowSignal;
import io.tidewater.dialect.Translator;
import io.tidewater.dialect.value.SourceEncoding;
import io.tidewater.engine.Failures;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.Tenant;
import io.tidewater.engine.admission.FullPools;
import io.tidewater.engine.admission.RecentQueries;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.engine.admission.Traffic;
import io.tidewater.engine.result.Answer;
import io.tidewater.engine.result.AnswerRows;
import io.tidewater.follow.Database;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.codec.EncodedValues;
import io.tidewater.pgsql.lexer.LiteralRules;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Client;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.TransactionStatus;
import io.tidewater.query.access.SessionRights;
import io.tidewater.query.activity.Sessions;
import io.tidewater.query.activity.StatementRun;
import io.tidewater.query.forward.SessionRun;
import io.tidewater.query.plan.BoundQuery;
import io.tidewater.query.plan.FeedBounds;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.plan.RunReport;
import io.tidewater.query.plan.Translations.Translated;
import io.tidewater.query.route.Analysis;
import io.tidewater.query.route.Explanation;
import io.tidewater.query.session.PreparedQuery.Reading;
import io.tidewater.query.setting.SessionConventions;
import io.tidewater.query.setting.SessionConventions.Meaning;
import io.tidewater.query.setting.SettingsRead;
import io.tidewater.query.system.PrivilegeRows;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.query.system.SearchPath;
import io.tidewater.query.system.SourceIdentifiers;
import io.tidewater.query.view.NamedObjects;
import io.tidewater.query.view.OwnObjects;
import io.tidewater.query.view.OwnState;
import io.tidewater.query.view.StoredTable;
import io.tidewater.query.warm.Workload;
import io.tidewater.scan.ReadException;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.Description;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceServer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes one session's queries through their steps: find the position, translate, check grants, bind and compute. */
public final class QueryRunner implements AutoCloseable {
    private static final int BYTES_PER_ARRAY_CHARACTER = 48;

    /** The names in a query about nodes have come to mean tables. */
    private static final class NeedsPosition extends RuntimeException {
        private static final long serialVersionUID = 1;

        NeedsPosition() {
            super(null, null, false, false);
        }
    }

    private record Context(Meaning meaning, RelationNamespace namespace, Translator.Request blank) {}

    /**
     * Where a statement stands that the companion runs.
     *
     * @param describe throws as preparing a query would
     * @param check throws if the statement should stop
     */
    public record Standpoint(
            Snapshot snapshot,
            RelationNamespace namespace,
            OwnState own,
            Meaning meaning,
            Instant transactionStart,
            Instant statementStart,
            Consumer<String> describe,
            Consumer<SourceFunction> requireCoexistence,
            Consumer<Relation.SourceView> requireViewCoexistence,
            Runnable check) {}

    private final Shared shared;
    private final Environment environment;
    private final Client client;
    private final SessionReads reads;
    private final SessionViews views;
    private final CompanionSession companion;
    private final SessionConventions conventions;
    private final DescriptionGate description;
    private final SessionRights rights;
    private final Coexistence coexistence;
    private final Sessions.Entry activity;
    private final RecentQueries recent;
    private final SessionTenants tenants;
    private Instant messageArrival = Instant.EPOCH;
    private Instant transactionStart = Instant.EPOCH;
    private long transactions;
    private @Nullable Context context;
    private FullPools.@Nullable Member pooled;

    /** The turn of the last statement that was prepared, until one runs. */
    private @Nullable RunningQuery lastTurn;

    QueryRunner(Shared shared, Client client, SessionReads reads, SessionViews views, CompanionSession companion) {
        this.companion = companion;
        this.views = views;
        this.shared = shared;
        this.client = client;
        this.reads = reads;
        environment = shared.context().environment();
        tenants = new SessionTenants(client);
        recent = new RecentQueries(environment.nanoTime());
        rights = new SessionRights(shared.users(), client, environment, reads::checkWanted);
        conventions = new SessionConventions(
                client, Description.isAwaited(shared.context().config()), rights::startingSettings);
        coexistence = new Coexistence(shared, client.user(), reads, views);
        description = new DescriptionGate(shared.context(), reads);
        description.awaitFirstSnapshot(client.user());
        reads.latest().ifPresent(this::follow);
        rights.checkLogin();
        activity = shared.activity().sessions().register(client, environment.now(), rights.connectionLimit());
    }

    void noteMessage() {
        views.noteMessage();
        messageArrival = environment.now();
    }

    void noteTransaction() {
        transactionStart = messageArrival;
        transactions++;
    }

    void noteStatement(String sql) {
        activity.began(sql, messageArrival, transactionStart);
    }

    void noteIdle(TransactionStatus status) {
        activity.idles(status, environment.now(), transactionStart);
    }

    void endTransaction() {
        activity.finished();
    }

    void settleDefaults() {
        follow(described(reads.latest()));
    }

    /** For a call that takes no read. */
    void requireBuiltIn(String name) {
        if (rights.access(Optional.empty())
                .filter(it -> !it.revokedBuiltIns(name).isEmpty())
                .isPresent()) {
            RelationNamespace.EMPTY
                    .catalog(client.database(), SearchPath.EMPTY, rights.at(Optional.empty()), true)
                    .requireBuiltIn(name, Actor.SESSION);
        }
    }

    SourceServer sourceServer() {
        return SourceServer.of(described(reads.latest()).database());
    }

    private Snapshot described(Optional<Snapshot> atHand) {
        return atHand.filter(it -> !description.holdsBack(it, "")).orElseGet(() -> description.await(""));
    }

    public PreparedQuery prepare(String statement, String query, List<PgType> declaredTypes) {
        StatementRun refused = shared.activity().begin(client, statement);
        try {
            Supplier<PreparedQuery> reading = () -> patiently(() -> {
                PreparedQuery prepared = describe(statement, query, declaredTypes);
                return catchUpWithViews(prepared) ? describe(statement, query, declaredTypes) : prepared;
            });
            return pooled == null ? reading.get() : pooled.read(reading);
        } catch (RuntimeException e) {
            refused.failed(e);
            refused.end(0);
            throw e;
        }
    }

    private <T> T patiently(Supplier<T> step) {
        return rights.patiently(() -> views.patiently(step));
    }

    @CanIgnoreReturnValue
    private boolean catchUpWithViews(PreparedQuery query) {
        return views.catchUpFor(
                query.reading().translated().plan(),
                conventions.meaning().rights().grants());
    }

    /** Describes a query from the schemas at hand. Only if that fails does it wait to learn whether they are current. */
    private PreparedQuery describe(String statement, String query, List<PgType> declaredTypes) {
        Optional<Snapshot> likely = reads.likely();
        List<Integer> oids = PreparedQuery.oids(declaredTypes);
        var named = new NamedObjects(query);
        try {
            var prepared = new PreparedQuery(
                    statement,
                    query,
                    named,
                    declaredTypes,
                    readInTurn(enter(likely, named.among(views.seen())), query, oids),
                    transactions);
            if (prepared.readsOnlyNodeState()
                    || (reads.latest().isPresent()
                            && likely.filter(it -> description.holdsBack(it, query))
                                    .isEmpty())) {
                authorize(prepared.reading().translated().plan());
                return prepared;
            }
        } catch (PgException e) {
            if (e.state() == SqlState.SYNTAX_ERROR || e.state() == SqlState.INSUFFICIENT_RESOURCES) {
                throw e;
            }
        }
        Reading reading = read(enter(Optional.of(description.await(query)), named.among(views.seen())), query, oids);
        authorize(reading.translated().plan());
        return new PreparedQuery(statement, query, named, declaredTypes, reading, transactions);
    }

    /** An overloaded node refuses a statement here, where that wastes least. */
    private Reading readInTurn(RelationNamespace namespace, String query, List<Integer> oids) {
        var translating = new RunningQuery(tenants.withoutPlan(), recent.traffic(), reads::checkWanted);
        Reading reading = shared.engine().translate(translating, () -> read(namespace, query, oids));
        lastTurn = translating;
        return reading;
    }

    LiteralRules literalRules() {
        SourceServer server = SourceServer.of(described(reads.likely()).database());
        SourceEncoding encoding = SourceEncoding.named(server.encoding());
        return new LiteralRules(
                server.version(),
                encoding.isUtf8() ? Optional.empty() : Optional.of(encoding::text),
                SourceIdentifiers.rulesOf(server));
    }

    /** Fixes the position of a transaction that is one read. */
    void fixSnapshot(PreparedQuery query) {
        if (!query.readsOnlyNodeState()) {
            var _ = reads.onBehalfOf(query, () -> {
                reads.pin();
                return true;
            });
        }
    }

    QueryRows run(PreparedQuery query, Values parameters) {
        return run(query, parameters, _ -> {});
    }

    /** Runs a query on behalf of another statement. */
    public QueryRows readAside(String query) {
        return run(prepare(query, query, List.of()), new EncodedValues());
    }

    /** Runs one of the queries that make up a statement. It must give what the rights would with which that began. */
    public QueryRows runAsPart(Standpoint of, PreparedQuery query, Values parameters) {
        return run(query, parameters, bound -> {
            FeedBounds.requireOwnStart(bound);
            requireSameUnder(of.meaning().rights(), conventions.meaning(), query, bound.plan());
        });
    }

    /** @param check may refuse it, once it is bound */
    private QueryRows run(PreparedQuery query, Values parameters, Consumer<BoundQuery> check) {
        StatementRun record = shared.activity().begin(client, query.statement());
        QueryRows rows = execute(
                query,
                parameters,
                true,
                record,
                run -> {
                    check.accept(run.query());
                    return compute(run, fetchCheck(query, run.query()), record);
                },
                discarded -> discarded.rows().close());
        query.ranWith(rows.fields());
        return rows;
    }

    /** Computes a result anew at its position, with the values that its settings have now. Its role and its names must be as they were. */
    QueryRows runAgain(PreparedQuery query, Values parameters, QueryRows.Origin first) {
        if (first.settings().wouldReadOtherwise()
                || !conventions.meaning().equals(first.meaning())
                || (first.plan().readsOwnTable()
                        ? !first.own().equals(views.state())
                        : !query.named()
                                .among(first.own().objects())
                                .equals(query.named().among(views.seen())))) {
            throw SettingsRead.changed();
        }
        return first.snapshot() == null
                ? run(query, parameters)
                : reads.again(first.snapshot(), first.sinceNanos(), () -> run(query, parameters));
    }

    void announce(PreparedQuery query, QueryRows.Origin origin) {
        if (origin.snapshot() != null && !query.looksUpTypes()) {
            reads.reportAgain(origin.snapshot().position().value());
        }
    }

    Result explain(PreparedQuery query, Values parameters, Command.Explain options) {
        StatementRun record = shared.activity().begin(client, query.statement());
        try {
            return execute(
                    query, parameters, options.analyze(), record, run -> explain(run, options), Result.Rows::close);
        } finally {
            record.end(0);
            activity.finished();
        }
    }

    /** @param isRead whether the work runs the statement. The queries that it runs for that then all have one position. */
    public <T> T atOnePosition(String statement, boolean isRead, Function<Standpoint, T> work) {
        long startNanos = environment.nanoTime();
        var running = new RunningQuery(client.user(), reads::checkWanted);
        Runnable check = () -> {
            activity.started(running); // Each of those queries has taken its place there.
            reads.checkWanted();
            reads.checkAge(startNanos);
        };
        Supplier<T> attempt = () -> patiently(() -> {
            Snapshot snapshot = description.await(statement);
            OwnState own = views.state();
            RelationNamespace namespace = enter(Optional.of(snapshot), own.objects());
            if (isRead) {
                conventions.noteRead();
            }
            Consumer<String> describe = query ->
                    authorize(read(namespace, query, List.of()).translated().plan());
            return work.apply(new Standpoint(
                    snapshot,
                    namespace,
                    own,
                    conventions.meaning(),
                    transactionStart,
                    messageArrival,
                    describe,
                    function -> coexistence.require(
                            function, namespace, conventions.meaning().rights(), snapshot),
                    view -> coexistence.require(
                            view, namespace, conventions.meaning().rights(), snapshot),
                    check));
        });
        try {
            if (isRead && rights.dependOnSource()) {
                reads.catchUpWithLive();
            }
            return isRead ? reads.asOneRead(attempt) : attempt.get();
        } finally {
            views.endStatement();
            activity.finished();
        }
    }

    @Override
    public void close() {
        activity.close();
        if (pooled != null) {
            pooled.leave();
        }
    }

    private <T> T execute(
            PreparedQuery query,
            Values parameters,
            boolean runs,
            StatementRun record,
            Function<SessionRun, T> action,
            Consumer<T> discard) {
        long startNanos = environment.nanoTime();
        QueryPlan expected = query.reading().translated().plan();
        Tenant tenant = tenants.of(expected);
        var held = new AtomicReference<FullPools.Hold>();
        // The wait for a position holds no files, so it does not count toward the read's age.
        var positionedNanos = new AtomicReference<Long>();
        var running = new RunningQuery(tenant, recent.traffic(), () -> {
            reads.checkWanted();
            Optional.ofNullable(positionedNanos.get()).ifPresent(reads::checkAge);
            Optional.ofNullable(held.get()).ifPresent(FullPools.Hold::check);
        });
        running.mustEndWithin(client.nanosUntilTimeout());
        record.runs(expected.form(), tenant, running.bill(), parameters);
        if (lastTurn != null) {
            running.follow(lastTurn);
            lastTurn = null;
        }
        activity.started(running);
        var signals = new RowSignals(shared, client);
        Function<@Nullable Snapshot, T> work = snapshot -> QueryEngine.work(reads::checkWanted, () -> {
            if (snapshot != null) {
                positionedNanos.compareAndSet(null, environment.nanoTime());
                description.check(snapshot, query.query());
            }
            Optional<Snapshot> defining = Optional.ofNullable(snapshot).or(reads::likely);
            Function<OwnState, Translated> translation =
                    state -> current(enter(defining, query.named().among(state.objects())), query);
            OwnState likely = views.state();
            Translated first = translation.apply(likely);
            OwnState own = first.plan().readsLastingTable() ? views.stateForRead() : likely;
            Translated translated = first.plan().readsLastingTable() ? translation.apply(own) : first;
            QueryPlan plan = translated.plan();
            if (snapshot == null && !plan.readsOnlyNodeState()) {
                throw new NeedsPosition();
            }
            for (StoredTable table : plan.ownTables()) {
                views.temporaries().requireUse(table, conventions.meaning().rights());
            }
            IntFunction<@Nullable String> values = translated.values(parameters);
            var scope = new StatementScope(
                    shared,
                    client,
                    authorize(plan),
                    () -> namespaceAt(defining, own.objects()),
                    own,
                    () -> conventions.meaning().path(),
                    this::temporaryRelations,
                    snapshot != null && plan.readsOwnTable() ? withTables(snapshot, plan, own) : snapshot,
                    reads);
            defining.ifPresent(at -> coexistence.require(
                    plan,
                    conventions.meaning().rights(),
                    at,
                    others -> isSameUnder(others, conventions.meaning(), query, plan)));
            long workNanos = environment.nanoTime();
            Execution execution = scope.execution(values, transactionStart, messageArrival, runs);
            // A rehearsal is to warm this node.
            var bound = new BoundQuery(
                    plan,
                    scope,
                    Workload.isRehearsal(client)
                            ? execution
                            : shared.forwarder().noting(execution),
                    running);
            if (snapshot != null && reads.readsPast()) {
                PastRules.check(
                        bound,
                        authorize(plan),
                        snapshot,
                        shared.mirror().latest(Database.LIVE).orElseThrow());
            } else if (snapshot != null && reads.readsApplied() && bound.readsFeed()) {
                PastRules.checkFields(
                        bound, snapshot, shared.mirror().latest(Database.LIVE).orElseThrow());
            }
            if (snapshot != null) {
                requireStillMirrored(bound, snapshot);
                if (bound.readsFeed()) {
                    PastRules.checkHistoryPolicies(bound, authorize(plan), snapshot);
                }
                if (!snapshot.sources().isEmpty()) {
                    requireFresh(bound, snapshot);
                }
            }
            Optional<RowSignal> signal = plan.translation().signal();
            if (runs && signal.isPresent()) {
                scope.noteReached(signals.send(signal.get(), bound));
                bound = bound.with(plan); // Binds the outcomes.
            }
            T result = action.apply(new SessionRun(
                    bound,
                    scope.changes(),
                    scope.settingsRead(),
                    translated,
                    conventions.meaning(),
                    client.database(),
                    reads.mayMove()));
            plan.noteRun(environment.nanoTime() - workNanos);
            return result;
        });
        SlowestQueries.Watch watch = shared.meters().slowest().begin(running);
        Function<@Nullable Snapshot, T> timed = snapshot -> watch.positioned(() -> work.apply(snapshot));
        try {
            if (!expected.translation().scans().isEmpty()) {
                holdConnection(running).ifPresent(held::set);
            }
            admitArrays(parameters);
            T result = running.bill()
                    .charge(() -> query.readsOnlyNodeState()
                            ? withoutRead(query, timed, discard)
                            : asRead(query, timed, discard));
            watch.end();
            if (!expected.translation().scans().isEmpty()) {
                recent.add(running);
            }
            shared.meters().answered().increment();
            shared.meters().firstRow().record(environment.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            return result;
        } catch (RuntimeException e) {
            shared.meters().failed().increment();
            activity.finished();
            RuntimeException failure = e instanceof ReadException unreadable ? Failures.of(unreadable) : e;
            watch.end();
            if (failure instanceof PgException error && error.state() == SqlState.INSUFFICIENT_RESOURCES) {
                Optional.ofNullable(held.get()).ifPresent(FullPools.Hold::noteRefusal);
            }
            record.failed(failure);
            record.end(0);
            throw failure;
        } finally {
            recent.noteBusy(startNanos, environment.nanoTime());
            Optional.ofNullable(held.get()).ifPresent(FullPools.Hold::end);
        }
    }

    private List<TemporaryRelation> temporaryRelations() {
        return Stream.concat(
                        companion.temporaryRelations().stream(),
                        views.temporaries().described())
                .toList();
    }

    private Snapshot withTables(Snapshot snapshot, QueryPlan plan, OwnState own) {
        if (reads.readsPast() && plan.readsLastingTable()) {
            throw new PgException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "%s cannot be used with a table of the mirror's own, which has no past".formatted(PastRules.AS_OF));
        }
        return snapshot.beside(plan.ownTables().stream()
                .map(table -> shared.tables().partsOf(table, own))
                .toList());
    }

    /** Empty unless the connection has proved to be a pool's. */
    private Optional<FullPools.Hold> holdConnection(RunningQuery running) {
        if (pooled == null && running.traffic() == Traffic.POOLED) {
            pooled = shared.engine().joinPool(client.user());
        }
        return Optional.ofNullable(pooled)
                .map(member -> member.begin(running.traffic()).orElseThrow(Failures::overloaded));
    }

    private <T> T withoutRead(PreparedQuery query, Function<@Nullable Snapshot, T> work, Consumer<T> discard) {
        try {
            catchUpWithViews(query);
            return patiently(() -> work.apply(null));
        } catch (NeedsPosition _) {
            return asRead(query, work, discard);
        }
    }

    private <T> T asRead(PreparedQuery query, Function<@Nullable Snapshot, T> work, Consumer<T> discard) {
        if (rights.dependOnSource()) {
            reads.catchUpWithLive();
        }
        catchUpWithViews(query);
        T result = reads.onBehalfOf(query, () -> patiently(() -> reads.read(work, discard, query.isBrief())));
        conventions.noteRead();
        return result;
    }

    public SessionTenants tenants() {
        return tenants;
    }

    /** Their elements become objects several times over, before the query queues for a lane. */
    private void admitArrays(Values parameters) {
        client.needMemory(
                BYTES_PER_ARRAY_CHARACTER * QueryEngine.work(reads::checkWanted, () -> arrayCharacters(parameters)));
    }

    private static long arrayCharacters(Values parameters) {
        long characters = 0;
        for (int i = 0; i < parameters.size(); i++) {
            String text = parameters.type(i).isArray() ? parameters.text(i) : null;
            characters += text == null ? 0 : text.length();
        }
        return characters;
    }

    private void follow(Snapshot snapshot) {
        conventions.follow(
                snapshot.database(), rights.access(Optional.of(snapshot)).orElse(SourceAccess.NONE));
    }

    /** Takes the names and the defaults that hold at a snapshot, and the newest rights. */
    private RelationNamespace enter(Optional<Snapshot> snapshot, OwnObjects own) {
        snapshot.ifPresent(this::follow);
        conventions.take(rights.at(snapshot));
        return namespaceAt(snapshot, own);
    }

    private RelationNamespace namespaceAt(Optional<Snapshot> snapshot, OwnObjects own) {
        return snapshot.map(at -> shared.translations().namespace(at, own)).orElse(RelationNamespace.EMPTY);
    }

    private Reading read(RelationNamespace namespace, String query, List<Integer> oids) {
        Meaning meaning = conventions.meaning();
        return new Reading(meaning, namespace, translate(namespace, query, oids, meaning));
    }

    /** As in PostgreSQL, literals keep their first meaning until the search path or one of the query's tables changes. */
    @SuppressWarnings("ReferenceEquality") // Both are one object until they change.
    private Translated current(RelationNamespace namespace, PreparedQuery query) {
        Meaning meaning = conventions.meaning();
        Reading before = query.reading();
        if (meaning == before.meaning() && namespace == before.namespace()) {
            if (query.hasRun()) {
                shared.translations().keep(before.translated());
            }
            return before.translated();
        }
        Conventions.Times literals = before.meaning().conventions().times();
        // What was prepared under defaults that have since proved stale had no meaning yet.
        if (!literals.equals(meaning.conventions().times())
                && meaning.generation() == before.meaning().generation()
                && meaning.path().equals(before.meaning().path())) {
            Meaning mixed = meaning.with(meaning.conventions().withLiterals(literals));
            Translated kept = translate(namespace, query.query(), query.parameterOids(), mixed);
            if (kept.plan().readsSameTablesAs(before.translated().plan())) {
                return kept;
            }
        }
        Reading fresh = read(namespace, query.query(), query.parameterOids());
        query.readAgain(
                query.keepParameterTypes(fresh.translated(), transactions)
                        ? read(namespace, query.query(), query.parameterOids())
                        : fresh);
        return query.reading().translated();
    }

    private Translated translate(RelationNamespace namespace, String query, List<Integer> oids, Meaning meaning) {
        Translator.Request request = request(namespace, query, oids, meaning);
        try {
            return QueryEngine.work(
                    reads::checkWanted, () -> shared.translations().translate(namespace, request));
        } catch (PgException e) {
            if (e.state() != SqlState.QUERY_CANCELED
                    && !meaning.rights().grants().owner()) {
                // The error may tell of a table without a grant. Translations are shared, so only now is one made that
                // knows the user.
                Catalog guarded = namespace.guardedCatalog(
                        client.database(), meaning.path(), meaning.rights(), meaning.appliesPolicies());
                var _ = QueryEngine.work(
                        reads::checkWanted,
                        () -> Translator.translate(new Translator.Request(
                                query, request.parameterOids(), request.conventions(), guarded)));
            }
            throw e;
        }
    }

    @SuppressWarnings("ReferenceEquality") // Both are one object until they change.
    private Translator.Request request(RelationNamespace namespace, String query, List<Integer> oids, Meaning meaning) {
        if (context == null || context.meaning != meaning || context.namespace != namespace) {
            context = new Context(
                    meaning,
                    namespace,
                    shared.translations()
                            .context(meaning.conventions(), meaning.catalog(namespace, client.database())));
        }
        return new Translator.Request(query, oids, context.blank.conventions(), context.blank.catalog());
    }

    @CanIgnoreReturnValue
    private Rights authorize(QueryPlan plan) {
        Rights held = conventions.meaning().rights();
        plan.require(held);
        for (String name : plan.translation().hideable()) {
            if (companion.isTemporary(name) || views.temporaries().has(name)) {
                throw PgException.unsupported("reading the temporary table " + name + " in this function");
            }
        }
        return held;
    }

    private static void requireFresh(BoundQuery run, Snapshot read) {
        try {
            run.requests().forEach(request -> read.requireFresh(request.tableId()));
        } catch (ReadException e) {
            throw Failures.of(e);
        }
    }

    private void requireStillMirrored(BoundQuery run, Snapshot read) {
        shared.users().access().tablesAfter(read.position()).ifPresent(present -> {
            PastRules.requireStillMirrored(run, present);
            coexistence.requireEarlierGrant(run, conventions.meaning().rights(), read, present);
        });
    }

    /** What must still hold whenever the client takes rows. */
    private Runnable fetchCheck(PreparedQuery query, BoundQuery run) {
        Runnable style = styleCheck(query, run.plan().namespace());
        Meaning computed = conventions.meaning();
        Optional<Snapshot> read = Optional.ofNullable(run.scope().snapshotIfRead());
        Runnable stillMirrored =
                () -> read.flatMap(at -> shared.users().access().tablesAfter(at.position()))
                        .ifPresent(present -> PastRules.requireStillMirrored(run, present));
        Runnable stillAllowed = rights.watch(read, computed.rights(), stillMirrored, now -> {
            requireSameUnder(now, computed, query, run.plan());
            read.ifPresent(at -> PastRules.requireHistoryGrants(run, now, at));
        });
        return () -> {
            style.run();
            stillAllowed.run();
        };
    }

    private void requireSameUnder(Rights others, Meaning computed, PreparedQuery query, QueryPlan plan) {
        if (!others.equals(computed.rights()) && !isSameUnder(others, computed, query, plan)) {
            throw new PgException(
                            SqlState.INSUFFICIENT_PRIVILEGE,
                            "permission denied: a policy or role has changed since the query began")
                    .withHint("Run it again.");
        }
    }

    /** Whether other rights would give the same result. It throws if they would give none. */
    private boolean isSameUnder(Rights others, Meaning computed, PreparedQuery query, QueryPlan plan) {
        plan.require(others);
        Function<Meaning, Translator.Request> asked =
                meaning -> request(plan.namespace(), query.query(), query.parameterOids(), meaning);
        var roles = new PrivilegeRows(plan.namespace(), computed.rights());
        return Translator.agree(asked.apply(computed), asked.apply(computed.with(others)))
                && plan.systemTables().allMatch(table -> roles.tellTheSameOfRoles(table, others));
    }

    /** Rows are computed ahead, where PostgreSQL computes and prints each under the settings of the moment that it is fetched. */
    @SuppressWarnings("ReferenceEquality") // A meaning is one object until it changes.
    private Runnable styleCheck(PreparedQuery query, RelationNamespace namespace) {
        Meaning computed = conventions.meaning();
        Meaning[] accepted = {computed};
        return () -> {
            Meaning now = conventions.meaning();
            if (now != accepted[0] && !now.conventions().equals(accepted[0].conventions())) {
                Meaning later = computed.with(
                        now.conventions().withLiterals(computed.conventions().literals()));
                if (!Translator.agree(
                        request(namespace, query.query(), query.parameterOids(), computed),
                        request(namespace, query.query(), query.parameterOids(), later))) {
                    throw PgException.unsupported("fetching rows after a change of a setting that they depend on")
                            .withHint("Change the setting before the query starts.");
                }
            }
            accepted[0] = now;
        };
    }

    private QueryRows compute(SessionRun run, Runnable checkStyle, StatementRun record) {
        BoundQuery query = run.query();
        Answer answer =
                shared.forwarder().answer(run).orElseGet(() -> shared.router().answer(query));
        try {
            var origin = new QueryRows.Origin(
                    query.scope().snapshotIfRead(),
                    environment.nanoTime(),
                    run.meaning(),
                    query.plan(),
                    ((StatementScope) query.scope()).own(),
                    run.settingsRead());
            return new QueryRows(
                    query.plan().fields(),
                    new AnswerRows(answer, query.plan().fields()),
                    origin,
                    run.changes(),
                    checkStyle,
                    record,
                    activity::finished);
        } catch (RuntimeException e) {
            answer.close();
            throw e;
        }
    }

    private Result.Rows explain(SessionRun run, Command.Explain options) {
        BoundQuery query = run.query();
        Optional<String> owner = shared.forwarder().ownerOf(query);
        if (!options.analyze()) {
            List<String> body = Explanation.planned(query, shared.router().describe(query));
            return Explanation.of(query, client.database(), owner, body, options, null);
        }
        query.reportTo(new RunReport());
        long start = environment.nanoTime();
        List<String> body;
        Duration time;
        try (Answer fromOwner = shared.forwarder().answer(run).orElse(null)) {
            if (fromOwner != null) {
                time = Duration.ofNanos(environment.nanoTime() - start);
                body = Analysis.lastColumn(fromOwner);
            } else {
                Analysis analysis = shared.router().analyze(query);
                if (analysis.rows() > 0) {
                    run.changes().apply();
                }
                time = analysis.time();
                body = Explanation.measured(query, analysis, Optional.empty());
            }
        }
        return Explanation.of(query, client.database(), owner, body, options, time);
    }
}
