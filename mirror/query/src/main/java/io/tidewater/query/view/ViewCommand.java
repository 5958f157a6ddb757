package io.tidewater.query.view;

import io.tidewater.dialect.Relation.Name;
import io.tidewater.query.view.OwnRelation.Sort;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A statement about the mirror's own schemas or relations that writes no rows. A name's schema is empty where the search path is to supply it. */
public sealed interface ViewCommand {
    String tag();

    /** The relations that it changes. */
    default List<Name> targets() {
        return switch (this) {
            case InDatabase inner -> inner.command.targets();
            case Rename rename -> List.of(rename.name);
            case RenameColumn rename -> List.of(rename.name);
            case Drop drop -> drop.names;
            case Comment comment -> List.of(comment.name);
            case CreateView _, CreateSchema _, RenameSchema _, DropSchemas _, CommentOnSchema _ -> List.of();
        };
    }

    record CreateSchema(String tag, String name, Optional<String> user, boolean ifNotExists) implements ViewCommand {}

    record RenameSchema(String tag, String name, String newName) implements ViewCommand {}

    record DropSchemas(String tag, List<String> names, boolean ifExists, boolean cascade) implements ViewCommand {}

    record CommentOnSchema(String tag, String name, Optional<String> text) implements ViewCommand {}

    /** @param query stands behind spaces, so that errors point at the right place */
    record CreateView(
            String tag, Name name, boolean orReplace, List<String> columns, Map<String, String> options, String query)
            implements ViewCommand {}

    /** @param newName the part that stays is empty */
    record Rename(String tag, Sort sort, Name name, boolean ifExists, Name newName) implements ViewCommand {}

    record RenameColumn(String tag, Name name, boolean ifExists, String column, String newName)
            implements ViewCommand {}

    record Drop(String tag, Sort sort, List<Name> names, boolean ifExists, boolean cascade) implements ViewCommand {}

    record Comment(String tag, Name name, Optional<String> column, Optional<String> text) implements ViewCommand {}

    /** One with a name that begins with a database's. */
    record InDatabase(String tag, String database, ViewCommand command) implements ViewCommand {}
}
