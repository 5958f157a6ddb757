package io.tidewater.companion.schema;

import io.tidewater.dialect.Relation;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.ColumnDomain;
import io.tidewater.table.schema.SourceView;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The columns that have a domain at the source, and only the type under it here. Reading them is the same. So it declines a
 * statement that may ask for the type of such a column or of its row, or put a new value into one.
 */
final class DomainColumns {
    /** These take a type from a value. */
    private static final Pattern GO_BY_A_VALUES_TYPE =
            Pattern.compile("pg_typeof|(jsonb?_)?populate_record(set|_valid)?|#=");

    private final Set<String> relations = new HashSet<>();
    private final Set<String> columns = new HashSet<>();

    void add(ObjectName relation, String column) {
        relations.add(relation.name());
        columns.add(column);
    }

    void addColumnsOf(ObjectName name, Relation.SourceView view, Attributes database) {
        SourceView.all(database).stream()
                .filter(stored -> stored.heading().namespace().equals(view.schema())
                        && stored.heading().name().equals(view.name()))
                .flatMap(stored -> ColumnDomain.of(database, stored.oid()).stream())
                .filter(domain -> domain.columnId() <= view.columns().size())
                .forEach(domain ->
                        add(name, view.columns().get(domain.columnId() - 1).name()));
    }

    boolean exist() {
        return !relations.isEmpty();
    }

    /** Whether the type is the row of one of their relations, or an array of those. */
    boolean areFieldsOf(String type) {
        return relations.contains(type) || (type.startsWith("_") && relations.contains(type.substring(1)));
    }

    void check(List<SqlText> texts) {
        if (!exist()) {
            return;
        }
        for (SqlText text : texts) {
            for (int index = 0; index < text.tokens().size(); index++) {
                Token token = text.at(index);
                if (token.kind() != Token.Kind.STRING && mayNeedDomain(text, index)) {
                    throw declined(token.text());
                }
            }
        }
    }

    Declined declined(String user) {
        return new Declined("%s may go by the domain of a column, and it has only the type under that".formatted(user));
    }

    private boolean mayNeedDomain(SqlText text, int index) {
        String word = text.at(index).text();
        return GO_BY_A_VALUES_TYPE.matcher(word).matches()
                || (areFieldsOf(word) && !cannotBeType(text, index))
                || (text.at(index - 1).isSymbol(".")
                        && ((columns.contains(word) && isTypeOf(text, index))
                                || (isAssigned(text, index) && (columns.contains(word) || hasRecords(text)))));
    }

    /** A record has the columns of any query, which may have renamed them. A loop over a cursor declares one unasked. */
    private static boolean hasRecords(SqlText text) {
        return text.words().anyMatch(index -> text.isKeyword(index, "record", "cursor"));
    }

    /** It is a qualifier, or stands where a relation or a value does. */
    private static boolean cannotBeType(SqlText text, int index) {
        int before = index - (text.qualifier(index).isPresent() ? 3 : 1);
        Token next = text.at(index + 1);
        return next.isSymbol(".")
                || (next.kind() != Token.Kind.STRING
                        && (text.at(before).isSymbol(",")
                                || text.at(before).isSymbol("(")
                                || text.isKeyword(
                                        before, "from", "join", "table", "only", "using", "like", "select", "by",
                                        "where", "and", "or", "on", "for", "update")));
    }

    private static boolean isTypeOf(SqlText text, int column) {
        return text.at(column + 1).isSymbol("%") && text.isKeyword(column + 2, "type");
    }

    /** As a field of a variable of the type {@code record}, or an element of one, by a statement of its own or in a list after INTO or FOR. */
    private static boolean isAssigned(SqlText text, int field) {
        int before = field - 2;
        while (text.at(before - 1).isSymbol(".") || text.at(before - 1).isSymbol(",")) {
            before -= 2;
        }
        return text.isKeyword(before - 1, "into", "strict", "for", "foreach", "diagnostics")
                || text.at(field + 1).isSymbol(":=")
                || ((text.at(field + 1).isSymbol("=") || text.at(field + 1).isSymbol("["))
                        && (text.at(before - 1).isSymbol(";")
                                || text.isKeyword(before - 1, "begin", "then", "else", "loop")));
    }
}
