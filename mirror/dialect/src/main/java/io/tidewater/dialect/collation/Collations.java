package io.tidewater.dialect.collation;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The collations that a query may use, by their ids in the source. */
public final class Collations {
    public static final long DEFAULT = 100;
    public static final long C = 950;

    /** For a source that publishes none. */
    public static final Collations BUILT_IN = new Collations(List.of());

    public static final long POSIX = 951;
    private static final String SYSTEM_SCHEMA = "pg_catalog";
    private static final Map<String, Long> STANDARD =
            Map.of("default", DEFAULT, "C", C, "POSIX", POSIX, "ucs_basic", C);

    private final List<SourceCollation> published;
    private final Map<Long, Collation> used = new ConcurrentHashMap<>();

    /** Of several with one id, the first counts. */
    public Collations(List<SourceCollation> published) {
        this.published = List.copyOf(published);
    }

    public Collation get(long id) {
        return used.computeIfAbsent(
                id,
                _ -> described(id)
                        .or(() -> id == POSIX ? described(C) : Optional.empty())
                        .map(Collation::of)
                        .orElseGet(() -> unpublished(id)));
    }

    public Optional<SourceCollation> described(long id) {
        return published.stream().filter(each -> each.id() == id).findFirst();
    }

    public Optional<SourceCollation> described(String schema, String name) {
        return published.stream()
                .filter(each -> each.schema().equals(schema) && each.name().equals(name))
                .findFirst();
    }

    /** The id of the collation that {@code COLLATE} names. */
    public long find(@Nullable String schema, String name) {
        List<SourceCollation> named = published.stream()
                .filter(each -> each.name().equals(name) && (schema == null || schema.equals(each.schema())))
                .toList();
        List<Long> ids = named.stream()
                .filter(each -> each.schema().equals(SYSTEM_SCHEMA)
                        || named.stream().noneMatch(other -> other.schema().equals(SYSTEM_SCHEMA)))
                .map(SourceCollation::id)
                .distinct()
                .toList();
        Long standard = schema == null || schema.equals(SYSTEM_SCHEMA) ? STANDARD.get(name) : null;
        if (standard != null) {
            return standard;
        } else if (ids.size() == 1
                || (!ids.isEmpty()
                        && described(ids.getFirst()).orElseThrow().schema().equals(SYSTEM_SCHEMA))) {
            // Several sources may each have one of PostgreSQL's own, and the first's comes first.
            return ids.getFirst();
        }
        throw PgException.unsupported("collation \"" + name + "\"")
                .withDetail(
                        ids.isEmpty()
                                ? "The source has no such collation, or capture has yet to examine it."
                                : "Several schemas have one of this name, so it needs its schema.");
    }

    private static Collation unpublished(long id) {
        if (id == DEFAULT) {
            return Collation.BUILT_IN;
        } else if (id == C || id == POSIX) {
            return Collation.C;
        }
        throw new PgException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "capture has yet to examine the new collation with OID " + id)
                .withHint("Try again in a few seconds.");
    }
}
