package io.tidewater.query.view;

import java.util.Optional;
import java.util.UUID;

/**
 * A schema that exists in the mirror alone.
 *
 * @param user the id of the user who may create views and tables in it, besides the mirror's owner
 */
public record OwnSchema(int id, String name, Optional<UUID> user, Optional<String> comment) {}
