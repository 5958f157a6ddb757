package io.tidewater.query.companion;

import io.tidewater.companion.CompanionSession;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.RowWriter;
import io.tidewater.pgwire.server.Result;
import io.tidewater.query.activity.StatementRun;
import io.tidewater.query.session.CursorRows;
import io.tidewater.query.session.SessionReads;
import io.tidewater.query.setting.SettingsRead;
import java.util.List;
import java.util.stream.Stream;

/** A result of the companion on its way to the client. */
final class CompanionRows implements CursorRows {
    private final CompanionSession.Outcome outcome;
    private final CompanionAsker asker;
    private final SessionReads reads;
    private final StatementRun run;
    private final SessionSettings settings;
    private final List<String> styles;
    private SessionSettings.State accepted;

    CompanionRows(CompanionSession.Outcome outcome, CompanionAsker asker, SessionReads reads, StatementRun run) {
        this.outcome = outcome;
        this.asker = asker;
        this.reads = reads;
        this.run = run;
        settings = asker.client().settings();
        accepted = settings.state();
        styles = styles(settings);
    }

    private static List<String> styles(SessionSettings settings) {
        return Stream.of(
                        Convention.TIME_ZONE,
                        Convention.DATE_STYLE,
                        Convention.INTERVAL_STYLE,
                        Convention.FLOAT_DIGITS,
                        Convention.BYTEA_OUTPUT)
                .map(style -> settings.get(style.setting()))
                .toList();
    }

    /** These rows, or the mere tag of a statement that returns none. */
    Result asResult() {
        if (outcome.fields().isPresent()) {
            return this;
        }
        close();
        return outcome.done();
    }

    long position() {
        return asker.position();
    }

    @Override
    public List<Field> fields() {
        return outcome.fields().orElse(List.of());
    }

    @Override
    public void followSettings() {
        asker.settingsRead().requireUnchanged();
    }

    @Override
    public void announcePosition() {
        reads.reportAgain(position());
    }

    @Override
    public boolean skip() {
        asker.checkFetch();
        return outcome.rows().skip();
    }

    @Override
    public boolean next(RowWriter row) {
        try {
            checkStyles();
            asker.checkFetch();
            return outcome.rows().next(row);
        } catch (RuntimeException e) {
            run.failed(e);
            throw e;
        }
    }

    @SuppressWarnings("ReferenceEquality") // The state is one object until it changes.
    private void checkStyles() {
        if (settings.state() != accepted && !styles(settings).equals(styles)) {
            throw SettingsRead.changed();
        }
        accepted = settings.state();
    }

    @Override
    public Result.Done done(long rowsSent) {
        return new Result.Done(outcome.done().command(), outcome.done().rows() < 0 ? -1 : rowsSent);
    }

    @Override
    public void close() {
        outcome.rows().close();
        run.end(outcome.rows().taken());
    }
}
