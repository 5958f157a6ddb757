package io.tidewater.source.sql;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.TokenCursor;
import io.tidewater.pgsql.lexer.TypeName;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.source.sql.Command.Alteration;
import io.tidewater.source.sql.Command.ColumnDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Parses CREATE, DROP, TRUNCATE and ALTER, from after that word. */
final class DdlParser {
    private final TokenCursor tokens;
    private final ExpressionParser expressions;
    private final TableNames tables;
    private List<String> key = List.of();

    DdlParser(TokenCursor tokens, ExpressionParser expressions, TableNames tables) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.tables = tables;
    }

    Command create() {
        expectTable("CREATE");
        boolean ifNotExists = tokens.acceptKeywords("if", "not", "exists");
        String name = tables.next();
        Syntax.expectSymbol(tokens, "(", "in CREATE TABLE");
        List<ColumnDefinition> columns = new ArrayList<>();
        while (!tokens.peekSymbol(")")) {
            skipConstraintName();
            if (tokens.acceptKeywords("primary", "key")) {
                setKey(tokens.parenthesized(tokens::expectName));
            } else {
                columns.add(column("in CREATE TABLE"));
            }
            if (!tokens.acceptSymbol(",")) {
                break;
            }
            if (tokens.peekSymbol(")")) {
                throw tokens.syntaxError();
            }
        }
        Syntax.expectSymbol(tokens, ")", "in CREATE TABLE");
        return new Command.CreateTable(name, ifNotExists, columns, key);
    }

    Command drop() {
        expectTable("DROP");
        boolean ifExists = tokens.acceptKeywords("if", "exists");
        return new Command.DropTable(tableNames(), ifExists);
    }

    Command truncate() {
        tokens.acceptKeyword("table");
        return new Command.Truncate(tableNames());
    }

    Command alter() {
        expectTable("ALTER");
        boolean ifExists = tokens.acceptKeywords("if", "exists");
        String name = tables.next();
        List<Alteration> alterations =
                tokens.acceptKeyword("rename") ? List.of(rename()) : tokens.commaSeparated(this::alteration);
        if (!key.isEmpty()) {
            throw PgException.unsupported("adding a column to the primary key");
        }
        return new Command.AlterTable(name, ifExists, alterations);
    }

    private Alteration rename() {
        if (tokens.acceptKeyword("to")) {
            return new Command.RenameTable(tokens.expectName());
        }
        tokens.acceptKeyword("column");
        String name = columnName("after RENAME");
        tokens.expectKeyword("to");
        return new Command.RenameColumn(name, newColumn(tokens.expectName()));
    }

    private Alteration alteration() {
        if (tokens.acceptKeyword("add")) {
            tokens.acceptKeyword("column");
            boolean ifNotExists = tokens.acceptKeywords("if", "not", "exists");
            return new Command.AddColumn(column("after ADD"), ifNotExists);
        }
        if (tokens.acceptKeyword("drop")) {
            tokens.acceptKeyword("column");
            boolean ifExists = tokens.acceptKeywords("if", "exists");
            Alteration drop = new Command.DropColumn(columnName("after DROP"), ifExists);
            skipDropBehaviour();
            return drop;
        }
        if (tokens.acceptKeyword("alter")) {
            tokens.acceptKeyword("column");
            String name = columnName("after ALTER");
            if (tokens.acceptKeyword("type") || tokens.acceptKeywords("set", "data", "type")) {
                return new Command.ChangeType(name, TypeName.parse(tokens).resolve());
            }
            throw Syntax.unexpected(tokens, "in ALTER COLUMN");
        }
        throw Syntax.unexpected(tokens, "in ALTER TABLE");
    }

    private ColumnDefinition column(String where) {
        String name = newColumn(columnName(where));
        DataType type = TypeName.parse(tokens).resolve();
        boolean notNull = false;
        boolean nullable = false;
        Expression defaultValue = null;
        while (true) {
            skipConstraintName();
            if (tokens.acceptKeywords("not", "null")) {
                notNull = true;
            } else if (tokens.acceptKeyword("null")) {
                nullable = true;
            } else if (tokens.acceptKeywords("primary", "key")) {
                setKey(List.of(name));
            } else if (defaultValue == null && tokens.acceptKeyword("default")) {
                defaultValue = expressions.value();
            } else if (notNull && nullable) {
                throw new PgException(
                        SqlState.SYNTAX_ERROR, "conflicting NULL/NOT NULL declarations for column \"" + name + "\"");
            } else {
                return new ColumnDefinition(name, type, notNull, defaultValue);
            }
        }
    }

    private String columnName(String where) {
        if (!tokens.peekName()) {
            throw Syntax.unexpected(tokens, where);
        }
        return tokens.expectName();
    }

    private void setKey(List<String> columns) {
        if (!key.isEmpty()) {
            throw new PgException(SqlState.INVALID_TABLE_DEFINITION, "multiple primary keys are not allowed");
        }
        key = columns;
    }

    private List<String> tableNames() {
        List<String> names = tokens.commaSeparated(tables::next);
        // There are no sequences to restart.
        if (!tokens.acceptKeywords("restart", "identity")) {
            tokens.acceptKeywords("continue", "identity");
        }
        skipDropBehaviour();
        return names.stream().distinct().toList();
    }

    /** Nothing can depend on a table or a column here, so both words mean the same. */
    private void skipDropBehaviour() {
        Stream.of("cascade", "restrict").filter(tokens::peekKeyword).findAny().ifPresent(_ -> tokens.next());
    }

    private void skipConstraintName() {
        if (tokens.acceptKeyword("constraint")) {
            tokens.expectName();
        }
    }

    private void expectTable(String verb) {
        if (!tokens.acceptKeyword("table")) {
            throw Syntax.unexpected(tokens, "after " + verb);
        }
    }

    private static String newColumn(String name) {
        if (Quoting.isSystemColumn(name)) {
            throw new PgException(
                    SqlState.DUPLICATE_COLUMN, "column name \"" + name + "\" conflicts with a system column name");
        }
        return name;
    }
}
