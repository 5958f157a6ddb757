package io.tidewater.postgres.audit;

import io.tidewater.postgres.schema.MirroredTable;
import java.util.Optional;

/**
 * A table that differs from the source.
 *
 * @param known as the catalog had it when the comparison began; empty if it lacked the table
 * @param damage why its stored rows cannot be trusted; empty if a fresh description is enough
 */
record Finding(long oid, Optional<MirroredTable> known, Optional<String> damage) {}
