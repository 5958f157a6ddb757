package io.tidewater.query.view;

import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.parquet.DataFile;
import java.util.Base64;
import java.util.List;
import java.util.UUID;

/**
 * A Parquet file of a {@link StoredTable}.
 *
 * @param key has the time at which it was begun, which {@link OwnState#sealedBefore} goes by
 * @param number the high bits of its rows' ids. The low ones count its rows.
 * @param layout its {@link DataFile}, in base 64
 */
public record StoredFile(String key, long number, int bytes, int rows, String layout) {
    public static final String PREFIX = "own/";
    public static final int ROW_BITS = 22;

    public static String newKey(long millis, UUID id) {
        return "%s%015d-%s".formatted(PREFIX, millis, id);
    }

    public static long millisOf(String key) {
        return Long.parseLong(key, PREFIX.length(), PREFIX.length() + 15, 10);
    }

    public static StoredFile of(DataFile file, long number) {
        var out = new ByteOutput();
        file.writeWithoutObject(out);
        return new StoredFile(
                file.object(),
                number,
                file.length(),
                file.rows(),
                Base64.getEncoder().encodeToString(out.toByteArray()));
    }

    public DataFile described() {
        return DataFile.readFrom(new ByteInput(key, Base64.getDecoder().decode(layout)), key);
    }

    public static long bytesOf(List<StoredFile> files) {
        return files.stream().mapToLong(StoredFile::bytes).sum();
    }

    public static long rowsOf(List<StoredFile> files) {
        return files.stream().mapToLong(StoredFile::rows).sum();
    }
}
