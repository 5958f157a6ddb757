package io.tidewater.chaos.client;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.NodeSpec;
import io.tidewater.base.Role;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Properties;

/** How clients reach the cluster under test. */
public interface Endpoints {
    ClusterConfig config();

    /** The name of the source that its clients write to, and whose tables they read. Empty for the first. */
    String sourceName();

    /** The same cluster for the clients of each further source. */
    List<Endpoints> further();

    /** Connects to the source's leader. */
    Connection source(Properties options) throws SQLException;

    /** Connects to this one query node, so that a node that is cut off keeps being asked. */
    Connection mirror(NodeSpec node, String database, Properties options) throws SQLException;

    /** This query node's Iceberg catalog, unless it has a certificate that only its users can check. */
    Optional<URI> catalog(NodeSpec node);

    default boolean hasBuiltInSource() {
        return !config().nodes(Role.SOURCE).isEmpty();
    }
}
