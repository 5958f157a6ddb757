package io.tidewater.query.system;

import io.tidewater.dialect.Relation;
import io.tidewater.pgsql.lexer.Quoting;

record QualifiedName(String schema, String name) {
    static QualifiedName of(Relation relation) {
        return new QualifiedName(relation.schema(), relation.name());
    }

    String printed() {
        return Quoting.identifierIfNeeded(schema) + "." + Quoting.identifierIfNeeded(name);
    }
}
