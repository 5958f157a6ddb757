package io.tidewater.testkit.tenants;

import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Who a pooled connection acts for during one transaction. */
public record Tenant(String role, Map<String, String> settings) {
    public static Tenant drawn(RandomGenerator random) {
        var draw = new Draws(random);
        int org = draw.upTo(TenantSchema.ORGS);
        return new Tenant(
                draw.oneIn(4) ? draw.oneOf(TenantSchema.READERS) : draw.oneOf("alice", "bob", "carl"),
                new TreeMap<>(Map.of(
                        "app.org",
                        (draw.oneIn(10) ? "0" : "") + org,
                        "app.orgs",
                        org + "," + draw.upTo(TenantSchema.ORGS),
                        "request.jwt.claims",
                        "{\"sub\": \"00000000-0000-0000-0000-00000000000%d\", \"org\": %d}"
                                .formatted(draw.upTo(3), org),
                        "row_security",
                        draw.oneIn(25) ? "off" : "on")));
    }

    /** Starts its transaction. */
    public String begin() {
        return settings.entrySet().stream()
                .map(each -> "set_config('%s', '%s', true)".formatted(each.getKey(), each.getValue()))
                .collect(Collectors.joining(", ", "BEGIN; SET LOCAL ROLE " + role + "; SELECT ", ""));
    }
}
