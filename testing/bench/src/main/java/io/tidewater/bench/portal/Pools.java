package io.tidewater.bench.portal;

/** The connections of tenants and of analysts to one server. */
public record Pools(Pool tenants, Pool analysts) implements AutoCloseable {
    public Pool of(Template template) {
        return template.ofAnalyst() ? analysts : tenants;
    }

    @Override
    public void close() {
        tenants.close();
        analysts.close();
    }
}
