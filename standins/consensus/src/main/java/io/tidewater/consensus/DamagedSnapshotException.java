package io.tidewater.consensus;

import com.google.common.base.Throwables;
import java.io.IOException;

/** A snapshot's files are not what was written. */
public final class DamagedSnapshotException extends IOException {
    public DamagedSnapshotException(String message, Throwable cause) {
        super(message, cause);
    }

    static boolean caused(Throwable failure) {
        return Throwables.getCausalChain(failure).stream().anyMatch(DamagedSnapshotException.class::isInstance);
    }
}
