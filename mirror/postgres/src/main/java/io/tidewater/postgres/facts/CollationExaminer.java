package io.tidewater.postgres.facts;

import com.ibm.icu.util.VersionInfo;
import io.tidewater.dialect.collation.Aspect;
import io.tidewater.dialect.collation.CollationAttributes;
import io.tidewater.dialect.collation.Evidence;
import io.tidewater.dialect.collation.Examination;
import io.tidewater.dialect.collation.Recipe;
import io.tidewater.dialect.collation.Repertoire;
import io.tidewater.dialect.collation.SourceCollation;
import io.tidewater.dialect.value.SourceEncoding;
import io.tidewater.postgres.connection.DatabaseException;
import io.tidewater.postgres.connection.SourceConnection;
import io.tidewater.table.schema.Attributes;
import java.nio.charset.CharsetEncoder;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists the source's collations, and asks it how each treats the probes. It asks nothing that it has an answer to. */
final class CollationExaminer {
    private static final Logger LOG = LoggerFactory.getLogger(CollationExaminer.class);
    private static final String EXAMINER = "examiner";

    /** Those in which bytes have the order of the code points. */
    private static final Set<String> ORDERED_ENCODINGS = Set.of("UTF8", "LATIN1", "SQL_ASCII");

    /** The columns that name a locale differ between releases, so they are read as JSON. */
    private static final String LIST = """
            SELECT c.oid::bigint, nspname, collname, format('%I.%I', nspname, collname), collisdeterministic,
              coalesce(datlocprovider, collprovider), locale, coalesce(datcollate, collcollate, ''),
              coalesce(datctype, collctype, ''), coalesce(own ->> 'daticurules', own ->> 'collicurules', ''),
              coalesce(CASE WHEN d.oid IS NULL THEN pg_collation_actual_version(c.oid)
                ELSE pg_database_collation_actual_version(d.oid) END, '')
            FROM pg_collation c JOIN pg_namespace n ON n.oid = collnamespace
              LEFT JOIN pg_database d ON collprovider = 'd' AND datname = current_database(),
              coalesce(to_jsonb(d), to_jsonb(c)) own,
              coalesce(own ->> 'datlocale', own ->> 'daticulocale', own ->> 'colllocale', own ->> 'colliculocale', '') locale
            WHERE c.oid = ANY (?::bigint[]::oid[]) ORDER BY array_position(?::bigint[], c.oid::bigint)
            """;

    /** A collation that has yet to be examined. */
    record Listed(long id, String schema, String name, String sql, Recipe recipe, String version) {}

    /** One question, which many collations may share. */
    private record Subject(Aspect aspect, Recipe recipe, String version) {
        /** The rest of an ICU version is that of one locale's order. */
        static Subject of(Aspect aspect, Recipe recipe, String version) {
            return new Subject(
                    aspect,
                    recipe.deciding(aspect),
                    aspect == Aspect.ORDER ? version : version.replaceFirst("^(\\d+\\.\\d+).*", "$1"));
        }
    }

    private final String stamp;
    private final boolean bytesAreOrdered;
    private final Repertoire repertoire;
    private final List<Aspect> aspects;

    /** Empty where this machine or the source lacks the locale. That is not published, so the next start tries again. */
    private final Map<Subject, Optional<Evidence>> examined = new HashMap<>();

    /** @param published what this topic held before, which stands if nothing that it depends on has changed */
    CollationExaminer(SourceConnection link, Repertoire wanted, List<Aspect> aspects, Attributes published) {
        String encoding = link.one("SHOW server_encoding", row -> row.getString(1));
        this.stamp = "probes %d, Java %d, ICU4J %s, %s, %s"
                .formatted(
                        Examination.REVISION,
                        Runtime.version().feature(),
                        VersionInfo.ICU_VERSION,
                        encoding,
                        link.one("SELECT version()", row -> row.getString(1)));
        this.bytesAreOrdered = ORDERED_ENCODINGS.contains(encoding);
        this.repertoire = encoding.equals("UTF8") ? wanted : heldBy(encoding, wanted);
        this.aspects = aspects;
        if (published.get(EXAMINER).equals(Optional.of(stamp))) {
            for (SourceCollation each : CollationAttributes.read(published)) {
                each.evidence()
                        .forEach((aspect, evidence) ->
                                examined.put(Subject.of(aspect, each.recipe(), each.version()), Optional.of(evidence)));
            }
        }
    }

