package io.tidewater.companion.schema;

import static io.tidewater.pgsql.lexer.Quoting.identifier;
import static io.tidewater.pgsql.lexer.Quoting.literal;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.table.schema.SourceDomain;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceType;
import io.tidewater.table.schema.SourceView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The source's enums, domains and composite types. */
final class TypeDeclarations {
    private static final Pattern OF_SESSION =
            Pattern.compile("now|\\w+_timestamp|current_\\w+|localtime(stamp)?|date|timestamp|interval");

    private final Excerpt excerpt;
    private final Set<ObjectName> withParts = new HashSet<>();
    private final Set<ObjectName> plainDomains = new HashSet<>();
    private final Set<String> domains = new HashSet<>();
    private final Set<String> builtIns = new HashSet<>();

    /** What the columns and functions that were met say of their types. */
    private final Map<ObjectName, List<String>> labels = new HashMap<>();

    private final Map<ObjectName, List<SourceView.Output>> fields = new HashMap<>();

    TypeDeclarations(Excerpt excerpt) {
        this.excerpt = excerpt;
    }

    boolean usesBuiltIn(String name) {
        return builtIns.contains(name);
    }

    boolean has(ObjectName name) {
        return withParts.contains(name) || plainDomains.contains(name);
    }

    /** Whether it is one that the user may not name. */
    boolean isHidden(ObjectName name) {
        if (!has(name)) {
            return false;
        }
        return !excerpt.source.catalog().mayUseSchema(name.schema(), Actor.SESSION)
                || (withParts.contains(name)
                        && !excerpt.source
                                .showsType()
                                .test(new UserType(name.schema(), name.name(), false, ',', false)));
    }

    /** The mirror does not know a domain's default, which a column of a temporary table would take. */
    void checkColumnsOf(SqlText statement) {
        if (!statement.isKeyword(0, "create", "alter")) {
            return;
        }
        int query = statement
                .words()
                .filter(index -> statement.isKeyword(index, "select"))
                .findFirst()
                .orElse(statement.tokens().size());
        statement.words().filter(index -> index < query).forEach(index -> {
            int column = index - (statement.qualifier(index).isPresent() ? 3 : 1);
            if (domains.contains(statement.at(index).text())
                    && statement.at(column).isIdentifier()
                    && !statement.isKeyword(column, "as", "table", "view", "column")) {
                throw new Declined("it lacks the default of the domain "
                        + statement.at(index).text());
            }
        });
    }

    void learn(SourceFunction.Type type) {
        if (SqlType.parse(type.name()).identity() instanceof UserType user) {
            type.fields().ifPresent(all -> fields.put(ObjectName.type(user.schema(), user.typeName()), all));
        }
    }

    /** How DDL names a type, if the companion can have it. */
    Optional<String> spell(SqlType type, int modifier, Set<ObjectName> needs) {
        SqlType scalar = type.scalar();
        String brackets = scalar.equals(type) ? "" : "[]";
        if (scalar.identity() instanceof UserType user) {
            ObjectName name = ObjectName.type(user.schema(), user.typeName());
            if (user.isEnum()) {
                labels.putIfAbsent(name, scalar.labels());
            }
            return Optional.of(name.quoted() + brackets)
                    .filter(_ -> !user.isStray()
                            && (excerpt.isBrought(name) || (excerpt.need(name, needs) && !excerpt.isUnreadable(name))));
        }
        String name = scalar.identity().typeName();
        builtIns.add(name);
        // The names in such a value would be looked up in the companion.
        return name.matches("reg(?!config).*")
                ? Optional.empty()
                : Optional.of(
                        modifier < 0
                                ? "pg_catalog." + identifier(name) + brackets
                                : SqlTypes.format(type.plain(), modifier));
    }

