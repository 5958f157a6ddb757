package io.tidewater.pgwire.server;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.settings.Convention;
import io.tidewater.pgsql.settings.SessionCommand;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgsql.settings.SettingValues;
import io.tidewater.pgsql.settings.TransactionMode;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.RowWriter;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@link SessionCommand}s. */
final class CommandRunner {
    private final ConnectedClient client;
    private final Session session;
    private final Transaction transaction;
    private final StatementNamespace names;
    private final SessionSettings settings;

    CommandRunner(ConnectedClient client, Session session, Transaction transaction, StatementNamespace names) {
        this.client = client;
        this.session = session;
        this.transaction = transaction;
        this.names = names;
        this.settings = client.settings();
        deriveSettings();
    }

    List<Field> fields(SessionCommand command) {
        List<String> columns = switch (command) {
            case SessionCommand.Show(String name) -> List.of(settings.properName(name));
            case SessionCommand.ShowAll _ -> List.of("name", "setting", "description");
            default -> List.of();
        };
        return columns.stream().map(name -> Field.of(name, PgType.TEXT)).toList();
    }

    Result run(SessionCommand command) {
        if (needsDefaults(command)) {
            client.startStatement(session);
            try {
                session.settleDefaults();
            } finally {
                client.endStatement();
            }
        }
        return switch (command) {
            case SessionCommand.Begin(String tag, var mode) -> done(tag, () -> transaction.begin(mode));
            case SessionCommand.End end -> transaction.end(end);
            case SessionCommand.Savepoint(String name) -> done("SAVEPOINT", () -> transaction.savepoint(name));
            case SessionCommand.Release(String name) -> done("RELEASE", () -> transaction.release(name));
            case SessionCommand.RollbackTo(String name) -> done("ROLLBACK", () -> transaction.rollbackTo(name));
            case SessionCommand.SetTransaction(var mode) -> done("SET", () -> transaction.changeMode(mode));
            case SessionCommand.SetDefaultMode(var mode) -> done("SET", () -> setDefaultMode(mode));
            case SessionCommand.Assign(String tag, String name, String value, boolean local) ->
                done(tag, () -> settings.set(name, value, local));
            case SessionCommand.KeepCurrent(String name, boolean local) ->
                done("SET", () -> settings.set(name, settings.known(name), local));
            case SessionCommand.ResetAll _ -> done("RESET", settings::resetAll);
            case SessionCommand.Show(String name) -> shown(List.of(List.of(settings.get(name))));
            case SessionCommand.ShowAll _ ->
                shown(settings.all().entrySet().stream()
                        .map(setting -> List.of(setting.getKey(), setting.getValue(), ""))
                        .toList());
            case SessionCommand.DiscardAll _ -> done("DISCARD ALL", this::discardAll);
            case SessionCommand.DiscardTemporary _ -> done("DISCARD TEMP", this::discardTemporary);
            case SessionCommand.Prepare(String name, var types, String sql) ->
                done("PREPARE", () -> prepare(name, types, sql));
            case SessionCommand.Execute _ ->
                throw new IllegalArgumentException("EXECUTE runs as a statement of the session");
            case SessionCommand.Deallocate(String name) -> deallocate(name);
            case SessionCommand.NothingToDo(String tag) -> Result.Done.of(tag);
        };
    }

    private static boolean needsDefaults(SessionCommand command) {
        return switch (command) {
            case SessionCommand.Show(String name) ->
                Convention.of(name).isPresent() || Ascii.equalsIgnoreCase(name, "transaction_isolation");
            case SessionCommand.ShowAll _, SessionCommand.KeepCurrent _ -> true;
            // Half a DateStyle keeps the other half.
            case SessionCommand.Assign assign -> Convention.of(assign.name()).orElse(null) == Convention.DATE_STYLE;
            default -> false;
        };
    }

    private void setDefaultMode(SessionCommand.ModeChange change) {
        if (change.isolation() != null) {
            settings.set("default_transaction_isolation", change.isolation().sqlName(), false);
        }
        if (change.readOnly() != null) {
            settings.set("default_transaction_read_only", onOrOff(change.readOnly()), false);
        }
    }

    private void deriveSettings() {
        settings.derive(
                "transaction_isolation",
                () -> transaction.mode().isolation().sqlName(),
                value -> transaction.changeMode(
                        new SessionCommand.ModeChange(TransactionMode.Isolation.parse(value), null)));
        settings.derive(
                "transaction_read_only",
                () -> onOrOff(client.isReadOnly() || session.isStandby()),
                value ->
                        transaction.changeMode(new SessionCommand.ModeChange(null, SettingValues.parseBoolean(value))));
        settings.derive("transaction_deferrable", () -> "off");
        settings.derive("in_hot_standby", () -> onOrOff(session.isStandby()));
        settings.derive("session_authorization", client::user);
    }

    private void discardTemporary() {
        if (session.hasTemporaryTables()) {
            transaction.enterSession();
            session.dropTemporaryTables();
        }
    }

    private void discardAll() {
        if (transaction.outlastsStatement()) {
            throw new PgException(SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
        }
        settings.set(SessionSettings.ROLE, null, false);
        settings.resetAll();
        names.closeNamedStatements();
        names.closeIdlePortals(_ -> true);
        session.discard();
    }

    private void prepare(String name, List<PgType> types, String sql) {
        client.startStatement(session);
        try {
            Prepared prepared = new Prepared.OfSession(sql, session.prepare(sql, types), types);
            transaction.afterPreparing(prepared);
            names.addStatement(name, prepared);
        } finally {
            client.endStatement();
        }
    }

    private Result deallocate(@Nullable String name) {
        transaction.fixMode();
        if (name == null) {
            return done("DEALLOCATE ALL", names::closeNamedStatements);
        }
        names.statement(name);
        return done("DEALLOCATE", () -> names.closeStatement(name));
    }

    static String onOrOff(boolean value) {
        return value ? "on" : "off";
    }

    private static Result done(String tag, Runnable effect) {
        effect.run();
        return Result.Done.of(tag);
    }

    private static Result shown(List<List<String>> rows) {
        Iterator<List<String>> remaining = rows.iterator();
        return new Result.Rows() {
            @Override
            public boolean next(RowWriter row) {
                boolean more = remaining.hasNext();
                if (more) {
                    remaining.next().forEach(row::writeText);
                }
                return more;
            }

            @Override
            public Result.Done done(long rowsSent) {
                return Result.Done.of("SHOW");
            }
        };
    }
}
