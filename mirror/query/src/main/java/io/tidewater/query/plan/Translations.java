package io.tidewater.query.plan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Counter;
import io.tidewater.base.HeapShare;
import io.tidewater.base.Metrics;
import io.tidewater.base.Work;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.Translation;
import io.tidewater.dialect.Translator;
import io.tidewater.dialect.function.LiteralOperands;
import io.tidewater.dialect.literal.Template;
import io.tidewater.dialect.literal.Variation;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.Values;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.query.view.OwnObjects;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.TableSchema;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates each statement once for all sessions that give it the same meaning. */
public final class Translations {
    /** A statement that fails slowly must not make all who send it wait in a row. */
    private static final Duration TURN_PATIENCE = Duration.ofSeconds(10);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** What a plan takes for each character of its texts. */
    private static final int BYTES_PER_CHARACTER = 16;

    private static final long MAX_CHARACTERS = Math.min(8 << 20, HeapShare.TRANSLATIONS.bytes() / BYTES_PER_CHARACTER);

    /** Snapshots share one list and one set of attributes for as long as their schemas hold, so identity will do. */
    private record Schemas(
            List<TableSchema> tables, Attributes database, OwnObjects own, Set<Integer> historyIds, boolean isRebuilt) {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(Object other) {
            return other instanceof Schemas that
                    && tables == that.tables
                    && database == that.database
                    && own == that.own
                    && isRebuilt == that.isRebuilt
                    && historyIds.equals(that.historyIds);
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(tables);
        }
    }

    /** Of a request that comes from {@link #context}, whose large parts therefore need no comparing. */
    private record Key(Translator.Request request) {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(Object other) {
            return other instanceof Key(Translator.Request that)
                    && request.catalog() == that.catalog()
                    && request.conventions() == that.conventions()
                    && request.equals(that);
        }

        @Override
        public int hashCode() {
            return request.sql().hashCode()
                    ^ System.identityHashCode(request.catalog())
                    ^ System.identityHashCode(request.conventions());
        }
    }

    /** What a session keeps of a statement. Its plan counts only against the cache, so it goes if the heap needs the room. */
    public final class Translated {
        private final RelationNamespace namespace;
        private final Translator.Request request;
        private final List<String> literals;
        private final boolean repeatable;
        private SoftReference<QueryPlan> plan;

        private Translated(Translator.Request request, QueryPlan plan, List<String> literals) {
            this.request = request;
            this.literals = literals;
            this.plan = new SoftReference<>(plan);
            namespace = plan.namespace();
            repeatable = plan.isRepeatable();
        }

        public Translator.Request request() {
            return request;
        }

        public QueryPlan plan() {
            QueryPlan known = plan.get();
            if (known == null) {
                known = find(namespace, request).plan;
                plan = new SoftReference<>(known);
            }
            return known;
        }

        /** The values of the plan's parameters: the client's, and then those that stand for literals. */
        public IntFunction<@Nullable String> values(Values given) {
            int first = literals.isEmpty()
                    ? Integer.MAX_VALUE
                    : request.parameterOids().size();
            return index -> index < first ? given.text(index) : literals.get(index - first);
        }

        public boolean isRepeatable() {
            return repeatable;
        }

        public boolean isBrief() {
            QueryPlan known = plan.get();
            return known != null && known.isBrief();
        }
    }

    /** @param characters what it counts as in the cache */
    private record Cached(QueryPlan plan, LiteralOperands literals, int characters) {}

    /** What a statement's plans before and after DDL have in common, if their runs are alike. A clash could only choose a slower route. */
    private record Lineage(int sqlHash, List<Integer> tableIds, boolean hidesRows) {
        static Lineage of(Translator.Request request, RelationNamespace namespace, Translation translation) {
            List<Integer> tableIds = translation.scans().stream()
                    .flatMap(scan -> Stream.ofNullable(namespace.mirrored(scan.table())))
                    .map(table -> table.schema().id())
                    .toList();
            return new Lineage(request.sql().hashCode(), tableIds, translation.hidesRows());
        }
    }

    /** Otherwise after each DDL all large tenants would try the routes that are too small for them at once. */
    private final Cache<Lineage, RunSizes> sizes =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

    private final Counter made;
    private final Interner<Conventions> knownConventions = Interners.newWeakInterner();
    private final Interner<Catalog> knownCatalogs = Interners.newWeakInterner();
    private final Cache<String, Variation> variations = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(2 * MAX_CHARACTERS)
            .<String, Variation>weigher((_, variation) -> 512 + variation.characters())
            .expireAfterAccess(RecurringCache.LIFETIME)
            .build();
    private final LoadingCache<Schemas, RelationNamespace> namespaces = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(16)
            .build(schemas -> new RelationNamespace(
                    schemas.tables(), schemas.database(), schemas.own(), schemas.historyIds(), schemas.isRebuilt()));

