package io.tidewater.pgwire.server;

import io.tidewater.pgsql.settings.SettingDefinition;
import java.util.List;
import java.util.Optional;

/** What a role supplies to serve SQL. Called from many connections at once. */
public interface Backend {
    /** The stored password of a user. An unknown user fails exactly like a wrong password. */
    Optional<ScramVerifier> verifier(String user);

    /**
     * Opens a session for an authenticated client.
     *
     * @throws PgException to refuse the connection, as for an unknown database
     */
    Session open(Client client);

    /** Settings beyond PostgreSQL's own that SET and SHOW accept. */
    default List<SettingDefinition> settings() {
        return List.of();
    }
}
