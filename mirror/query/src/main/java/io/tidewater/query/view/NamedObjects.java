package io.tidewater.query.view;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidewater.pgsql.lexer.Lexer;
import io.tidewater.pgsql.lexer.Token;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells whether one statement may name a relation of the mirror's own. If not, it is translated as if there were none, so that its
 * plan outlasts their changes. Any thread may call.
 */
public final class NamedObjects {
    private static final LoadingCache<OwnObjects, Set<String>> NAMES = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .build(objects -> Stream.concat(
                            objects.relations(), objects.tables().stream().flatMap(it -> it.queryAsView().stream()))
                    .map(relation -> relation.name().name())
                    .collect(Collectors.toSet()));

    private record Verdict(Set<String> names, boolean isNamed) {}

    private final String sql;
    private volatile Verdict last = new Verdict(Set.of(), false);

    public NamedObjects(String sql) {
        this.sql = sql;
    }

    /** All of them, or none. */
    @SuppressWarnings("ReferenceEquality") // They are one object until they change.
    public OwnObjects among(OwnObjects all) {
        if (all.views().isEmpty() && all.tables().isEmpty()) {
            return OwnObjects.NONE;
        }
        Set<String> names = NAMES.get(all);
        Verdict known = last;
        if (known.names != names) {
            known = new Verdict(names, hasOneOf(names));
            last = known;
        }
        return known.isNamed ? all : OwnObjects.NONE;
    }

    private boolean hasOneOf(Set<String> names) {
        var lexer = new Lexer(sql);
        for (Token token = lexer.next(); token.kind() != Token.Kind.END; token = lexer.next()) {
            if (token.isIdentifier() && names.contains(token.text())) {
                return true;
            }
        }
        return false;
    }
}
