package io.tidewater.query.system;

import com.google.common.collect.Lists;
import io.tidewater.pgsql.lexer.Quoting;
import java.util.Collections;
import java.util.List;

/**
 * Describes one primary key and its index.
 *
 * @param numbers those of its columns in their table
 */
record PrimaryKeyRows(
        QualifiedName table,
        String name,
        long tableOid,
        long indexOid,
        long constraintOid,
        List<Integer> numbers,
        List<CatalogColumn> columns) {
    void addIndex(SystemRows out) {
        out.add()
                .with("indexrelid", indexOid)
                .with("indrelid", tableOid)
                .with("indnatts", numbers.size())
                .with("indnkeyatts", numbers.size())
                .with("indkey", numbers)
                .with("indcollation", Lists.transform(columns, CatalogColumn::collation))
                .with("indoption", Collections.nCopies(numbers.size(), 0));
    }

    void addConstraint(SystemRows out) {
        out.add()
                .with("oid", constraintOid)
                .with("conname", name)
                .with("connamespace", CatalogRows.schemaOid(table.schema()))
                .with("conrelid", tableOid)
                .with("conindid", indexOid)
                .with("conkey", numbers);
    }

    void addColumns(SystemRows out) {
        String list = ForeignKeyRows.list(Lists.transform(columns, CatalogColumn::name));
        String index = "CREATE UNIQUE INDEX %s ON %s.%s USING btree %s"
                .formatted(
                        Quoting.identifierIfNeeded(name),
                        Quoting.identifierIfNeeded(table.schema()),
                        Quoting.identifierIfNeeded(table.name()),
                        list);
        int ordinal = 0;
        for (CatalogColumn column : columns) {
            out.add()
                    .with("schema_name", table.schema())
                    .with("table_name", table.name())
                    .with("key_name", name)
                    .with("index_oid", indexOid)
                    .with("constraint_oid", constraintOid)
                    .with("ordinal", ++ordinal)
                    .with("column_name", column.name())
                    .with("quoted_column", Quoting.identifierIfNeeded(column.name()))
                    .with("constraint_definition", "PRIMARY KEY " + list)
                    .with("index_definition", index);
        }
    }
}
