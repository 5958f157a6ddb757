package io.tidewater.companion.server;

import java.io.IOException;

/** A connection to the companion has ended, and with it all that its session held. */
public final class ServerLost extends RuntimeException {
    private static final long serialVersionUID = 1;

    ServerLost(String reason) {
        super(reason);
    }

    ServerLost(IOException cause) {
        super(cause);
    }
}
