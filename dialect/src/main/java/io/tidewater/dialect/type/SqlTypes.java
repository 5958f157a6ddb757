package io.tidewater.dialect.type;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds types by name and by object id. */
public final class SqlTypes {
    static final int INT2VECTOR = 22;
    static final int OIDVECTOR = 30;

    private static final String ENUM_PREFIX = "enum ";
    private static final Pattern MODIFIERS = Pattern.compile("\\((\\d+)[^)]*\\)");
    private static final Map<String, SqlType> BY_NAME = new HashMap<>();
    private static final Map<Integer, SqlType> BY_OID = new HashMap<>();

    static {
        for (Kind kind : EnumSet.complementOf(EnumSet.of(Kind.ARRAY, Kind.RECORD, Kind.ENUM, Kind.OPAQUE))) {
            SqlType type = SqlType.of(kind);
            BY_NAME.put(kind.catalogName(), type);
            BY_NAME.put(kind.sqlName(), type);
            BY_OID.put(kind.oid(), type);
            if (kind != Kind.UNKNOWN) {
                BY_NAME.put("_" + kind.catalogName(), type.array());
                BY_OID.put(kind.arrayOid(), type.array());
            }
        }
        addVector("int2vector", SqlType.INT2);
        addVector("oidvector", SqlType.OID);
    }

    private SqlTypes() {}

    private static void addVector(String name, SqlType element) {
        SqlType vector = element.vector(name);
        BY_NAME.put(name, vector);
        BY_OID.put(vector.oid(), vector);
    }

    public static Optional<SqlType> find(String name) {
        return Optional.ofNullable(BY_NAME.get(name));
    }

    public static Optional<SqlType> find(int oid) {
        return Optional.ofNullable(BY_OID.get(oid));
    }

    static SqlType parse(String name) {
        if (name.endsWith("[]")) {
            return parse(name.substring(0, name.length() - 2)).array();
        }
        if (name.startsWith(ENUM_PREFIX)) {
            return SqlType.named(Kind.ENUM, name.substring(ENUM_PREFIX.length()));
        }
        Matcher modifiers = MODIFIERS.matcher(name);
        int length = modifiers.find() ? Integer.parseInt(modifiers.group(1)) : 0;
        String bare = name.startsWith("interval ") ? "interval" : modifiers.replaceAll("");
        return find(bare)
                .map(type -> type.kind().isString() ? SqlType.sized(type.kind(), length) : type)
                .orElseGet(() -> SqlType.named(Kind.OPAQUE, name));
    }
}
