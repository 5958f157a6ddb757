package io.tidewater.postgres.audit;

import com.google.common.collect.Lists;
import io.tidewater.postgres.schema.Origin;
import io.tidewater.table.schema.SourceView;
import java.util.List;

/**
 * A view as a statement found it. See {@code view_layout} in {@code outline.sql}.
 *
 * @param stamp the transaction that wrote its query
 */
record FoundView(String name, List<String> columns, long stamp, Origin origin) {
    /** @param schema the oid of the known view's, or zero */
    boolean hasNamesOf(SourceView.Heading known, long schema) {
        return name.equals(known.name())
                && (schema == 0 || schema == origin.schema())
                && columns.equals(Lists.transform(known.columns(), SourceView.Output::name));
    }
}
