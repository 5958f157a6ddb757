package io.tidewater.scan;

import io.tidewater.objects.StoreException;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.MissingFileException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A read cannot be answered. The message is for the analyst. */
public final class ReadException extends RuntimeException {
    public enum Reason {
        /** The store cannot be reached, or the node is still starting. */
        UNAVAILABLE("57P03"),
        /** Too many reads wait for their turn. */
        BUSY("53000"),
        /** The data is older than the session allows. */
        TOO_STALE("55000"),
        /** The table is being copied from the source, and holds only some of its rows. */
        INCOMPLETE("55000"),
        /** The read asks for a position that is still to come, or that cannot be told. */
        NO_SUCH_POSITION("55000"),
        /** The read outlasted the retention of replaced files. */
        EXPIRED("72000"),
        /** The node had missed that files were replaced, so a read can lose them before its time is up. */
        OVERTAKEN("57P03"),
        /** The feed lacks entries from after the place at which the read begins. */
        MISSED("72000"),
        /** An entry of the feed cannot be shown in the table's present columns. */
        INEXACT("22000"),
        /** A stored file fails its checksum, or the store has lost it. */
        DAMAGED("XX001");

        private final String sqlState;

        Reason(String sqlState) {
            this.sqlState = sqlState;
        }

        public String sqlState() {
            return sqlState;
        }
    }

    private final Reason reason;

    public ReadException(Reason reason, String message) {
        this(reason, message, null);
    }

    public ReadException(Reason reason, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.reason = reason;
    }

    /**
     * Runs work that reads files, and says what its failure means for the read.
     *
     * @param whyMissing {@link Reason#DAMAGED} for an object that cleanup cannot have removed, or else {@link Reason#EXPIRED} or
     *     {@link Reason#OVERTAKEN}
     */
    public static <T extends @Nullable Object> T translating(Function<String, Reason> whyMissing, Supplier<T> work) {
        try {
            return work.get();
        } catch (MissingFileException e) {
            Reason reason = whyMissing.apply(e.object());
            String meaning = switch (reason) {
                case DAMAGED -> "the store has lost a file that this read needs. ";
                case OVERTAKEN ->
                    "this query node had fallen behind, and a file that the read needs has been replaced. Run it again. ";
                default -> "snapshot too old: a file that it needs has been replaced and removed. ";
            };
            throw new ReadException(reason, meaning + e.getMessage(), e);
        } catch (CorruptDataException e) {
            throw new ReadException(Reason.DAMAGED, "a stored file is damaged. " + e.getMessage(), e);
        } catch (StoreException e) {
            throw new ReadException(Reason.UNAVAILABLE, "cannot read from the object store. " + e.getMessage(), e);
        }
    }

    public Reason reason() {
        return reason;
    }

    /** Whether the snapshot's files are past keeping, so that only a newer one can be read. */
    public boolean isAfterCleanup() {
        return reason == Reason.EXPIRED || reason == Reason.OVERTAKEN;
    }
}
