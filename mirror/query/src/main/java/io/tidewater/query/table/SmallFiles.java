package io.tidewater.query.table;

import io.tidewater.query.view.StoredFile;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Keeps a table that grows by small writes from having a file for each. A row is written again once for each tier. */
final class SmallFiles {
    private static final int FILES_OF_A_TIER = 8;
    private static final int SMALL_ROWS = 1 << 15;
    private static final int SMALL_BYTES = 256 << 10;

    private SmallFiles() {}

    /** Empty unless enough have a like number of rows. */
    static List<StoredFile> toMerge(List<StoredFile> files) {
        return files.stream()
                .filter(file -> file.rows() < SMALL_ROWS && file.bytes() < SMALL_BYTES)
                .collect(Collectors.groupingBy(
                        file -> (31 - Integer.numberOfLeadingZeros(file.rows())) / 3,
                        TreeMap::new,
                        Collectors.toList()))
                .values()
                .stream()
                .filter(tier -> tier.size() >= FILES_OF_A_TIER)
                .findFirst()
                .orElse(List.of());
    }
}
