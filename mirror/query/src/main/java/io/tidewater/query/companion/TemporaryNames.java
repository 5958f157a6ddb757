package io.tidewater.query.companion;

import io.tidewater.companion.CompanionSession;
import io.tidewater.companion.TemporaryRelation;
import io.tidewater.companion.TemporaryUse;
import io.tidewater.companion.schema.SqlText;
import io.tidewater.dialect.Relation.Name;
import io.tidewater.dialect.Translator;
import io.tidewater.engine.QueryEngine;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.session.Command;
import io.tidewater.query.session.PreparedQuery;
import io.tidewater.query.session.QueryRunner;
import io.tidewater.query.session.TemporaryTables;
import io.tidewater.query.setting.SessionConventions;
import io.tidewater.query.system.SearchPath;
import io.tidewater.query.table.TableCommand;
import io.tidewater.query.table.TableCommandParser;
import io.tidewater.query.view.StoredTable;
import io.tidewater.query.view.ViewCommand;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells whether a statement uses one of the companion's temporary tables, by resolving its names. Sharing a word with one means nothing, since that may be a
 * column, an alias, or a table that comes first on the search path.
 */
public record TemporaryNames(Client client, QueryRunner runner, CompanionSession companion, TemporaryTables local) {
    /** It is also true where only PostgreSQL can parse the statement, so that the companion has to resolve its names. */
    boolean occurIn(String sql, List<PgType> declaredTypes) {
        if (!local.all().isEmpty()
                && sql.contains(TemporaryRelation.SCHEMA)
                && !localIn(SqlText.of(sql)).isEmpty()) {
            return true; // Only the companion knows the catalog's name for their schema.
        } else if (!companion.hasTemporaryTables()) {
            return false;
        }
        SqlText text = SqlText.of(sql);
        List<Integer> namesakes = text.words()
                .filter(index -> companion.isTemporary(text.at(index).text()))
                .boxed()
                .toList();
        if (namesakes.isEmpty()) {
            return false;
        } else if (namesakes.stream()
                .anyMatch(index -> text.qualifier(index)
                        .filter(SearchPath.TEMPORARY::equals)
                        .isPresent())) {
            return true;
        }
        Command command;
        try {
            command = Command.parse(sql);
        } catch (PgException _) {
            return true;
        }
        return queriesIn(command).anyMatch(query -> findsOne(sql, query, declaredTypes));
    }

    /** The node's own temporary tables whose names it has. */
    List<StoredTable> localIn(SqlText text) {
        return local.all().stream()
                .filter(table -> text.words()
                        .anyMatch(index ->
                                text.at(index).text().equals(table.name().name())))
                .toList();
    }

    /** Whether it writes a temporary table, of the companion's or of the node's own. */
    boolean areWrittenBy(String sql) {
        return new TemporaryUse(SqlText.of(sql), names()).writes() && !writesLastingTable(sql);
    }

    boolean writesLastingTable(String sql) {
        return writeIn(SqlText.of(sql).sql())
                .filter(write -> !write.createsTemporary())
                .filter(write -> write.targets().stream()
                        .noneMatch(name -> name.schema().equals(StoredTable.TEMPORARY)
                                || (name.schema().isEmpty() && names().contains(name.name()))))
                .isPresent();
    }

    private static Optional<TableCommand> writeIn(String sql) {
        try {
            return Command.parse(sql) instanceof Command.Write write
                    ? Optional.of(write.change())
                    : TableCommandParser.nestedIn(sql);
        } catch (PgException e) {
            return e.state() == SqlState.READ_ONLY_SQL_TRANSACTION
                    ? TableCommandParser.nestedIn(sql)
                    : Optional.empty();
        }
    }

    private Set<String> names() {
        Set<String> all = new HashSet<>(companion.temporaryNames());
        local.all().forEach(table -> all.add(table.name().name()));
        return all;
    }

    /** With one for each relation that it names outside a query. */
    private static Stream<String> queriesIn(Command command) {
        return switch (command) {
            case Command.Lock(List<String> tables) -> tables.stream().map("TABLE "::concat);
            case Command.Define(ViewCommand change) -> queriesIn(change);
            case Command.Write(TableCommand.Create create, var _)
            when create.createsTemporary() ->
                Stream.concat(queriesOf(List.of(new Name("", create.name().name()))), create.rows().stream());
            case Command.Write(TableCommand change, var _) ->
                Stream.concat(queriesOf(change.targets()), change.rows().stream());
            default -> command.queryInside().stream();
        };
    }

    private static Stream<String> queriesIn(ViewCommand change) {
        return switch (change) {
            case ViewCommand.InDatabase inner -> queriesIn(inner.command());
            case ViewCommand.CreateView create -> Stream.of(create.query());
            default -> queriesOf(change.targets());
        };
    }

    private static Stream<String> queriesOf(List<Name> relations) {
        return relations.stream()
                .filter(name -> name.schema().isEmpty())
                .map(name -> "TABLE " + Quoting.identifier(name.name()));
    }

    private boolean findsOne(String statement, String query, List<PgType> declaredTypes) {
        return runner.atOnePosition(statement, false, standpoint -> {
            SessionConventions.Meaning meaning = standpoint.meaning();
            var request = new Translator.Request(
                    query,
                    PreparedQuery.oids(declaredTypes),
                    meaning.conventions(),
                    standpoint
                            .namespace()
                            .catalog(
                                    client.database(),
                                    meaning.path().with(companion.temporaryNames()),
                                    meaning.rights(),
                                    meaning.appliesPolicies()));
            try {
                var _ = QueryEngine.work(standpoint.check()::run, () -> Translator.translate(request));
                return false;
            } catch (SearchPath.TemporaryFound _) {
                return true;
            } catch (PgException e) {
                // Any other error comes again when the statement is prepared.
                return e.state() == SqlState.SYNTAX_ERROR || e.state() == SqlState.READ_ONLY_SQL_TRANSACTION;
            }
        });
    }
}
