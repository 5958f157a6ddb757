package io.tidewater.query.forward;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.hash.Hashing;
import io.tidewater.dialect.Conventions;
import io.tidewater.dialect.Translator;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.plan.Translations;
import io.tidewater.query.plan.Translations.Translated;
import io.tidewater.query.setting.SessionConventions.Meaning;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.query.system.SearchPath;
import io.tidewater.query.view.PortableTimes;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Rights;
import io.tidewater.table.access.RoleRights;
import io.tidewater.table.access.Selection;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.SourceZones;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * All that a plan was translated from, apart from the schemas, so that another node can make the very same plan. It has the rights
 * that the asking node went by. What the other knows of users, roles and policies plays no part.
 *
 * @param sql with parameters in place of the literals that vary
 * @param access the {@linkplain SourceAccess#digest digest} of the record
 * @param reach the {@linkplain RoleRights#reach reach} of the role
 * @param fingerprint of the plan, which another release, or a node that knows other views, may make otherwise
 */
record PlanDefinition(
        String sql,
        List<Integer> parameterOids,
        List<LiteralType> literalTypes,
        PortableTimes times,
        PortableTimes literals,
        Map<Convention, String> unfollowed,
        boolean dumps,
        String database,
        List<String> searchPath,
        String actsAs,
        Set<String> closedSchemas,
        boolean owner,
        boolean asSource,
        Set<Integer> unrestricted,
        String access,
        Optional<Long> role,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Integer> reach,
        boolean appliesPolicies,
        long fingerprint) {
    PlanDefinition {
        reach = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(reach, Set.of()));
    }

    record LiteralType(Kind kind, int precision, int scale) {}

    /** Sets and maps are sorted, so that all nodes write one plan alike. */
    static PlanDefinition of(Translated translated, Meaning meaning, String database) {
        Translator.Request request = translated.request();
        Conventions conventions = request.conventions();
        Rights rights = meaning.rights();
        SearchPath path = meaning.path();
        return new PlanDefinition(
                request.sql(),
                request.parameterOids(),
                request.literalTypes().stream()
                        .map(type -> new LiteralType(type.kind(), type.precision(), type.scale()))
                        .toList(),
                PortableTimes.of(conventions.times()),
                PortableTimes.of(conventions.literals()),
                ImmutableSortedMap.copyOf(conventions.unfollowed()),
                conventions.dumps(),
                database,
                path.named(),
                path.role().actsAs(),
                ImmutableSortedSet.copyOf(path.role().closedSchemas()),
                rights.grants().owner(),
                rights.grants().asSource(),
                rights.grants().unrestricted(),
                rights.access().digest(),
                rights.role().map(acting -> acting.role().oid()),
                rights.role().map(RoleRights::reach).orElse(Set.of()),
                meaning.appliesPolicies(),
                fingerprintOf(translated.plan()));
    }

    /** Empty if the plan comes out otherwise here. */
    Optional<Translated> translate(
            Translations translations, RelationNamespace namespace, Snapshot at, SourceAccess record) {
        // That makes the source's zones known by their ids.
        var _ = SourceZones.of(at.database());

        var rights = new Rights(
                new Grants(owner, asSource, Selection.ALL, Selection.ALL, unrestricted, Selection.ALL),
                record,
                role.map(oid -> record.role(oid).orElseThrow().reaching(reach)));
        var path = new SearchPath(searchPath, record.searcher(actsAs, closedSchemas));
        Translator.Request blank = translations.context(
                new Conventions(times.parsed(), literals.parsed(), unfollowed, dumps),
                namespace.catalog(database, path, rights, appliesPolicies));
        List<SqlType> types = literalTypes.stream()
                .map(type ->
                        type.kind == Kind.NUMERIC ? SqlType.numeric(type.precision, type.scale) : SqlType.of(type.kind))
                .toList();
        var request = new Translator.Request(sql, parameterOids, blank.conventions(), blank.catalog(), types);
        return Optional.of(translations.asWritten(namespace, request))
                .filter(made -> fingerprintOf(made.plan()) == fingerprint);
    }

    private static long fingerprintOf(QueryPlan plan) {
        return Hashing.farmHashFingerprint64()
                .hashString(
                        plan.translation().sql()
                                + (plan.readsOwnView() ? plan.namespace().own().digest() : ""),
                        UTF_8)
                .asLong();
    }
}
