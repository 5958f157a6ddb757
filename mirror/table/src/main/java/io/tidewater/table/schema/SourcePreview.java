package io.tidewater.table.schema;

import java.util.List;
import java.util.Optional;

/** What a mirror would know of a source that is not mirrored yet. It has no roles or privileges. */
public record SourcePreview(List<TableSchema> tables, Attributes database, List<Policy> policies) {
    /**
     * @param table its oid
     * @param condition empty if a lock kept it from being printed
     */
    public record Policy(String name, long table, Optional<SourceView.Definition> condition) {}
}
