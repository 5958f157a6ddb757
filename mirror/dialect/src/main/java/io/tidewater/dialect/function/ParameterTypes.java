package io.tidewater.dialect.function;

import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The types of a statement's parameters: declared by the client, or taken from where each is first used. */
public final class ParameterTypes {
    private static final int MAX_PARAMETERS = 65_535;

    private final List<SqlType> types = new ArrayList<>();

    private final LiteralOperands literals;

    public ParameterTypes(List<Integer> oids, LiteralOperands literals) {
        this.literals = literals;
        for (int oid : oids) {
            types.add(
                    oid == 0
                            ? SqlType.UNKNOWN
                            : SqlTypes.find(oid)
                                    .orElseThrow(
                                            () -> PgException.unsupported("a parameter of the type with OID " + oid)));
        }
    }

    public Expr refer(Functions functions, int index) {
        if (literals.has(index)) {
            return literals.refer(functions, index);
        } else if (index < 0 || index >= MAX_PARAMETERS) {
            throw new PgException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + (index + 1));
        }
        types.addAll(Collections.nCopies(Math.max(index + 1 - types.size(), 0), SqlType.UNKNOWN));
        SqlType type = types.get(index);
        return type.is(Kind.UNKNOWN) ? new Expr.Parameter(index, type) : use(functions, index, type);
    }

    /** The parameter as the given type, which becomes its own if it has none yet. */
    Expr use(Functions functions, int index, SqlType type) {
        if (literals.has(index)) {
            return literals.use(functions, index, type);
        }
        SqlType plain = type.plain();
        if (types.get(index).is(Kind.UNKNOWN)) {
            types.set(index, plain);
        } else if (!types.get(index).equals(plain)) {
            throw new PgException(
                    SqlState.AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter $" + (index + 1));
        }
        return TextForms.read(functions, new Expr.Parameter(index, SqlType.TEXT), plain);
    }

    /** One that nothing gave a type is text. */
    public List<SqlType> resolved() {
        return types.stream()
                .map(type -> type.is(Kind.UNKNOWN) ? SqlType.TEXT : type)
                .toList();
    }
}
