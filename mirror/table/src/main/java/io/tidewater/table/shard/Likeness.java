package io.tidewater.table.shard;

import com.google.common.hash.Hashing;
import io.tidewater.base.Json;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceView;
import io.tidewater.table.source.SourceScope;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A view, function or domain of one shard, in a form that is the same for its equals in the others. Those of the shards after the first
 * are part of the record of access, since they decide whether the first's may stand for them.
 *
 * @param oid the mirror's, or 0 for a domain
 */
public record Likeness(Kind kind, String schema, String name, long oid, String digest) {
    /** Within the record of access. */
    public static final String TOPIC = "likeness";

    public enum Kind {
        VIEW,
        FUNCTION,
        DOMAIN
    }

    public static Likeness of(SourceView view) {
        SourceView.Heading heading = view.heading();
        List<Object> parts = List.of(
                heading.columns(),
                heading.invoker(),
                heading.barrier(),
                heading.permitted(),
                view.definition().map(Likeness::parts));
        return new Likeness(Kind.VIEW, heading.namespace(), heading.name(), view.oid(), digest(parts));
    }

    public static Likeness of(SourceFunction function) {
        List<Object> parts = List.of(
                function.signature().parameters().stream()
                        .map(it -> List.of(it.name(), parts(it.type())))
                        .toList(),
                function.signature().required(),
                function.signature().variadic(),
                function.obstacle(),
                function.sql()
                        .map(sql -> List.of(
                                parts(sql.result()),
                                sql.resultName(),
                                sql.returnsSet(),
                                sql.strict(),
                                sql.definer(),
                                new TreeMap<>(sql.settings()),
                                sql.checkedTypes())),
                function.body().map(body -> List.of(parts(body.definition()), body.quoted(), body.defaults())));
        return new Likeness(Kind.FUNCTION, function.namespace(), function.name(), function.oid(), digest(parts));
    }

    /** @param key its schema and name, each in quotes */
    public static Likeness of(String key, SourceDomain domain) {
        return new Likeness(
                Kind.DOMAIN,
                "",
                key,
                0,
                digest(List.of(domain.base(), domain.notNull(), domain.checks(), domain.obstacle())));
    }

    private static List<Object> parts(SourceView.Definition definition) {
        return List.of(definition.query(), definition.ownRoutine());
    }

    private static List<Object> parts(SourceFunction.Type type) {
        return List.of(type.name(), type.domain(), type.fields());
    }

    private static String digest(List<Object> parts) {
        return Hashing.sha256().hashBytes(Json.bytes(parts)).toString().substring(0, 32);
    }

    /** @param key unique within the shard */
    public Map.Entry<String, String> entry(SourceScope shard, String key) {
        return Map.entry(
                String.join(".", SourceAccess.TOPIC, TOPIC, Integer.toString(shard.number()), key), Json.text(this));
    }
}
