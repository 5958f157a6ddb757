package io.tidewater.table.parquet;

import io.tidewater.base.Environment;
import io.tidewater.objects.Retries;
import io.tidewater.objects.StoreException;
import io.tidewater.table.codec.CorruptDataException;
import java.util.Optional;
import java.util.function.Supplier;

/** Reads a range that a log entry names, and so one that the store must have. */
public final class StoredRange {
    private StoredRange() {}

    /** Throws {@link MissingFileException} if the object is gone, and {@link CorruptDataException} if it has been cut short. */
    public static <T> T read(Environment environment, String object, Supplier<Optional<T>> request) {
        try {
            return Retries.call(environment, request).orElseThrow(() -> new MissingFileException(object));
        } catch (StoreException.PastTheEnd e) {
            throw new CorruptDataException("The object %s has been cut short".formatted(object), e);
        }
    }
}
