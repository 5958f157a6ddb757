package io.tidewater.companion;

import io.tidewater.companion.schema.ObjectName;
import io.tidewater.companion.schema.SqlText;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a statement's words say of a write that only PostgreSQL can parse. They choose its transaction and its error, never its table: the
 * companion resolves the names, and can write nothing but temporary tables.
 *
 * @param names the session's temporary relations
 */
public record TemporaryUse(SqlText text, Set<String> names) {
    /** Whether it has one's name where a table may stand. */
    private boolean namesOne() {
        return text.words().anyMatch(index -> isTemporary(index) && mayBeTable(index));
    }

    /** Whether it is a write that only temporary tables allow. A read that names one is not. */
    public boolean writes() {
        return creates()
                || dropsIfExists()
                || (isOfKindThatWrites() && namesOne() && targets().findAny().isPresent());
    }

    /** Whether what it creates may go on using an object, as a view does its tables and a default its functions. */
    boolean mayBind(ObjectName name) {
        return text.isKeyword(0, "create", "alter")
                && (name.kind() == ObjectName.Space.FUNCTION
                        || IntStream.range(1, 7).anyMatch(index -> text.isKeyword(index, "view")));
    }

    /** Whether it may have {@code ON COMMIT DELETE ROWS}. */
    boolean emptiesAtCommit() {
        return text.words().anyMatch(index -> text.isKeyword(index, "commit") && text.isKeyword(index + 1, "delete"));
    }

    /** The names that it writes to, other than those of temporary tables. */
    Stream<String> otherTargets() {
        return targets()
                .filter(index -> !isTemporary(index))
                .mapToObj(index -> text.at(index).text());
    }

    private boolean isOfKindThatWrites() {
        return text.isKeyword(
                        0,
                        "insert",
                        "update",
                        "delete",
                        "merge",
                        "with",
                        "explain",
                        "copy",
                        "truncate",
                        "analyze",
                        "analyse",
                        "lock")
                || (text.isKeyword(0, "drop", "alter") && text.isKeyword(1, "table", "view", "index"))
                || createsIndex();
    }

    private boolean createsIndex() {
        return text.isKeyword(0, "create") && text.isKeyword(text.isKeyword(1, "unique") ? 2 : 1, "index");
    }

    private boolean creates() {
        if (!text.isKeyword(0, "create")) {
            return text.isKeyword(0, "select", "with")
                    && text.words()
                            .anyMatch(index -> text.isKeyword(index, "into")
                                    && !text.isKeyword(index - 1, "insert", "merge")
                                    && afterTemp(index + 1) > index + 1);
        }
        int start = text.isKeyword(1, "or") ? 3 : 1;
        int kind = afterTemp(start);
        int name = text.isKeyword(kind + 1, "if") ? kind + 4 : kind + 1;
        return text.isKeyword(kind, "table", "view", "recursive")
                && (kind > start || text.at(name).text().equals("pg_temp"));
    }

    private int afterTemp(int start) {
        int index = text.isKeyword(start, "local", "global") ? start + 1 : start;
        return text.isKeyword(index, "temp", "temporary") ? index + 1 : start;
    }

    /** Scripts do this before they create one. */
    private boolean dropsIfExists() {
        return text.isKeyword(0, "drop") && text.isKeyword(1, "table", "view") && text.isKeyword(2, "if");
    }

    private IntStream targets() {
        boolean listsTables = text.isKeyword(0, "truncate", "analyze", "analyse", "lock")
                || (text.isKeyword(0, "drop") && text.isKeyword(1, "table", "view", "index"));

        return text.words().filter(index -> {
            int before = before(index);
            return mayBeTable(index)
                    && ((listsTables && !text.at(before).isSymbol("("))
                            || (createsIndex() && text.isKeyword(before, "on"))
                            || (text.isKeyword(0, "alter")
                                    && text.isKeyword(1, "table", "view", "index")
                                    && (before == 1 || (before == 3 && text.isKeyword(3, "exists"))))
                            || (before == 0 && copiesIn())
                            || (text.isKeyword(before, "into") && text.isKeyword(before - 1, "insert", "merge"))
                            || (text.isKeyword(before, "from") && text.isKeyword(before - 1, "delete"))
                            || (text.isKeyword(before, "update")
                                    && !text.isKeyword(before - 1, "for", "key", "do", "then", "on")));
        });
    }

    public boolean copiesIn() {
        return text.isKeyword(0, "copy")
                && text.at(1).isIdentifier()
                && text.words().anyMatch(index -> text.isKeyword(index, "from") && text.isKeyword(index + 1, "stdin"));
    }

    private boolean isTemporary(int index) {
        return names.contains(text.at(index).text())
                && text.qualifier(index).orElse("pg_temp").equals("pg_temp");
    }

    private boolean mayBeTable(int index) {
        int before = before(index);
        return !text.at(index + 1).isSymbol(".")
                && (text.at(before).isSymbol(",")
                        || text.at(before).isSymbol("(")
                        || text.isKeyword(
                                before,
                                "from",
                                "join",
                                "using",
                                "into",
                                "update",
                                "table",
                                "view",
                                "index",
                                "exists",
                                "on",
                                "like",
                                "copy",
                                "truncate",
                                "analyze",
                                "analyse",
                                "verbose",
                                "lock"));
    }

    /** The place before a name, its schema and database, and any ONLY. */
    private int before(int index) {
        if (text.qualifier(index).isPresent()) {
            return before(index - 2);
        }
        int before = index - 1;
        return text.isKeyword(before, "only") ? before - 1 : before;
    }
}
