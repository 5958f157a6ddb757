package io.tidewater.cluster.portal;

import java.io.IOException;
import java.util.List;

/** What answers the dashboards. */
interface Server extends AutoCloseable {
    Address address();

    /** The one on the measured cores. */
    ProcessHandle process();

    /** Those on other cores that it needs, apart from the primary. */
    List<ProcessHandle> supporters();

    @Override
    void close() throws IOException;
}
