package io.tidewater.source.exec;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.source.schema.Table;
import io.tidewater.source.sql.Command;
import io.tidewater.source.sql.Parser;
import java.util.ArrayList;
import java.util.List;

/**
 * Parsed and bound statements, shared by all connections. A pool prepares the same statements on each of its connections,
 * and a copy for each would crowd the heap and the CPU's caches.
 */
public final class Plans {
    private static final long MAX_SQL_CHARS = 2 << 20;
    /** A short text can name every column of a wide table. */
    private static final int CHARS_FOR_EACH_COLUMN = 8;

    /** A statement bound to one version of its table. */
    record Bound(String sql, Command.OnRows command, Table table, List<PgType> parameterTypes, StatementPlan plan) {
        @SuppressWarnings("ReferenceEquality") // A table is replaced whenever it changes, and comparing one is slow.
        boolean isFor(Table current) {
            return table == current;
        }
    }

    private record Key(String sql, List<PgType> declaredTypes) {}

    private final Cache<Key, Bound> cache = Caffeine.newBuilder()
            .maximumWeight(MAX_SQL_CHARS)
            .weigher((Key key, Bound bound) -> key.sql().length()
                    + 100
                    + CHARS_FOR_EACH_COLUMN * bound.table().columns().size())
            .executor(Runnable::run)
            .build();

    /** A statement with its values written into it will hardly come again. */
    static boolean caches(List<PgType> parameterTypes) {
        return !parameterTypes.isEmpty();
    }

    Command parse(String sql, List<PgType> declaredTypes) {
        Bound known = cache.getIfPresent(new Key(sql, declaredTypes));
        return known == null ? Parser.parse(sql) : known.command();
    }

    Bound bind(String sql, Command.OnRows command, List<PgType> declaredTypes, Table table) {
        Key key = new Key(sql, List.copyOf(declaredTypes));
        Bound known = cache.getIfPresent(key);
        if (known != null && known.isFor(table)) {
            return known;
        }
        List<PgType> types = new ArrayList<>(declaredTypes);
        var binder = new Binder(Defaults.forNewRows(table), command.table().alias(), types);
        StatementPlan plan = binder.checkingConstants(StatementPlan.of(command, new TableCodec(table), binder));
        int untyped = types.indexOf(PgType.UNKNOWN);
        if (untyped >= 0) {
            throw new PgException(
                    SqlState.INDETERMINATE_DATATYPE, "could not determine data type of parameter $" + (untyped + 1));
        }
        Bound bound = new Bound(sql, command, table, List.copyOf(types), plan);
        if (caches(types)) {
            cache.put(key, bound);
        }
        return bound;
    }
}
