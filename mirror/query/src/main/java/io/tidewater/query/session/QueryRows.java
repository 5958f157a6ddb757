package io.tidewater.query.session;

import io.tidewater.engine.result.AnswerRows;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgwire.server.Result;
import io.tidewater.query.activity.StatementRun;
import io.tidewater.query.plan.QueryPlan;
import io.tidewater.query.setting.SessionConventions;
import io.tidewater.query.setting.SettingChanges;
import io.tidewater.query.setting.SettingsRead;
import io.tidewater.query.view.OwnState;
import io.tidewater.scan.snapshot.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A query's result on its way to the client.
 *
 * @param changes takes effect with the first row
 * @param checkStyle throws if the session has come to want the rows otherwise than they were computed, or may no longer have them
 * @param run learns how the statement ends
 * @param onClose takes the query off the list of running ones
 */
public record QueryRows(
        List<Field> fields,
        AnswerRows rows,
        Origin origin,
        SettingChanges changes,
        Runnable checkStyle,
        StatementRun run,
        Runnable onClose)
        implements Result.Rows {
    /**
     * What the rows were computed from.
     *
     * @param snapshot null if they took no read
     */
    public record Origin(
            @Nullable Snapshot snapshot,
            long sinceNanos,
            SessionConventions.Meaning meaning,
            QueryPlan plan,
            OwnState own,
            SettingsRead settings) {}

    /** For when the client asks for rows. */
    void applyChanges() {
        try {
            if (!changes.isEmpty() && rows.hasNext()) {
                changes.apply();
                origin.settings.acceptChanges();
            }
        } catch (RuntimeException e) {
            run.failed(e);
            throw e;
        }
    }

    boolean skip() {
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