    Optional<Declaration> of(ObjectName name) {
        if (excerpt.isBrought(name)) {
            return Optional.empty();
        }
        Set<ObjectName> needs = new HashSet<>();
        try {
            return excerpt.source
                    .catalog()
                    .domain(name.schema(), name.name())
                    .flatMap(domain -> domain(name, domain, needs))
                    .or(() -> enumeration(name))
                    .or(() -> composite(name, needs))
                    .map(sql -> {
                        (sql.startsWith("CREATE DOMAIN") && needs.isEmpty() ? plainDomains : withParts).add(name);
                        return new Declaration(sql, needs);
                    });
        } catch (PgException e) {
            excerpt.refuse(name, e);
            return Optional.empty();
        }
    }

    private Optional<String> enumeration(ObjectName name) {
        return excerpt.source
                .functions()
                .enumeration(name.schema(), name.name())
                .map(SqlType::labels)
                .or(() -> Optional.ofNullable(labels.get(name)))
                .filter(all -> !all.isEmpty())
                .map(all -> "CREATE TYPE %s AS ENUM (%s)"
                        .formatted(
                                name.quoted(),
                                all.stream().map(Quoting::literal).collect(joining(", "))));
    }

    private Optional<String> domain(ObjectName name, SourceDomain domain, Set<ObjectName> needs) {
        if (domain.obstacle().isPresent()
                || domain.checks().stream()
                        .anyMatch(check -> ClosedNames.firstIn(SqlText.of(check.condition()))
                                .isPresent())) {
            return Optional.empty();
        }
        domains.add(name.name());
        SqlType base = SqlType.parse(domain.base());
        Optional<String> spelt =
                spell(base, -1, needs).map(type -> base.scalar().identity() instanceof UserType ? type : domain.base());
        String checks = domain.checks().stream()
                .map(check -> check(name, check.name(), SqlText.of(check.condition()), needs))
                .collect(joining());
        return spelt.map(type -> "CREATE DOMAIN %s AS %s%s;%s"
                .formatted(name.quoted(), type, domain.notNull() ? " NOT NULL" : "", checks));
    }

    /**
     * PostgreSQL keeps a domain's checks with their constants computed, and here the time and the settings are constants. So a check
     * that may read those goes into a function, whose plan ends with the statement.
     */
    private String check(ObjectName domain, String name, SqlText condition, Set<ObjectName> needs) {
        needs.addAll(excerpt.read(condition, excerpt.source.catalog()));
        String add = "ALTER DOMAIN %s ADD CONSTRAINT %s CHECK".formatted(domain.quoted(), identifier(name));
        if (condition
                .words()
                .noneMatch(
                        index -> OF_SESSION.matcher(condition.at(index).text()).matches())) {
            return "%s (%s);".formatted(add, condition.sql());
        }
        String function = "%s.check_%s"
                .formatted(ObjectName.OWN_SCHEMA, Hashing.murmur3_128().hashUnencodedChars(condition.sql()));
        return "CREATE OR REPLACE FUNCTION %s(value anyelement) RETURNS boolean LANGUAGE plpgsql STABLE AS %s; %s (%1$s(VALUE));"
                .formatted(function, literal("BEGIN RETURN " + condition.forCompanion() + "; END"), add);
    }

    private Optional<String> composite(ObjectName name, Set<ObjectName> needs) {
        Optional<List<SourceView.Output>> all = Optional.ofNullable(fields.get(name))
                .or(() -> SourceType.of(
                                excerpt.source.database(), new UserType(name.schema(), name.name(), false, ',', false))
                        .flatMap(SourceType::fields)
                        .map(described -> Lists.transform(
                                described,
                                field -> new SourceView.Output(
                                        field.name(), field.type(), field.modifier(), field.refined()))));
        return all.flatMap(wanted -> {
            List<String> spelt = wanted.stream()
                    .filter(field -> !field.refined())
                    .flatMap(field -> spell(SqlType.parse(field.type()), field.modifier(), needs)
                            .map(type -> identifier(field.name()) + " " + type)
                            .stream())
                    .toList();
            return Optional.of("CREATE TYPE %s AS (%s)".formatted(name.quoted(), String.join(", ", spelt)))
                    .filter(_ -> spelt.size() == wanted.size());
        });
    }
}
