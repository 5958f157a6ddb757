package io.tidewater.query.view;

import io.tidewater.dialect.Relation.Name;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A statement about the mirror's own schemas or views. A name's schema is empty where the search path is to supply it. */
public sealed interface ViewCommand {
    String tag();

    record CreateSchema(String tag, String name, Optional<String> user, boolean ifNotExists) implements ViewCommand {}

    record RenameSchema(String tag, String name, String newName) implements ViewCommand {}

    record DropSchemas(String tag, List<String> names, boolean ifExists, boolean cascade) implements ViewCommand {}

    record CommentOnSchema(String tag, String name, Optional<String> text) implements ViewCommand {}

    /** @param query stands behind spaces, so that errors point at the right place */
    record CreateView(
            String tag, Name name, boolean orReplace, List<String> columns, Map<String, String> options, String query)
            implements ViewCommand {}

    /** @param newName the part that stays is empty */
    record RenameView(String tag, Name name, boolean ifExists, Name newName) implements ViewCommand {}

    record DropViews(String tag, List<Name> names, boolean ifExists, boolean cascade) implements ViewCommand {}

    record CommentOnView(String tag, Name name, Optional<String> column, Optional<String> text)
            implements ViewCommand {}

    /** One with a name that begins with a database's. */
    record InDatabase(String tag, String database, ViewCommand command) implements ViewCommand {}
}
