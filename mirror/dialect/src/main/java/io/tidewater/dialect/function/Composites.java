package io.tidewater.dialect.function;

import com.google.common.base.Splitter;
import io.tidewater.dialect.plan.Core;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.type.UserType;
import java.util.List;

/** The null tests of composites, which look at each field. The mirror holds a composite as its text, as it does other types of the source's own. */
public final class Composites {
    private Composites() {}

    static void define(FunctionTable table) {
        table.scalar("#fields_are(text, bool) bool").java((String text, Boolean present) -> {
            List<String> fields = Splitter.on(',')
                    .splitToList(text.substring(1, text.length() - 1).replaceAll("\"[^\"]*\"", "_"));
            if (fields.size() == 2 && fields.contains("") && (present || text.equals("(,)"))) {
                throw PgException.unsupported("testing " + text + ", which may be a composite or a range, for null");
            }
            return fields.stream().allMatch(field -> field.isEmpty() != present);
        });
    }

    public static boolean mayBeOne(SqlType type) {
        return type.is(Kind.OPAQUE)
                && type.identity() instanceof UserType
                && !type.identity().typeName().equals("citext");
    }

    /** Whether all fields are null or, if negated, none is. */
    public static Expr testNull(Functions functions, Expr value, boolean negated) {
        return functions.inline(
                "CASE WHEN $1 LIKE '(%)' THEN \"#fields_are\"($1, $2) ELSE ($1 IS NOT NULL) = $2 END",
                List.of(Core.relabel(Choices.once(value), SqlType.TEXT), new Expr.Constant(negated, SqlType.BOOL)));
    }
}
