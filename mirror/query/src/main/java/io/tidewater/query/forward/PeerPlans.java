package io.tidewater.query.forward;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import io.tidewater.base.Json;
import io.tidewater.engine.QueryEngine;
import io.tidewater.engine.admission.RunningQuery;
import io.tidewater.follow.Database;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.plan.RecurringCache;
import io.tidewater.query.plan.Translations;
import io.tidewater.query.plan.Translations.Translated;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.query.view.NamedObjects;
import io.tidewater.query.view.OwnObjects;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.NewestAccess;
import io.tidewater.table.access.SourceAccess;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The plans that peers have defined, by digest. A run of a known one is neither parsed nor translated here. */
public final class PeerPlans {
    private static final int MOST_CHARACTERS = 16 << 20;

    private final QueryEngine engine;
    private final Translations translations;
    private final NewestAccess ownAccess;
    private final Supplier<OwnObjects> views;
    private final Cache<HashCode, Defined> plans = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MOST_CHARACTERS)
            .<HashCode, Defined>weigher((_, plan) -> plan.text.length())
            .expireAfterAccess(RecurringCache.LIFETIME)
            .softValues()
            .build();

    /** By digest, for as long as a plan has them. */
    private final Cache<String, SourceAccess> records =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

    public PeerPlans(
            QueryEngine engine, Translations translations, NewestAccess ownAccess, Supplier<OwnObjects> views) {
        this.engine = engine;
        this.views = views;
        this.translations = translations;
        this.ownAccess = ownAccess;
    }

    /** Empty if the peer must send more. */
    Optional<Defined> of(ForwardedRun run) {
        return Optional.ofNullable(plans.getIfPresent(run.plan()))
                .or(() -> run.definition().flatMap(text -> define(run, text)));
    }

    private Optional<Defined> define(ForwardedRun run, String text) {
        PlanDefinition definition = Json.parse(text.getBytes(UTF_8), PlanDefinition.class);
        // With this node's own object, the plan is the one that its own sessions have.
        return ownAccess
                .now()
                .filter(own -> own.digest().equals(definition.access()))
                .or(() -> Optional.ofNullable(records.getIfPresent(definition.access())))
                .or(() -> run.access().map(SourceAccess::of))
                .map(record -> {
                    records.put(definition.access(), record);
                    return plans.get(run.plan(), _ -> new Defined(definition, record, text));
                });
    }

    final class Defined {
        private final PlanDefinition definition;
        private final SourceAccess record;
        private final String text;
        private final NamedObjects named;
        private volatile @Nullable Translated last;

        private Defined(PlanDefinition definition, SourceAccess record, String text) {
            this.definition = definition;
            this.record = record;
            this.text = text;
            named = new NamedObjects(definition.sql());
        }

        /** The run with all that a further node may lack. */
        ForwardedRun sentWith(ForwardedRun run) {
            return new ForwardedRun(
                    run.plan(),
                    Optional.of(text),
                    Optional.of(record.attributes()),
                    run.stamp(),
                    run.mayMove(),
                    run.account(),
                    run.traffic(),
                    run.nanosLeft(),
                    run.isWatched(),
                    run.isAnalyzed(),
                    run.settings(),
                    run.inputs());
        }

        String databaseName() {
            return definition.database();
        }

        Database database() {
            return definition.database().equals("applied") ? Database.APPLIED : Database.LIVE;
        }

        /** Empty if the plan comes out otherwise here. */
        Optional<QueryPlan> at(Snapshot snapshot, RunningQuery running) {
            Translated known = last;
            RelationNamespace namespace = translations.namespace(snapshot, named.among(views.get()));
            if (known != null && known.plan().namespace().equals(namespace)) {
                translations.keep(known);
                return Optional.of(known.plan());
            }
            Optional<Translated> made =
                    engine.translate(running, () -> definition.translate(translations, namespace, snapshot, record));
            last = made.orElse(null);
            return made.map(Translated::plan);
        }
    }
}
