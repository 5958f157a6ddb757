package io.tidewater.pgsql.type;

import com.google.common.hash.Hashing;
import io.tidewater.pgsql.lexer.Quoting;

/**
 * A type that the source database or an extension defines. Its id comes from its name, so that it is the same on every
 * node and in every query.
 *
 * @param isStray whether it is a {@code citext} whose operators are not in its schema
 */
public record UserType(String schema, String typeName, boolean isEnum, char delimiter, boolean isStray)
        implements TypeIdentity {
    private static final int FIRST_OID = 1 << 30;

    @Override
    public int oid() {
        return FIRST_OID
                + (Hashing.murmur3_32_fixed().hashUnencodedChars(sqlName()).asInt() >>> 3 << 1);
    }

    @Override
    public int arrayOid() {
        return oid() + 1;
    }

    @Override
    public int size() {
        return isEnum ? Integer.BYTES : -1;
    }

    @Override
    public String sqlName() {
        return (schema.equals("public") ? "" : Quoting.identifierIfNeeded(schema) + ".")
                + Quoting.identifierIfNeeded(typeName);
    }
}
