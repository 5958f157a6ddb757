package io.tidewater.query.server;

import io.tidewater.engine.AnswerRows;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgwire.server.Result;
import io.tidewater.query.activity.StatementRun;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A query's result on its way to the client.
 *
 * @param announce tells the client the result's position
 * @param changes takes effect with the first row
 * @param checkStyle throws if the session has come to want the rows otherwise than they were computed, or may no longer have them
 * @param run learns how the statement ends
 * @param onClose takes the query off the list of running ones
 */
record QueryRows(
        List<Field> fields,
        AnswerRows rows,
        Runnable announce,
        SettingChanges changes,
        Runnable checkStyle,
        StatementRun run,
        Runnable onClose)
        implements CursorRows {
    /** These rows, once the client has asked for some. */
    QueryRows started() {
        try {
            if (!changes.isEmpty() && rows.hasNext()) {
                changes.apply();
            }
        } catch (RuntimeException e) {
            run.failed(e);
            close();
            throw e;
        }
        return this;
    }

    @Override
    public void beginFetch() {
        started().announce.run();
    }

    @Override
    public boolean skip() {
        return release(rows::skip);
    }

    @Override
    public boolean next(RowWriter row) {
        return release(() -> rows.next(row));
    }

    @Override
    public Result.@Nullable Run detach(long limit) {
        return release(() -> Optional.ofNullable(rows.detach(limit))).orElse(null);
    }

    /** The one way by which rows, or word of them, leave. */
    private <T> T release(Supplier<T> taking) {
        try {
            checkStyle.run();
            return taking.get();
        } catch (RuntimeException e) {
            run.failed(e);
            throw e;
        }
    }

    @Override
    public void close() {
        rows.close();
        run.end(rows.taken());
        onClose.run();
    }
}
