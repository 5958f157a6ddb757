package io.tidewater.query.session;

import io.tidewater.engine.Tenant;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.pgwire.server.Client;
import io.tidewater.query.plan.QueryPlan;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Tells for which {@link Tenant} each statement of a session runs. */
public final class SessionTenants {
    private final Client client;

    /** The session's settings that its plans have read. */
    private final Set<String> everRead = new HashSet<>();

    SessionTenants(Client client) {
        this.client = client;
    }

    Tenant of(QueryPlan plan) {
        Tenant tenant = by(plan.settingsRead());
        for (String name : plan.settingsRead()) {
            if (tenant.settings().containsKey(name)) {
                everRead.add(name);
            }
        }
        return tenant;
    }

    /** What the companion will read is not known beforehand. */
    public Tenant withoutPlan() {
        return by(everRead.isEmpty() ? client.settings().customValues().keySet() : everRead);
    }

    private Tenant by(Collection<String> names) {
        SessionSettings settings = client.settings();
        Map<String, String> marks = new HashMap<>();
        names.forEach(name -> settings.find(name).ifPresent(value -> marks.put(name, value)));
        if (!settings.role().equals(SessionSettings.NO_ROLE)) {
            marks.put(SessionSettings.ROLE, settings.role());
        }
        return new Tenant(client.user(), Map.copyOf(marks));
    }
}
