package io.tidewater.query.system;

import io.tidewater.pgsql.lexer.NameLength;
import io.tidewater.pgsql.lexer.Quoting;
import java.util.List;

/** From version 18 each {@code NOT NULL} is a constraint, and pg_dump leaves out one that is not listed as such. */
record NotNullRows(QualifiedName table, long tableOid, int number, String column) {
    static final int SINCE = 18;
    private static final long FIRST_OID = 0xF000_0000L;

    /** Each has the name that PostgreSQL would give it. */
    static void addConstraints(List<NotNullRows> all, NameLength length, SystemRows out) {
        long oid = FIRST_OID;
        for (NotNullRows each : all) {
            out.add()
                    .with("oid", oid++)
                    .with("conname", length.join(each.table.name() + "_" + each.column, "_not_null"))
                    .with("connamespace", CatalogRows.schemaOid(each.table.schema()))
                    .with("contype", 'n')
                    .with("conrelid", each.tableOid)
                    .with("conindid", 0)
                    .with("connoinherit", false)
                    .with("conkey", List.of(each.number));
        }
    }

    static void addDefinitions(List<NotNullRows> all, SystemRows out) {
        long oid = FIRST_OID;
        for (NotNullRows each : all) {
            out.add()
                    .with("constraint_oid", oid++)
                    .with("constraint_definition", "NOT NULL " + Quoting.identifierIfNeeded(each.column));
        }
    }
}
