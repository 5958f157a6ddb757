package io.tidewater.query.session;

import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgsql.type.Values;
import io.tidewater.pgwire.server.Result;
import io.tidewater.query.setting.SettingsRead;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a portal or a cursor. As in PostgreSQL, it has the position of its start and the settings of its first fetch. */
final class OpenQuery implements CursorRows {
    private final QueryRunner runner;
    private final PreparedQuery query;
    private final Values parameters;
    private QueryRows rows;
    private boolean fetched;

    /** @param parameters must stay valid until it is closed */
    OpenQuery(QueryRunner runner, PreparedQuery query, Values parameters) {
        this.runner = runner;
        this.query = query;
        this.parameters = parameters;
        rows = runner.run(query, parameters);
    }

    @Override
    public void followSettings() {
        if (rows.origin().settings().haveChanged()) {
            if (fetched) {
                throw SettingsRead.changed();
            }
            QueryRows outdated = rows;
            rows = runner.runAgain(query, parameters, outdated.origin());
            outdated.close();
        }
        fetched = true;
        rows.applyChanges();
    }

    @Override
    public void announcePosition() {
        runner.announce(query, rows.origin());
    }

    @Override
    public List<Field> fields() {
        return rows.fields();
    }

    @Override
    public boolean skip() {
        return rows.skip();
    }

    @Override
    public boolean next(RowWriter row) {
        return rows.next(row);
    }

    @Override
    public Result.@Nullable Run detach(long limit) {
        return rows.detach(limit);
    }

    @Override
    public void close() {
        rows.close();
    }
}
