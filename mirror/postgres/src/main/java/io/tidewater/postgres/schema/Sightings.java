package io.tidewater.postgres.schema;

import java.util.Map;

/**
 * What the last look at the source's catalog found of names and views. See {@code outline.sql}.
 *
 * @param newestOid of the objects that have names; zero before the first look
 * @param names by catalog, a number for the names of its objects
 * @param views by view, the transaction that wrote its query
 */
public record Sightings(long newestOid, Map<Long, Long> names, Map<Long, Long> views) {
    static final Sightings NONE = new Sightings(0, Map.of(), Map.of());
}
