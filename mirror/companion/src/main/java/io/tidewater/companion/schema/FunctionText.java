package io.tidewater.companion.schema;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.lexer.Token;
import java.util.Optional;

/** The body of a function in SQL or PL/pgSQL. */
record FunctionText(SqlText text, boolean procedural) {
    /** The source may not raise these where the companion does, so no handler may turn them into an answer. */
    private static final String FIRST_HANDLER =
            "EXCEPTION WHEN undefined_table OR undefined_function OR undefined_object OR undefined_column"
                    + " OR wrong_object_type OR insufficient_privilege OR invalid_schema_name OR feature_not_supported"
                    + " OR read_only_sql_transaction OR insufficient_resources THEN RAISE;";

    /** Why the companion cannot run it. */
    Optional<String> obstacle() {
        return text.words()
                .filter(this::acts)
                .mapToObj(index -> "it runs " + Ascii.toUpperCase(text.at(index).text()))
                .findFirst()
                .or(() -> ClosedNames.firstIn(text).map(name -> "it uses " + name));
    }

    private boolean acts(int index) {
        boolean mayBeginStatement = index == 0
                || text.at(index - 1).isSymbol(";")
                || text.at(index - 1).isSymbol("(")
                || text.isKeyword(index - 1, "begin", "atomic", "then", "else", "loop", "query", "in", "for");
        Token next = text.at(index + 1);
        // As the name of a column or variable, such a word is followed by something else.
        boolean hasObject = next.kind() == Token.Kind.STRING
                || (next.isIdentifier() && !text.isKeyword(index + 1, "end", "else", "when", "is", "as", "and", "or"));
        return mayBeginStatement
                && (text.isKeyword(index, "execute")
                        || (hasObject
                                && text.isKeyword(
                                        index,
                                        "insert",
                                        "update",
                                        "delete",
                                        "merge",
                                        "truncate",
                                        "create",
                                        "alter",
                                        "drop",
                                        "grant",
                                        "revoke",
                                        "set",
                                        "reset",
                                        "show",
                                        "explain",
                                        "prepare",
                                        "call",
                                        "do",
                                        "copy",
                                        "lock",
                                        "listen",
                                        "notify",
                                        "load",
                                        "discard")));
    }

    String forCompanion() {
        return SqlText.of(text.replacing(index -> Optional.of(FIRST_HANDLER)
                        .filter(_ -> procedural
                                && text.isKeyword(index, "exception")
                                && text.isKeyword(index + 1, "when")
                                && text.at(index - 1).isSymbol(";"))))
                .forCompanion();
    }
}
