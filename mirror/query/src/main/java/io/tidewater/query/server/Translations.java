package io.tidewater.query.server;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidewater.base.Work;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.Translator;
import io.tidewater.dialect.shape.LiteralOperands;
import io.tidewater.dialect.shape.Template;
import io.tidewater.pgsql.PgException;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.TableSchema;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Translates each statement once for all sessions that give it the same meaning. */
final class Translations {
    /** A statement that fails slowly must not make all who send it wait in a row. */
    private static final Duration TURN_PATIENCE = Duration.ofSeconds(10);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** What a plan takes for each character of its texts. */
    private static final int BYTES_PER_CHARACTER = 16;

    private static final long MAX_CHARACTERS =
            Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 16 / BYTES_PER_CHARACTER);

    /** Snapshots share one list and one set of attributes for as long as their schemas hold, so identity will do. */
    private record Schemas(List<TableSchema> tables, Attributes database) {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(Object other) {
            return other instanceof Schemas that && tables == that.tables && database == that.database;
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(tables);
        }
    }

    /** What a session keeps of a statement. Its plan counts only against the cache, so it goes if the heap needs the room. */
    final class Translated {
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

        QueryPlan plan() {
            QueryPlan known = plan.get();
            if (known == null) {
                known = planOf(namespace, request);
                plan = new SoftReference<>(known);
            }
            return known;
        }

        /** The values of the plan's parameters, if those stand for the statement's literals. */
        List<String> literals() {
            return literals;
        }

        boolean isRepeatable() {
            return repeatable;
        }

        boolean isBrief() {
            QueryPlan known = plan.get();
            return known != null && known.isBrief();
        }
    }

    /** @param characters what it counts as in the cache */
    private record Cached(QueryPlan plan, int characters) {}

    /** Which literals have differed among the statements that are otherwise alike. */
    private static final class Variation {
        private final Template first;
        private final AtomicLong varying = new AtomicLong();

        /** Parameters were tried, and one of them could not stand for its literal. */
        volatile boolean hopeless;

        Variation(Template first) {
            this.first = first;
        }

        long add(Template another) {
            return hopeless ? 0 : varying.accumulateAndGet(another.differences(first), (a, b) -> a | b);
        }
    }

    private final Cache<List<String>, Variation> variations = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CHARACTERS / 2)
            .<List<String>, Variation>weigher((pieces, variation) ->
                    256 * pieces.size() + 2 * variation.first.fill(0).sql().length())
            .expireAfterAccess(Duration.ofMinutes(10))
            .build();

    private final LoadingCache<Schemas, RelationNamespace> namespaces = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(16)
            .build(schemas -> new RelationNamespace(schemas.tables(), schemas.database()));

    private final Cache<Translator.Request, Cached> plans = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CHARACTERS)
            .<Translator.Request, Cached>weigher((_, cached) -> cached.characters)
            .expireAfterAccess(Duration.ofMinutes(10))
            .build();

    private final Cache<Translator.Request, Lock> turns =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

    RelationNamespace namespace(Snapshot snapshot) {
        return namespaces.get(new Schemas(snapshot.tables(), snapshot.database()));
    }

    /**
     * Literals that have been seen to vary become parameters, where that changes nothing. The others stay, since the
     * engine does better with constants.
     *
     * @param request its catalog must be one of the namespace's
     */
    Translated translate(RelationNamespace namespace, Translator.Request request) {
        Template template = Template.of(request.sql()).orElse(null);
        if (template == null) {
            return asWritten(namespace, request);
        }
        Conventions conventions = request.conventions();
        boolean mayShare = !template.literals().isEmpty()
                && request.parameterOids().isEmpty()
                && conventions.literals().equals(conventions.times());
        Variation variation = mayShare ? variations.get(template.pieces(), _ -> new Variation(template)) : null;
        long varying = variation == null ? 0 : variation.add(template);
        if (variation == null || varying == 0) {
            return withConstants(namespace, request, template);
        }
        Template.Filled filled = template.fill(varying);
        Optional<Translated> shared = attempt(namespace, request.with(filled.sql(), filled.oids()));
        Optional<LiteralOperands> operands =
                shared.flatMap(found -> found.plan().literalOperands());
        if (operands.filter(found -> found.accepts(filled.values())).isPresent()) {
            return new Translated(
                    shared.orElseThrow().request, shared.orElseThrow().plan(), filled.values());
        }
        Translated own = withConstants(namespace, request, template);
        if (operands.isEmpty()) {
            variation.hopeless = true;
        }
        return own;
    }

    /** Notes that a session still runs it, so that later ones find the same plan. */
    void keep(Translated translated) {
        var _ = plans.getIfPresent(translated.request);
    }

    /** An error must point into the client's own text. */
    private Translated withConstants(RelationNamespace namespace, Translator.Request request, Template template) {
        return attempt(namespace, request.with(template.fill(0).sql(), request.parameterOids()))
                .orElseGet(() -> asWritten(namespace, request));
    }

    private Optional<Translated> attempt(RelationNamespace namespace, Translator.Request request) {
        try {
            return Optional.of(asWritten(namespace, request));
        } catch (PgException _) {
            return Optional.empty();
        }
    }

    private Translated asWritten(RelationNamespace namespace, Translator.Request request) {
        return new Translated(request, planOf(namespace, request), List.of());
    }

    private QueryPlan planOf(RelationNamespace namespace, Translator.Request request) {
        Cached known = plans.getIfPresent(request);
        return (known != null ? known : translateOnce(namespace, request)).plan;
    }

    /** On a new node a thousand sessions that each translated it would link the same code, and take a minute. */
    private Cached translateOnce(RelationNamespace namespace, Translator.Request request) {
        Lock turn = turns.get(request, _ -> new ReentrantLock());
        boolean mine = awaitTurn(turn);
        try {
            Cached known = plans.getIfPresent(request);
            Cached made = known != null ? known : make(namespace, request);
            // Sessions that translate it at the same time must end up with one plan, and so with one shape.
            return plans.get(request, _ -> made);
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
    private static Cached make(RelationNamespace namespace, Translator.Request request) {
        long heldBefore = Work.heldBytes();
        var plan = new QueryPlan(request.sql(), namespace, Translator.translate(request));
        long texts = (long) request.sql().length() + plan.translation().sql().length();
        return new Cached(
                plan, Ints.saturatedCast(1024 + texts + (Work.heldBytes() - heldBefore) / BYTES_PER_CHARACTER));
    }
}
