package io.tidewater.objects;

import org.jspecify.annotations.Nullable;

/** The store gave no answer, or refused. Unless it is {@link #permanent}, the same request may succeed later. */
public sealed class StoreException extends RuntimeException {
    /** A range was asked for that the object does not reach, so the object has been cut short. */
    public static final class PastTheEnd extends StoreException {
        public PastTheEnd(String key, long offset, int length) {
            super("%s has no %d bytes at %d.".formatted(key, length, offset), null, true);
        }
    }

    /** The store has asked for fewer requests. */
    public static final class Throttled extends StoreException {
        public Throttled(String message, Throwable cause) {
            super(message, cause, false);
        }
    }

    private final boolean permanent;

    public StoreException(String message) {
        this(message, null, false);
    }

    public StoreException(String message, @Nullable Throwable cause, boolean permanent) {
        super(message, cause);
        this.permanent = permanent;
    }

    /** Whether an operator must act first, as for wrong credentials or a missing bucket. */
    public boolean permanent() {
        return permanent;
    }
}
