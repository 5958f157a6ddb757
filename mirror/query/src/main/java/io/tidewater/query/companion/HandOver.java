package io.tidewater.query.companion;

import io.tidewater.companion.Companion;
import io.tidewater.companion.Spool;
import io.tidewater.companion.schema.Declined;
import io.tidewater.companion.schema.SqlText;
import io.tidewater.dialect.collation.Collations;
import io.tidewater.dialect.type.Kind;
import io.tidewater.dialect.type.SqlType;
import io.tidewater.dialect.type.SqlTypes;
import io.tidewater.pgsql.codec.Buffer;
import io.tidewater.pgsql.codec.ClientEncoding;
import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.copy.CopyWriter;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.type.UserType;
import io.tidewater.query.session.QueryRows;
import io.tidewater.query.session.QueryRunner;
import io.tidewater.query.system.RelationNamespace;
import io.tidewater.query.view.StoredColumn;
import io.tidewater.query.view.StoredTable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Moves the node's temporary tables into the companion when a statement needs them there, as for {@code UPDATE}, an index or rare SQL.
 * Both sides take it as part of the transaction, so a rollback leaves a table in one place or the other.
 *
 * @param companionRuns runs a statement there, with the data of a COPY or null
 */
record HandOver(TemporaryNames names, Companion companion, BiConsumer<String, @Nullable Spool> companionRuns) {
    private static final int CHUNK_BYTES = 64 << 10;

    void forStatement(String sql) {
        if (names.local().all().isEmpty() || names.local().mover().isPresent()) {
            return;
        }
        RelationNamespace namespace = names.runner().atOnePosition(sql, false, QueryRunner.Standpoint::namespace);
        List<StoredTable> named = names.localIn(SqlText.of(sql));
        for (StoredTable table : names.local().all()) {
            if (named.contains(table) || namespace.functionsMention(table.name().name())) {
                names.local().move(table, () -> move(table, namespace));
            }
        }
    }

    private void move(StoredTable table, RelationNamespace namespace) {
        String name = "pg_temp." + Quoting.identifier(table.name().name());
        List<Runnable> undo =
                List.of(names.companion().savepoint(), names.local().savepoint());
        try (Spool rows = companion.newSpool()) {
            copyOut(name, rows);
            names.local().drop(table);
            companionRuns.accept(
                    table.columns().stream()
                            .map(column -> declared(column, namespace))
                            .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (", ")")),
                    null);
            companionRuns.accept("COPY " + name + " FROM STDIN", rows);
        } catch (RuntimeException e) {
            undo.forEach(Runnable::run);
            throw e;
        }
    }

    private void copyOut(String name, Spool to) {
        QueryRunner runner = names.runner();
        var text = new Buffer(CHUNK_BYTES);
        try (QueryRows rows = runner.readAside("TABLE " + name)) {
            var writer = new CopyWriter(
                    rows.fields(), CopyOptions.TEXT, names.client().settings().zone(), ClientEncoding.UTF8, text);
            for (writer.beginRow(); rows.next(writer); writer.beginRow()) {
                writer.endRow();
                if (text.size() >= CHUNK_BYTES) {
                    names.client().checkCancelled();
                    to.write(ByteBuffer.wrap(text.array(), 0, text.size()));
                    text.clear();
                }
            }
            to.write(ByteBuffer.wrap(text.array(), 0, text.size()));
        }
    }

    private static String declared(StoredColumn column, RelationNamespace namespace) {
        SqlType type = SqlType.of(column.type()).plain();
        String spelled = type.scalar().identity() instanceof UserType user
                ? qualified(user.schema(), user.typeName()) + (type.is(Kind.ARRAY) ? "[]" : "")
                : type.is(Kind.BPCHAR) && column.modifier() < 0 ? "bpchar" : SqlTypes.format(type, column.modifier());
        String collation = column.collation()
                .map(id -> " COLLATE "
                        + namespace
                                .collations()
                                .described(id)
                                .map(known -> qualified(known.schema(), known.name()))
                                .orElseGet(() -> standard(id)))
                .orElse("");
        return Quoting.identifier(column.name()) + " " + spelled + collation + (column.notNull() ? " NOT NULL" : "");
    }

    private static String standard(long collation) {
        if (collation != Collations.C && collation != Collations.POSIX && collation != Collations.DEFAULT) {
            throw new Declined("the source no longer has the collation of a temporary table's column");
        }
        return Quoting.identifier(collation == Collations.DEFAULT ? "default" : "C");
    }

    private static String qualified(String schema, String name) {
        return Quoting.identifier(schema) + "." + Quoting.identifier(name);
    }
}