    /** Those of the collations that still exist, in the order given. */
    static List<Listed> list(SourceConnection link, List<Long> ids) {
        long[] array = ids.stream().mapToLong(Long::longValue).toArray();
        return link.query(LIST, CollationExaminer::listed, array, array);
    }

    boolean knows(Listed collation) {
        return examined.keySet().containsAll(subjects(collation));
    }

    boolean canOrder(Listed collation) {
        return collation.recipe.fixes(Aspect.ORDER) || evidence(collation).containsKey(Aspect.ORDER);
    }

    void examine(SourceConnection link, Listed collation) {
        link.run("SET work_mem = '64MB'");
        subjects(collation)
                .forEach(subject -> examined.computeIfAbsent(subject, _ -> examine(link, collation, subject.aspect)));
    }

    private Optional<Evidence> examine(SourceConnection link, Listed collation, Aspect aspect) {
        try {
            return Examination.of(collation.recipe, collation.version, aspect, repertoire)
                    .map(it -> it.judge(ask(link, collation, aspect, it.probes())));
        } catch (DatabaseException e) {
            link.run("SELECT"); // If the fault is the connection's and not the collation's, this fails too.
            LOG.warn("Could not examine the collation {}: {}", collation.sql, e.getMessage());
            return Optional.empty();
        }
    }

    /** The attributes for those of the collations that it {@link #knows}. */
    Attributes describe(List<Listed> collations) {
        Map<String, String> values = new HashMap<>(CollationAttributes.write(collations.stream()
                        .filter(this::knows)
                        .map(each -> new SourceCollation(
                                each.id, each.schema, each.name, each.recipe, each.version, evidence(each)))
                        .toList())
                .values());
        values.put(EXAMINER, stamp);
        return Attributes.of(values);
    }

    private Map<Aspect, Evidence> evidence(Listed collation) {
        Map<Aspect, Evidence> evidence = new EnumMap<>(Aspect.class);
        for (Subject subject : subjects(collation)) {
            examined.getOrDefault(subject, Optional.empty()).ifPresent(found -> evidence.put(subject.aspect, found));
        }
        return evidence;
    }

    /** PostgreSQL has no regular expressions under a nondeterministic collation. */
    private List<Subject> subjects(Listed collation) {
        Recipe recipe = collation.recipe;
        return aspects.stream()
                .filter(aspect -> recipe.deterministic() || !aspect.isClass())
                .filter(aspect -> !recipe.fixes(aspect) || (aspect == Aspect.ORDER && !bytesAreOrdered))
                .map(aspect -> Subject.of(aspect, recipe, collation.version))
                .toList();
    }

    private static List<String> ask(SourceConnection link, Listed collation, Aspect aspect, List<String> probes) {
        return link.query("""
                SELECT (%s)::text FROM (SELECT n, given COLLATE %s FROM unnest(?::text[]) WITH ORDINALITY AS p(given, n))
                  AS probes(n, probe) ORDER BY n""".formatted(aspect.question(), collation.sql), row -> row.getString(1), (Object)
                probes.toArray(String[]::new));
    }

    /** Of an encoding that is not known, only ASCII is examined. */
    private static Repertoire heldBy(String encoding, Repertoire wanted) {
        CharsetEncoder encoder = SourceEncoding.named(encoding).charset().newEncoder();
        return wanted.filter(c -> Character.isBmpCodePoint(c) && encoder.canEncode((char) c));
    }

    private static Listed listed(ResultSet row) throws SQLException {
        Recipe.Provider provider = switch (row.getString(6)) {
            case "i" -> Recipe.Provider.ICU;
            case "b" -> Recipe.Provider.BUILTIN;
            default -> Recipe.Provider.LIBC;
        };
        boolean libc = provider == Recipe.Provider.LIBC;
        var recipe = new Recipe(
                provider,
                row.getString(libc ? 8 : 7),
                row.getString(libc ? 9 : 7),
                row.getString(10),
                row.getBoolean(5));
        return new Listed(
                row.getLong(1), row.getString(2), row.getString(3), row.getString(4), recipe, row.getString(11));
    }
}
