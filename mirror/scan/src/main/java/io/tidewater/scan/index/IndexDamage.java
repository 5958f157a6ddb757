package io.tidewater.scan.index;

import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import java.util.Optional;

/** Tells which object a failed read of a run has found missing or damaged. */
public final class IndexDamage {
    private IndexDamage() {}

    /** Empty for any other failure. */
    public static Optional<String> of(RuntimeException failure) {
        return switch (failure) {
            case MissingFileException missing -> Optional.of(missing.object());
            case CorruptDataException corrupt -> corrupt.object();
            default -> Optional.empty();
        };
    }
}
