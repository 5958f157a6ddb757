package io.tidewater.scan;

import java.util.Optional;

/**
 * A scan's work, for {@code EXPLAIN}. A file here is a target file or a pending segment.
 *
 * @param rows the rows in all files, replaced ones included
 * @param rowsSkipped the rows that statistics ruled out unread
 * @param rowsMasked the rows that passed the filter but had been replaced or deleted
 * @param index the index or slice that stood in for files, if one did
 */
public record ScanCounts(
        long files,
        long pendingFiles,
        long filesSkipped,
        long rows,
        long rowsSkipped,
        long rowsMasked,
        long rowsYielded,
        Optional<String> index) {
    public static final ScanCounts NONE = new ScanCounts(0, 0, 0, 0, 0, 0, 0);

    public ScanCounts(
            long files,
            long pendingFiles,
            long filesSkipped,
            long rows,
            long rowsSkipped,
            long rowsMasked,
            long rowsYielded) {
        this(files, pendingFiles, filesSkipped, rows, rowsSkipped, rowsMasked, rowsYielded, Optional.empty());
    }

    public ScanCounts through(String usedIndex) {
        return new ScanCounts(
                files, pendingFiles, filesSkipped, rows, rowsSkipped, rowsMasked, rowsYielded, Optional.of(usedIndex));
    }

    /** After more has been read. */
    public ScanCounts plus(long filesRead, long rowsRead, long masked, long yielded) {
        return new ScanCounts(
                files,
                pendingFiles,
                filesSkipped - filesRead,
                rows,
                rowsSkipped - rowsRead,
                rowsMasked + masked,
                rowsYielded + yielded,
                index);
    }
}
