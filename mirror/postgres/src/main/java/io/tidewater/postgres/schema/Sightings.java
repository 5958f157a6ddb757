package io.tidewater.postgres.schema;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.Map;

/**
 * What the last look at the source's catalog found. See {@code outline.sql}.
 *
 * @param views by view, the transaction that wrote its query
 */
@JsonIgnoreProperties({"newest_oid", "names"}) // Up to version 0.4.0.
public record Sightings(Map<Long, Long> views) {
    static final Sightings NONE = new Sightings(Map.of());
}
