package io.tidewater.dialect.analysis.expression;

import io.tidewater.dialect.Relation;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import java.util.HashSet;
import java.util.Set;

/** Answers {@code pg_typeof}, unless the type may be one that the mirror has no name for: a domain, or a table's row. */
public final class TypeQuestions {
    private final Set<SqlType> underDomains = new HashSet<>();
    private final Set<SqlType> castToDomains = new HashSet<>();
    private final Set<Slot> plainColumns = new HashSet<>();

    public void note(Relation.Attribute column, Slot slot) {
        if (column.domain()) {
            underDomains.add(column.declared().scalar().plain());
        } else {
            plainColumns.add(slot);
        }
    }

    void noteCastToDomain(SqlType base) {
        castToDomains.add(base.scalar().plain());
    }

    Expr typeOf(Expr value) {
        SqlType scalar = value.type().scalar().plain();
        if (castToDomains.contains(scalar)
                || (underDomains.contains(scalar)
                        && (!plainColumns.containsAll(value.slots())
                                || value.contains(Expr.Subquery.class::isInstance)))) {
            throw PgException.unsupported("pg_typeof of what may be a domain");
        } else if (scalar.is(Kind.RECORD)
                && scalar.members().stream().anyMatch(field -> !field.name().matches("f\\d+"))) {
            throw PgException.unsupported("pg_typeof of a whole row");
        }
        return Core.after(value, new Expr.Constant((long) value.type().oid(), SqlType.of(Kind.REGTYPE)));
    }
}
