package io.tidewater.query.server;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.dialect.Translator;
import io.tidewater.pgwire.PgType;
import io.tidewater.query.system.Namespace;
import io.tidewater.query.system.SearchPath;
import io.tidewater.table.schema.TableSchema;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;

/** Translates each statement once for all sessions, until a table's schema changes. */
final class Translations {
    private static final long MAX_CHARACTERS = 8 << 20;

    private record Key(
            Namespace namespace, String database, String sql, List<PgType> declared, ZoneId zone, String searchPath) {}

    /** Weak keys are compared by identity, and snapshots share one list for as long as its schemas hold. */
    private final LoadingCache<List<TableSchema>, Namespace> namespaces = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .maximumSize(16)
            .build(Namespace::new);

    private final Cache<Key, QueryPlan> plans = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CHARACTERS)
            .<Key, QueryPlan>weigher((key, plan) ->
                    1024 + key.sql().length() + plan.translation().sql().length())
            .expireAfterAccess(Duration.ofMinutes(10))
            .build();

    QueryPlan plan(
            List<TableSchema> tables,
            String database,
            String sql,
            List<PgType> declared,
            ZoneId zone,
            String searchPath) {
        Namespace namespace = namespaces.get(tables);
        var key = new Key(namespace, database, sql, declared, zone, searchPath);
        QueryPlan plan = plans.getIfPresent(key);
        if (plan == null) {
            List<Integer> oids = declared.stream()
                    .map(type -> type == PgType.UNKNOWN ? 0 : type.oid())
                    .toList();
            plan = new QueryPlan(
                    namespace,
                    Translator.translate(sql, oids, zone, namespace.catalog(database, SearchPath.parse(searchPath))));
            plans.put(key, plan);
        }
        return plan;
    }
}
