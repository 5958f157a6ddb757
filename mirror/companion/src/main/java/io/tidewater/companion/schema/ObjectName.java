package io.tidewater.companion.schema;

import static io.tidewater.pgsql.lexer.Quoting.identifier;

import com.google.common.hash.Hashing;
import io.tidewater.pgsql.lexer.Quoting;

/** A name within one of PostgreSQL's namespaces. */
public record ObjectName(Space kind, String schema, String name) {
    /** Holds the foreign tables, and the functions of template.sql. */
    public static final String OWN_SCHEMA = "\"tidewater companion\"";

    /** The name under which every session is shown its own {@code pg_temp}. */
    public static final String TEMPORARY_SCHEMA = "pg_temp_1";

    public enum Space {
        /** Tables and views too, since each has a type of its name. */
        TYPE,
        /** All overloads together. */
        FUNCTION,
        COLLATION
    }

    static ObjectName type(String schema, String name) {
        return new ObjectName(Space.TYPE, schema, name);
    }

    public String sql() {
        return Quoting.identifierIfNeeded(schema) + "." + Quoting.identifierIfNeeded(name);
    }

    String quoted() {
        return identifier(schema) + "." + identifier(name);
    }

    /** The name of the foreign table behind a relation. */
    public String scanned() {
        return name.replaceAll("\\W|(?<=.{40}).", "") + "_"
                + Hashing.sha256().hashUnencodedChars(quoted()).toString().substring(0, 16);
    }
}
