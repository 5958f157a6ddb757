package io.tidewater.source.sql;

import com.google.common.base.Ascii;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.source.sql.Command.Assignment;
import io.tidewater.source.sql.Command.Item;
import io.tidewater.source.sql.Command.TableName;
import io.tidewater.source.sql.Expression.ColumnName;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses one statement. Transaction control, SET and SHOW never get here: the protocol server handles them. */
public final class Parser {
    private static final Set<String> OTHER_COMMANDS = Set.of(
            ("analyse analyze call checkpoint close cluster comment declare do execute explain fetch grant import "
                            + "listen load lock merge move notify prepare reassign refresh reindex revoke security "
                            + "table unlisten vacuum values with")
                    .split(" ", -1));

    private final TokenCursor tokens;
    private final ExpressionParser expressions;
    private final TableNames tables;

    private Parser(String sql) {
        tokens = TokenCursor.of(sql);
        expressions = new ExpressionParser(tokens);
        tables = new TableNames(tokens);
    }

    /** @throws PgException 0A000 for what only PostgreSQL has, 42601 for what is not SQL */
    public static Command parse(String sql) {
        return new Parser(sql).statement();
    }

    /** Whether the statement names a table without its schema. */
    public static boolean usesSearchPath(String sql) {
        var parser = new Parser(sql);
        var _ = parser.statement();
        return parser.tables.anyBare();
    }

    private Command statement() {
        Token first = tokens.next();
        String verb = first.kind() == Token.Kind.WORD ? first.text() : "";
        DdlParser ddl = new DdlParser(tokens, expressions, tables);
        Command command = switch (verb) {
            case "insert" -> insert();
            case "update" -> update();
            case "delete" -> delete();
            case "select" -> select();
            case "copy" -> copy();
            case "create" -> ddl.create();
            case "drop" -> ddl.drop();
            case "truncate" -> ddl.truncate();
            case "alter" -> ddl.alter();
            default -> {
                tokens.reset(0);
                throw OTHER_COMMANDS.contains(verb)
                        ? tokens.unsupported(Ascii.toUpperCase(verb))
                        : first.isSymbol("(") ? tokens.unsupported("a query in parentheses") : tokens.syntaxError();
            }
        };
        if (!tokens.atEnd()) {
            throw Syntax.unexpected(tokens, "in " + Ascii.toUpperCase(verb));
        }
        return command;
    }

    private Command insert() {
        tokens.expectKeyword("into");
        String name = tables.next();
        TableName table = new TableName(name, tokens.acceptKeyword("as") ? tokens.expectName() : name);
        if (tokens.peekKeyword("select") || tokens.peek(1).isKeyword("select")) {
            throw tokens.unsupported("INSERT ... SELECT");
        }
        List<String> columns = Syntax.optionalColumnList(tokens);
        List<List<Expression>> rows;
        if (columns.isEmpty() && tokens.acceptKeywords("default", "values")) {
            rows = List.of(List.of());
        } else if (tokens.acceptKeyword("values")) {
            rows = tokens.commaSeparated(this::valuesRow);
        } else {
            throw Syntax.unexpected(tokens, "in INSERT");
        }
        return new Command.Insert(table, columns, rows, onConflict());
    }

    private List<Expression> valuesRow() {
        tokens.expectSymbol("(");
        List<Expression> row = tokens.commaSeparated(expressions::valueOrDefault);
        Syntax.expectSymbol(tokens, ")", "in VALUES");
        return row;
    }

    private Command.@Nullable OnConflict onConflict() {
        if (!tokens.acceptKeywords("on", "conflict")) {
            return null;
        }
        List<String> columns = Syntax.optionalColumnList(tokens);
        if (tokens.acceptKeywords("do", "nothing")) {
            return new Command.OnConflict(columns, List.of());
        }
        if (!tokens.acceptKeywords("do", "update")) {
            throw Syntax.unexpected(tokens, "after ON CONFLICT");
        }
        return new Command.OnConflict(columns, assignments());
    }

    private Command update() {
        return new Command.Update(aliasedTable(), assignments(), expressions.optionalWhere());
    }

    private List<Assignment> assignments() {
        tokens.expectKeyword("set");
        return tokens.commaSeparated(() -> {
            if (tokens.peekSymbol("(")) {
                throw tokens.unsupported("assigning a list of columns");
            }
            String column = tokens.expectName();
            Syntax.expectSymbol(tokens, "=", "in SET");
            return new Assignment(column, expressions.valueOrDefault());
        });
    }

    private Command delete() {
        tokens.expectKeyword("from");
        return new Command.Delete(aliasedTable(), expressions.optionalWhere());
    }

