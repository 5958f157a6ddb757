package io.tidewater.query.view;

import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Selection;
import io.tidewater.table.access.User;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All the schemas, views and tables that users have created in the mirror. */
public record OwnObjects(int nextId, List<OwnSchema> schemas, List<StoredView> views, List<StoredTable> tables) {
    public static final OwnObjects NONE =
            new OwnObjects(Grants.OWN_IDS.lowerEndpoint(), List.of(), List.of(), List.of());

    public Stream<OwnRelation> relations() {
        return Stream.concat(views.stream(), tables.stream());
    }

    /** A schema that is given to a user counts as granted by its id. */
    public Grants addedTo(User user) {
        Set<Integer> given = schemas.stream()
                .filter(schema -> schema.user().equals(Optional.of(user.id())))
                .map(OwnSchema::id)
                .collect(Collectors.toSet());
        return given.isEmpty()
                ? user.grants()
                : user.grants().plus(new Grants(Selection.ofTables(given), Selection.NONE));
    }

    /** Whether the schema has been given to the holder of these grants. */
    public boolean isGiven(String schema, Grants grants) {
        return schemas.stream()
                .anyMatch(own ->
                        own.name().equals(schema) && grants.tables().tableIds().contains(own.id()));
    }
}
