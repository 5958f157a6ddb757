package io.tidewater.query.system;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.tidewater.pgsql.lexer.NameLength;
import io.tidewater.pgsql.lexer.Quoting;
import java.util.List;

/** From version 18 each {@code NOT NULL} is a constraint, and pg_dump leaves out one that is not listed as such. */
record NotNullRows(QualifiedName table, long tableOid, int number, String column) {
    static final int SINCE = 18;
    private static final long FIRST_OID = 0xF000_0000L;

    /** Each is named as by PostgreSQL. Names that are alike once cut get a number, or a dump would not restore. */
    static void addConstraints(List<NotNullRows> all, NameLength length, SystemRows out) {
        long oid = FIRST_OID;
        SetMultimap<Long, String> taken = HashMultimap.create();
        for (NotNullRows each : all) {
            String stem = each.table.name() + "_" + each.column;
            String name = length.join(stem, "_not_null");
            for (int repeat = 1; !taken.put(each.tableOid, name); repeat++) {
                name = length.join(stem, "_not_null" + repeat);
            }
            out.add()
                    .with("oid", oid++)
                    .with("conname", name)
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
