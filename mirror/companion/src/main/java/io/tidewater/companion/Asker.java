package io.tidewater.companion;

import io.tidewater.companion.schema.Excerpt;
import io.tidewater.companion.schema.SourceSchema;
import io.tidewater.companion.server.Scans;
import io.tidewater.dialect.ResultColumn;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgwire.server.Client;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The mirror's session, at the position of one statement. */
public interface Asker {
    /**
     * Settings by their names in lower case.
     *
     * @param refused those that exist, but that a statement gets an error for
     * @param missing if present, the only ones that may count as missing
     */
    record Settings(Map<String, String> values, Set<String> refused, Optional<Set<String>> missing) {}

    Client client();

    /**
     * Present while one of the node's temporary tables moves here. That is done as this role, which created it, and is no write of the
     * client's.
     */
    Optional<String> mover();

    SourceSchema schema();

    /** What functions such as {@code now()} give, by the names that template.sql has for them. */
    Map<String, String> facts();

    /**
     * What {@code current_setting} gives in a statement.
     *
     * @param namesTemporaryView whether the statement may run more than the excerpt's texts
     */
    Settings settingsFor(Excerpt excerpt, boolean namesTemporaryView);

    /** Whether the role that the session acts as may use what another owns. */
    boolean hasPrivilegesOf(String role);

    /** The column as the protocol describes it. */
    Field field(ResultColumn column);

    /** Runs a query on the mirror as the client's own would run. */
    Scans.Opened scan(String query, List<@Nullable String> parameters);

    /** Waits until its user and tenant may have one of the companion's places, and holds that meanwhile. */
    <T> T inTurn(Supplier<T> work);

    /** Throws if the statement should stop. */
    void check();
}
