package io.tidewater.companion;

import io.tidewater.companion.schema.SourceSchema;
import io.tidewater.companion.server.Scans;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgwire.server.Client;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The mirror's session, at the position of one statement. */
public interface Asker {
    Client client();

    SourceSchema schema();

    /** What functions such as {@code now()} give, by the names that template.sql has for them. */
    Map<String, String> facts();

    /** The column as the protocol describes it. */
    Field field(ResultColumn column);

    /** Runs a query on the mirror as the client's own would run. */
    Scans.Opened scan(String query, List<@Nullable String> parameters);

    /** Waits until its user and tenant may have one of the companion's places, and holds that meanwhile. */
    <T> T inTurn(Supplier<T> work);

    /** Throws if the statement should stop. */
    void check();
}
