package io.tidewater.table.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.codec.Words;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** Parquet gives its footer no checksum, so ours stands in the writer's name, as its build. Files up to 0.5.0 have none. */
public final class FooterChecksum {
    /** The form is the one that parquet-java parses before it trusts a file's statistics. */
    static final String CREATED_BY = "tidewater version 1.0.0 (build 00000000)";

    private static final String BEFORE = "(build ";
    private static final int DIGITS = 8;

    private FooterChecksum() {}

    /** Fills it in, for a footer that ends with its length at {@code to}. */
    static void seal(byte[] bytes, int from, int to) {
        int at = place(bytes, from, to);
        if (at >= 0) {
            System.arraycopy(digits(bytes, from, at, to), 0, bytes, at, DIGITS);
        }
    }

    /** @param footer a file's bytes after its index */
    static boolean isSound(byte[] footer) {
        int to = footer.length - ParquetWriter.MAGIC.length;
        int at = place(footer, 0, to);
        return Words.littleInt(footer, to - Integer.BYTES) == to - Integer.BYTES
                && (at < 0 || Arrays.equals(footer, at, at + DIGITS, digits(footer, 0, at, to), 0, DIGITS));
    }

    /** The same, but one without a checksum must also agree with the file's index. */
    public static boolean isSound(byte[] footer, FileIndex index) {
        return isSound(footer)
                && (place(footer, 0, footer.length - ParquetWriter.MAGIC.length) >= 0
                        || UnsealedFooter.agrees(footer, index));
    }

    /** The file's bytes after its index, if they are sound. */
    public static byte[] read(DataFile file, FileIndex index, ByteSource source) {
        byte[] footer = source.read(file.footerOffset(), file.length() - file.footerOffset());
        if (!isSound(footer, index)) {
            throw new CorruptDataException("The footer of a file is damaged").in(file.object());
        }
        return footer;
    }

    /** Nothing after the writer's name holds text. Earlier releases' build is one digit. */
    private static int place(byte[] bytes, int from, int to) {
        byte[] before = BEFORE.getBytes(ISO_8859_1);
        for (int at = to - 2; at - before.length >= from; at--) {
            if (Arrays.equals(bytes, at - before.length, at, before, 0, before.length)) {
                return at + DIGITS < to && bytes[at + 1] != ')' ? at : -1;
            }
        }
        return -1;
    }

    private static byte[] digits(byte[] bytes, int from, int at, int to) {
        var checksum = new CRC32C();
        checksum.update(bytes, from, at - from);
        checksum.update(bytes, at + DIGITS, to - at - DIGITS);
        return HexFormat.of().toHexDigits((int) checksum.getValue()).getBytes(ISO_8859_1);
    }
}
