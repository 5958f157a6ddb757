package io.tidewater.cluster.portal;

import io.tidewater.bench.portal.Pool;
import io.tidewater.bench.portal.Pools;
import io.tidewater.testkit.TestPostgres;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;

/** Where a server's tenants log in, under row security, and where its owner does. */
record Address(URI tenants, URI owner) {
    static Address of(TestPostgres postgres) {
        String owner = postgres.url(Primary.DATABASE);
        return new Address(
                URI.create(owner.replace(TestPostgres.USER + "@", Pool.TENANTS_ROLE + "@")), URI.create(owner));
    }

    Address withoutRowSecurity() {
        return new Address(owner, owner);
    }

    Pools connect(int forTenants, int forAnalysts, Duration timeout) throws SQLException {
        return new Pools(new Pool(tenants, forTenants, timeout), new Pool(owner, forAnalysts, timeout));
    }
}
