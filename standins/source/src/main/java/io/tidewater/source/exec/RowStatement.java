package io.tidewater.source.exec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Result;
import io.tidewater.pgwire.server.Statement;
import io.tidewater.source.schema.Table;
import io.tidewater.source.sql.Command;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A prepared statement about rows. It is bound again after its table has changed, or a shared plan has left the cache. */
final class RowStatement implements Statement {
    /** A longer one keeps its plan, since nothing would count the memory for parsing it again. */
    private static final int MAX_SHARED_CHARS = 16 << 10;

    private final SourceSession session;
    private final Plans plans;
    private final String sql;
    private final List<PgType> parameterTypes;
    private final boolean isSelect;
    private List<Field> fields;
    private Supplier<Plans.@Nullable Bound> kept;

    RowStatement(SourceSession session, Plans plans, String sql, Command.OnRows command, List<PgType> declaredTypes) {
        this.session = session;
        this.plans = plans;
        isSelect = command instanceof Command.Select;
        String name = command.table().name();
        Plans.Bound bound =
                plans.bind(sql, command, declaredTypes, session.findTable(name).orElseThrow(() -> noSuchTable(name)));
        this.sql = bound.sql();
        parameterTypes = bound.parameterTypes();
        keep(bound);
    }

    private void keep(Plans.Bound bound) {
        fields = bound.plan().fields();
        kept = sharesPlan() ? new WeakReference<>(bound)::get : () -> bound;
    }

    static PgException noSuchTable(String name) {
        return new PgException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }

    @Override
    public boolean sharesPlan() {
        return Plans.caches(parameterTypes) && sql.length() <= MAX_SHARED_CHARS;
    }

    @Override
    public boolean startsWhenBound() {
        return isSelect;
    }

    @Override
    public List<PgType> parameterTypes() {
        return parameterTypes;
    }

    @Override
    public List<Field> fields() {
        return fields;
    }

    @Override
    public Result execute(Values parameters) {
        Plans.Bound bound = kept.get();
        Command.OnRows command = bound != null ? bound.command() : (Command.OnRows) plans.parse(sql, parameterTypes);
        session.checkSearchPath(sql, command);
        boolean writes = !(command instanceof Command.Select || command instanceof Command.CopyTo);
        Execution run = session.execution(parameters, writes);
        String name = command.table().name();
        Optional<Table> table = run.transaction.lockTable(name, false);
        if (bound == null || table.isEmpty() || !bound.isFor(table.get())) {
            bound = session.onCatalog(
                    () -> plans.bind(sql, command, parameterTypes, table.orElseThrow(() -> noSuchTable(name))));
            keep(bound);
        }
        return bound.plan().run(run);
    }
}
