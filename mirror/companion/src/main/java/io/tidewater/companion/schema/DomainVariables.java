package io.tidewater.companion.schema;

import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.Relation;
import io.tidewater.pgsql.PgException;
import java.util.Optional;
import java.util.Set;

/** The companion's columns have only the types under their domains. So a variable of such a column's {@code %TYPE} gets the domain by name. */
record DomainVariables(Excerpt excerpt, String function, SqlText body, Catalog under) {
    /** @throws Declined if a domain cannot take such a place */
    SqlText spelt(Set<ObjectName> needs) {
        var text = new StringBuilder(body.sql());
        for (int column = body.tokens().size() - 1; column >= 0; column--) {
            if (body.at(column + 1).isSymbol("%") && body.isKeyword(column + 2, "type")) {
                int from = body.at(start(column)).start();
                int to = body.at(column + 2).end();
                domainAt(column, needs).ifPresent(domain -> text.replace(from, to, " " + domain.quoted()));
            }
        }
        return body.sql().contentEquals(text) ? body : SqlText.of(text.toString());
    }

    private int start(int name) {
        return body.qualifier(name).isPresent() ? start(name - 2) : name;
    }

    private Optional<ObjectName> domainAt(int index, Set<ObjectName> needs) {
        String column = body.at(index).text();
        Relation relation = relationAt(index).orElse(null);
        if (relation == null) {
            return Optional.empty();
        }
        Optional<Relation.Attribute> stored = relation instanceof Relation.Table table
                ? table.columns().stream()
                        .filter(it -> it.name().equals(column))
                        .findFirst()
                : Optional.empty();
        Optional<Relation.Name> domain = under.domainOf(relation, column);
        if (!stored.map(Relation.Attribute::domain).orElse(domain.isPresent())) {
            return Optional.empty();
        }
        return Optional.of(domain.filter(_ -> isTypeOfVariable(index))
                .filter(_ -> stored.filter(it -> it.collation() == it.type().defaultCollation())
                        .isPresent())
                .filter(name -> under.mayUseSchema(name.schema(), Actor.SESSION))
                .map(name -> ObjectName.type(name.schema(), name.name()))
                .filter(name -> excerpt.need(name, needs))
                .orElseThrow(() -> new Declined("it lacks the domain of %s%%TYPE in %s".formatted(column, function))));
    }

    /** Empty for one that the user may not read, whose columns the companion lacks anyway. */
    private Optional<Relation> relationAt(int column) {
        String schema = body.qualifier(column - 2).orElse(null);
        try {
            return body.qualifier(column)
                    .flatMap(name -> under.partition(schema, name, Actor.SESSION)
                            .flatMap(partition -> under.relation(
                                    partition.table().schema(),
                                    partition.table().name()))
                            .or(() -> under.relation(schema, name)));
        } catch (PgException _) {
            return Optional.empty();
        }
    }

    /** The name of a function or of a block hides a table's. */
    private boolean isTypeOfVariable(int column) {
        String table = body.at(column - 2).text();
        return body.followsVariable(start(column))
                && !table.equals(function)
                && body.words()
                        .noneMatch(label -> body.at(label).text().equals(table)
                                && body.at(label - 1).isSymbol("<<"));
    }
}
