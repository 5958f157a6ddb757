package io.tidewater.base.peer;

/** A peer's call, while this node answers it. */
public interface IncomingCall {
    byte[] request();

    /** True once the caller has given up or gone. Any thread may ask. */
    boolean isCancelled();
}
