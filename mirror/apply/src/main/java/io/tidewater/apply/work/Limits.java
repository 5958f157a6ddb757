package io.tidewater.apply.work;

/**
 * The sizes that bound an apply node's memory and shape its files.
 *
 * @param parallelism how many tasks of a round run at once
 * @param taskBytes the heap that one merge's open inputs may take
 * @param roundRows a round takes no further batch once it has this many rows
 * @param fileBytes a file ends once it has this many bytes
 * @param packedBytes files smaller than this share an object
 * @param fanIn how many neighbours of like size make a merge worth its cost
 * @param keyCacheBytes for the keys of target files
 * @param recentDeleteBytes a file's deletes move out of the log once they take this much there
 * @param checkpointEntries the fewest entries between checkpoints
 * @param feedPageSteps the most steps in a page of a feed
 */
public record Limits(
        int parallelism,
        long taskBytes,
        long roundRows,
        int fileBytes,
        int packedBytes,
        int fanIn,
        long keyCacheBytes,
        int recentDeleteBytes,
        int checkpointEntries,
        int feedPageSteps) {
    private static final int MB = 1 << 20;

    /** Merges take about half of the heap, and keys a quarter. */
    public static Limits forHeap(long heapBytes, int cores) {
        long taskBytes = Math.clamp(heapBytes / 12, 16L * MB, 384L * MB);
        int fileBytes = (int) Math.min(taskBytes / 4, 64L * MB);
        int parallelism = Math.clamp(heapBytes / 2 / (taskBytes + 3L * fileBytes), 1, cores);
        return new Limits(parallelism, taskBytes, 24_000_000, fileBytes, MB, 8, heapBytes / 4, 2048, 64, 256);
    }

    /** The heap that all merges of changes may take together. */
    public long mergeBytes() {
        return parallelism * (taskBytes + 3L * fileBytes);
    }

    /** The heap in which one thread sorts the entries of an index. */
    public long sortedBytes() {
        return taskBytes / 2;
    }

    /** The heap in which all of a node's threads do so together: a fifth of it at most. */
    public long loadBytes() {
        return Math.clamp(keyCacheBytes / 5 * 4, sortedBytes(), parallelism * taskBytes);
    }

    /** The heap in which a node holds the packed rows of its share of a build. A standby has no keys to keep. */
    public long heldBytes(boolean onCommitter) {
        return onCommitter ? loadBytes() : Math.clamp(keyCacheBytes * 3 / 2, loadBytes(), 4 * loadBytes());
    }

    /** The most stored bytes in such a share. Large tenants' rows are not held for long, and the committer has other work. */
    public long shareBytes(boolean onCommitter) {
        return onCommitter ? heldBytes(true) : heldBytes(false) * 5 / 2;
    }

    /** How many runs of an index one merge reads. Each holds a decoded page. */
    public int mergedAtOnce() {
        return Math.clamp(taskBytes / (3 * MB / 2), 32, 256);
    }

    /** A merge of an index's runs is divided into jobs of about so many stored bytes. */
    public long mergedBytes() {
        return Math.max(fileBytes, loadBytes() / 4);
    }

    /** A part of an index's run ends once it has this many bytes. */
    public int partBytes() {
        return fileBytes / 2;
    }

    /** A column whose values have more rows each, on average, is indexed only if it has many values too. */
    public long rowsPerValue() {
        return Math.ceilDiv(sliceRows(), 10);
    }

    /** An index leaves out a file if the strings that it would hold of one row group take more. */
    public long indexedGroupBytes() {
        return Math.max(4 * MB, taskBytes / 3);
    }

    /** Only one index at a time reads files with row groups larger than this. */
    public long lightGroupBytes() {
        return Math.max(4 * MB, taskBytes / 8);
    }

    /** The rows of a round while the mirror catches up: about a second's work for one core. */
    public long sliceRows() {
        return Math.ceilDiv(roundRows, 24);
    }

    /** How many strays the state lists for one index, and how many ancestors it doubts. Each takes up to 18 bytes there. */
    public int strays() {
        return Math.clamp(sliceRows() / 16, 8, 1 << 16);
    }

    /** How many departed ancestors a round collects, and the committer remembers for one index. Each takes up to 100 bytes. */
    public int departures() {
        return (int) Math.max(4L * strays(), taskBytes / 128);
    }

    /** So many replaced rows are compared with their successors at once. */
    public long comparedRows() {
        return taskBytes / 256;
    }

    /** Runs of files larger than this are not merged again. Key runs stand in for that. */
    public long largestRunBytes() {
        return (long) fileBytes * fanIn;
    }

    /** How many of a table's newest files every round looks at one by one: two merges' worth of each kind. */
    public int recentFiles() {
        return 4 * fanIn;
    }

    /** A file at least this large is not rewritten merely to have fewer files. */
    public int settledBytes() {
        return fileBytes / 8;
    }
}
