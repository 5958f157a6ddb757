package io.tidewater.table.codec;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Stored bytes fail their checksum or do not parse. Nothing of them has been returned as data. */
public final class CorruptDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final @Nullable String object;

    public CorruptDataException(String message) {
        super(message);
        object = null;
    }

    public CorruptDataException(String message, Throwable cause) {
        this(message, cause, null);
    }

    private CorruptDataException(String message, Throwable cause, @Nullable String object) {
        super(message, cause);
        this.object = object;
    }

    /** The same failure, as one of that object in the store. An empty name stands for bytes that are not stored. */
    public CorruptDataException in(String key) {
        String message = String.valueOf(getMessage());
        return key.isEmpty()
                ? this
                : new CorruptDataException(message.contains(key) ? message : message + ", in " + key, this, key);
    }

    /** The one whose bytes failed, if that is known. */
    public Optional<String> object() {
        return Optional.ofNullable(object);
    }
}
