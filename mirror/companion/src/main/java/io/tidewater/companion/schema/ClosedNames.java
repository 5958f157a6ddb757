package io.tidewater.companion.schema;

import java.util.Optional;
import java.util.regex.Pattern;

/** What would tell of the companion in place of the source, or act on it in place of the session. */
public final class ClosedNames {
    private static final String OWN =
            "pg_(?!(typeof|size_pretty|size_bytes|input_is_valid|input_error_info|sleep|sleep_for|sleep_until"
                    + "|lsn.*|backend_pid|collation_for|catalog|temp|exception_.*|datatype_name)$).*";

    /** The built-in functions that no user may call there. Java and PostgreSQL read this pattern alike. */
    public static final Pattern REVOKED = Pattern.compile("^(" + OWN
            + "|has_(table|column|any_column|schema|database|function|sequence|type|language|server|foreign_data_wrapper|tablespace|parameter|largeobject)_privilege"
            + "|row_security_active|(col|obj|shobj)_description|format_type|to_reg(class|type|proc|oper|role|namespace|collation).*"
            + "|txid_(current.*|status)|mxid_age|inet_(client|server)_(addr|port)|current_query|current_schemas?|set_config"
            + "|lo_(creat|create|open|close|get|put|from_bytea|import|export|unlink)|loread|lowrite"
            + "|(query|table|cursor|schema|database)_to_xml.*|makeaclitem|acldefault|ts_debug|ts_rewrite)$");

    private static final Pattern CALLS =
            Pattern.compile(REVOKED.pattern() + "|nextval|currval|setval|lastval|setseed|set_limit|isn_weak|connectby");

    /** A statement means the mirror by these, and a view or function the source. */
    private static final Pattern CALLS_OF_DEFINITIONS =
            Pattern.compile(CALLS.pattern() + "|version|current_database|pg_backend_pid");

    private static final Pattern WORDS = Pattern.compile(
            OWN
                    + "|information_schema|tidewater companion|current_schema|_?aclitem|_?reg(class|type|proc|procedure|oper|operator|role|namespace|collation)");

    private ClosedNames() {}

    public static void check(SqlText statement) {
        firstIn(statement, CALLS).ifPresent(name -> {
            throw new Declined(name + " would concern the companion itself");
        });
    }

    /** For a text that the source has stored. */
    static Optional<String> firstIn(SqlText definition) {
        return firstIn(definition, CALLS_OF_DEFINITIONS)
                .or(() -> definition
                        .words()
                        .filter(index -> definition.isKeyword(index, "current_catalog"))
                        .mapToObj(index -> definition.at(index).text())
                        .findFirst());
    }

    private static Optional<String> firstIn(SqlText text, Pattern calls) {
        return text.words()
                .filter(index -> WORDS.matcher(text.at(index).text()).matches()
                        || (text.isCall(index)
                                && calls.matcher(text.at(index).text()).matches())
                        || (text.isKeyword(index, "system_user")
                                && text.qualifier(index).isEmpty()))
                .mapToObj(index -> text.at(index).text())
                .findFirst();
    }
}
