package io.tidewater.postgres.decode;

/** A message can be neither read nor shown to be forged, so the log cannot be followed past it. */
public final class UnreadableNotice extends RuntimeException {
    UnreadableNotice(RuntimeException cause) {
        super("the log holds a schema change that cannot be read, and may be forged", cause);
    }
}
