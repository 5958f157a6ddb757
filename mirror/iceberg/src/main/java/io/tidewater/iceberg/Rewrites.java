package io.tidewater.iceberg;

import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.schema.Column;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Writes stored files again in memory, for all of a node's requests within one share of its heap. */
final class Rewrites {
    /** The file as it was fetched, the writer's buffer while that doubles, and the result. Likewise for a row group. */
    private static final int COPIES = 4;

    private final Allowance memory;

    Rewrites(long heapBytes, LongConsumer lender) {
        memory = new Allowance(heapBytes / 4, lender);
    }

    /** A column that the file lacks is made and buffered. A file that needs up to half as much again as the share has it alone. */
    EncodedFile run(DataFile file, List<Column> columns, Supplier<EncodedFile> rewrite) {
        return within(COPIES * ((long) file.length() + file.groupBytes()) + 2 * file.lackingBytes(columns), rewrite);
    }

    /** The work must not ask for more of the share. */
    <T> T within(long bytes, Supplier<T> rewrite) {
        if (bytes > memory.capacity() * 3L / 2) {
            throw new Refusal(
                    HttpURLConnection.HTTP_BAD_REQUEST,
                    "FileIsTooLarge",
                    "A file of this table must be rewritten for this client, which takes %d MB. Raise query.heap, or read the table with SQL."
                            .formatted(bytes >> 20));
        }
        try (var _ = memory.take(bytes)) {
            return rewrite.get();
        }
    }
}
