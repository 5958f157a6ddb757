package io.tidewater.engine;

import java.util.Map;

/**
 * For whom a query runs. A pool serves many tenants as one user.
 *
 * @param settings what tells that user's tenants apart: the role that it has taken, and the settings that the query reads
 */
public record Tenant(String user, Map<String, String> settings) {
    public static Tenant of(String user) {
        return new Tenant(user, Map.of());
    }
}