    private Command select() {
        if (expressions.acceptCall("tidewater_snapshot")) {
            return new Command.TakeSnapshot();
        }
        List<Item> items = tokens.commaSeparated(this::item);
        if (!tokens.acceptKeyword("from")) {
            throw tokens.atEnd()
                    ? PgException.unsupported("SELECT without FROM")
                    : Syntax.unexpected(tokens, "in SELECT");
        }
        if (items.equals(List.of(star())) && expressions.acceptCall("tidewater_digests")) {
            return new Command.ReadDigests(List.of());
        }
        if (items.equals(List.of(star()))
                && tokens.peek(1).isSymbol("(")
                && tokens.acceptKeyword("tidewater_digests")) {
            return new Command.ReadDigests(tokens.parenthesized(() -> TableRange.parse(tokens.expectString())));
        }
        if (tokens.peekSymbol("(") || tokens.peek(1).isSymbol("(")) {
            throw tokens.unsupported("a subquery or function in FROM");
        }
        TableName table = aliasedTable();
        if (tokens.peekSymbol(",")) {
            throw tokens.unsupported("a join");
        }
        List<Comparison> where = expressions.optionalWhere();
        List<ColumnName> orderBy =
                tokens.acceptKeywords("order", "by") ? tokens.commaSeparated(this::sortKey) : List.of();
        Expression limit = tokens.acceptKeyword("limit") ? expressions.value() : null;
        return new Command.Select(table, items, where, orderBy, limit);
    }

    private ColumnName sortKey() {
        if (!(expressions.value() instanceof ColumnName column)) {
            throw tokens.unsupported("ORDER BY anything but the primary key's columns");
        }
        tokens.acceptKeyword("asc");
        return column;
    }

    private Item item() {
        if (tokens.acceptSymbol("*")) {
            return star();
        }
        Expression value;
        if (tokens.peekKeyword("count")
                && tokens.peek(1).isSymbol("(")
                && tokens.peek(2).isSymbol("*")) {
            tokens.reset(tokens.mark() + 3);
            tokens.expectSymbol(")");
            value = new Expression.CountAll();
        } else {
            value = expressions.value();
        }
        boolean labelled = tokens.acceptKeyword("as") || (tokens.peekName() && !tokens.peekKeyword("between"));
        return new Item(value, labelled ? tokens.expectIdentifier() : label(value));
    }

    private static Item star() {
        return new Item(new Expression.AllColumns(), "*");
    }

    private static String label(Expression value) {
        return switch (value) {
            case ColumnName column -> column.name();
            case Expression.CountAll _ -> "count";
            case Expression.Now _ -> "now";
            case Expression.Cast cast ->
                cast.operand() instanceof ColumnName column
                        ? column.name()
                        : cast.type().base().typeName();
            default -> "?column?";
        };
    }

    private Command copy() {
        if (tokens.acceptSymbol("(")) {
            if (!(tokens.acceptKeyword("select") && select() instanceof Command.Select select)) {
                throw PgException.unsupported("COPY of a query that does not select from a table");
            }
            Syntax.expectSymbol(tokens, ")", "in SELECT");
            return copyTo(select);
        }
        String name = tables.next();
        TableName table = new TableName(name, name);
        List<String> columns = Syntax.optionalColumnList(tokens);
        if (tokens.acceptKeyword("from")) {
            expectStream("stdin");
            return new Command.CopyFrom(table, columns, CopyOptions.parse(tokens, CopyOptions.Direction.IN));
        }
        List<Item> items = columns.isEmpty()
                ? List.of(star())
                : columns.stream()
                        .map(column -> new Item(new ColumnName(null, column), column))
                        .toList();
        return copyTo(new Command.Select(table, items, List.of(), List.of(), null));
    }

    private Command copyTo(Command.Select select) {
        tokens.expectKeyword("to");
        expectStream("stdout");
        return new Command.CopyTo(select, CopyOptions.parse(tokens, CopyOptions.Direction.OUT));
    }

    private void expectStream(String stream) {
        if (!tokens.acceptKeyword(stream)) {
            throw tokens.atEnd()
                    ? tokens.syntaxError()
                    : tokens.unsupported("COPY with a file or program on the server")
                            .withHint("Use psql's \\copy.");
        }
    }

    private TableName aliasedTable() {
        String name = tables.next();
        boolean aliased = tokens.acceptKeyword("as") || (tokens.peekName() && !tokens.peekKeyword("set"));
        return new TableName(name, aliased ? tokens.expectName() : name);
    }
}
