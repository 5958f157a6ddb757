package io.tidewater.companion.schema;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.lexer.Token;
import java.util.Optional;
import java.util.Set;

/** The body of a function in SQL or PL/pgSQL. */
record FunctionText(SqlText text, boolean procedural) {
    /** The source may not raise these where the companion does, so no handler may turn them into an answer. */
    private static final String FIRST_HANDLER = "WHEN undefined_table OR undefined_function OR undefined_column"
            + " OR wrong_object_type OR invalid_schema_name OR feature_not_supported"
            + " OR read_only_sql_transaction OR insufficient_resources THEN RAISE;";

    /** Ends the error of an unreadable relation's stand-in, if the source's handler might have caught a denial there. */
    static final String BESIDE_HANDLER = " in a function that catches errors";

    private static final String HANDLER_OF_STAND_INS =
            "WHEN wrong_object_type THEN RAISE wrong_object_type USING MESSAGE = SQLERRM || '" + BESIDE_HANDLER + "';";

    /** Of the objects that can be missing, only an application's setting is sure to be missing at the source too. */
    private static final String START_OF_HANDLER = """
        THEN IF SQLSTATE = '42501' THEN \
        RAISE feature_not_supported USING MESSAGE = 'a function cannot catch this error here: ' || SQLERRM; \
        ELSIF SQLSTATE = '42704' AND SQLERRM NOT LIKE 'unrecognized configuration parameter "%.%' THEN RAISE; END IF;""";

    /** The conditions that cover one of those two errors. */
    private static final Set<String> DOUBTFUL = Set.of(
            "others",
            "syntax_error_or_access_rule_violation",
            "42000",
            "insufficient_privilege",
            "42501",
            "undefined_object",
            "42704");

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

    boolean catchesErrors() {
        return procedural && text.words().anyMatch(this::startsHandlers);
    }

    String forCompanion() {
        return SqlText.of(text.replacing(index -> procedural ? guarded(index) : Optional.empty()))
                .forCompanion();
    }

    private boolean startsHandlers(int index) {
        return text.isKeyword(index, "exception")
                && text.isKeyword(index + 1, "when")
                && text.at(index - 1).isSymbol(";");
    }

    private Optional<String> guarded(int index) {
        if (startsHandlers(index)) {
            boolean mayCatch = text.words().anyMatch(this::startsDoubtfulHandler);
            return Optional.of("EXCEPTION " + (mayCatch ? HANDLER_OF_STAND_INS : "") + FIRST_HANDLER);
        }
        return Optional.of(START_OF_HANDLER).filter(_ -> startsDoubtfulHandler(index));
    }

    private boolean startsDoubtfulHandler(int then) {
        boolean isDoubtful = false;
        int index = then;
        do {
            isDoubtful |= DOUBTFUL.contains(text.at(index - 1).text());
            index -= text.at(index - 1).isIdentifier() ? 2 : 3;
        } while (text.isKeyword(index, "or"));
        return isDoubtful
                && text.isKeyword(then, "then")
                && text.isKeyword(index, "when")
                && (text.at(index - 1).isSymbol(";") || text.isKeyword(index - 1, "exception", "then"));
    }
}