    private final RecurringCache<Key, Cached> plans = new RecurringCache<>(MAX_CHARACTERS, Cached::characters);

    private final Cache<Translator.Request, Lock> turns =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

    public Translations(Metrics metrics) {
        made = metrics.counter("translations", "Statements translated.");
    }

    /** A request without a text, from which all that are translated here must be made. */
    public Translator.Request context(Conventions conventions, Catalog catalog) {
        return new Translator.Request(
                "", List.of(), knownConventions.intern(conventions), knownCatalogs.intern(catalog));
    }

    public RelationNamespace namespace(Snapshot snapshot, OwnObjects own) {
        return namespaces.get(new Schemas(
                snapshot.tables(),
                snapshot.database(),
                own,
                snapshot.historyIds(),
                snapshot.rebuiltFrom().isPresent()));
    }

    /**
     * Literals that have been seen to vary become parameters, where that changes nothing: see {@link Variation}.
     *
     * @param request its catalog must be one of the namespace's
     */
    public Translated translate(RelationNamespace namespace, Translator.Request request) {
        Template template = Template.of(request.sql()).orElse(null);
        if (template == null) {
            return asWritten(namespace, request);
        }
        Conventions conventions = request.conventions();
        if (template.literals().isEmpty() || !conventions.literals().equals(conventions.times())) {
            return withConstants(namespace, request, template);
        }
        Variation variation = variations.getIfPresent(template.skeleton());
        if (variation != null) {
            return withParameters(namespace, request, template, variation.add(template));
        }
        Translated first = withConstants(namespace, request, template);
        variations.asMap().putIfAbsent(template.skeleton(), new Variation(template));
        return first;
    }

    /** Notes that a session runs it again, so that later ones find the same plan. */
    public void keep(Translated translated) {
        var _ = plans.get(new Key(translated.request));
    }

    private Translated withParameters(
            RelationNamespace namespace, Translator.Request request, Template template, Variation.Choice choice) {
        if (choice.parameters() == 0) {
            return withConstants(namespace, request, template);
        }
        Variation.Filled filled = choice.fill(request);
        Cached shared;
        try {
            shared = find(namespace, filled.request());
        } catch (PgException _) {
            Translated own = withConstants(namespace, request, template);
            choice.pinObstacles(request);
            return own;
        }
        BitSet rejected = shared.literals.rejected(filled.values());
        return rejected.isEmpty()
                ? new Translated(filled.request(), shared.plan, filled.values())
                : withParameters(namespace, request, template, choice.without(rejected));
    }

    /** An error must point into the client's own text. */
    private Translated withConstants(RelationNamespace namespace, Translator.Request request, Template template) {
        try {
            return asWritten(namespace, request.with(template.sql()));
        } catch (PgException _) {
            return asWritten(namespace, request);
        }
    }

    /** Its literals stay as they are. */
    public Translated asWritten(RelationNamespace namespace, Translator.Request request) {
        return new Translated(request, find(namespace, request).plan, List.of());
    }

    private Cached find(RelationNamespace namespace, Translator.Request request) {
        Cached known = plans.get(new Key(request));
        return known != null ? known : translateOnce(namespace, request);
    }

    /** On a new node a thousand sessions that each translated it would link the same code, and take a minute. */
    private Cached translateOnce(RelationNamespace namespace, Translator.Request request) {
        Lock turn = turns.get(request, _ -> new ReentrantLock());
        boolean mine = awaitTurn(turn);
        try {
            Cached known = plans.get(new Key(request));
            // Sessions that translate it at the same time must end up with one plan, and so with one shape.
            return known != null ? known : plans.addIfAbsent(new Key(request), make(namespace, request));
        } finally {
            if (mine) {
                turn.unlock();
            }
        }
    }

    private static boolean awaitTurn(Lock turn) {
        for (long left = TURN_PATIENCE.dividedBy(CHECK_INTERVAL); left > 0; left--) {
            if (Uninterruptibles.tryLockUninterruptibly(turn, CHECK_INTERVAL)) {
                return true;
            }
            Work.check();
        }
        return false;
    }

    /** What translating has charged are its computed constants, which need be in neither text. */
    private Cached make(RelationNamespace namespace, Translator.Request request) {
        long heldBefore = Work.heldBytes();
        made.increment();
        Translator.Shared shared = Translator.share(request);
        RunSizes known = sizes.get(Lineage.of(request, namespace, shared.translation()), _ -> new RunSizes());
        var plan = new QueryPlan(request.sql(), namespace, shared.translation(), known);
        long texts = (long) request.sql().length() + plan.translation().sql().length();
        return new Cached(
                plan,
                shared.literals(),
                Ints.saturatedCast(1024 + texts + (Work.heldBytes() - heldBefore) / BYTES_PER_CHARACTER));
    }
}
