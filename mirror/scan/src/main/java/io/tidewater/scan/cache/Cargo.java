package io.tidewater.scan.cache;

/** What a fetch brings. A node counts the bytes of each kind. */
public enum Cargo {
    /** Segments that apply has yet to merge. */
    CHANGES,
    /** The tables' files and their deletes. */
    FILES,
    /** With the dictionaries, of indexes. */
    DIRECTORIES,
    /** Pages of indexes, ahead of their queries. */
    KEPT_PAGES,
    /** Those that a query has had to ask for. */
    MISSED_PAGES;

    /** For what is no part of an index. */
    static Cargo of(String key) {
        return key.startsWith("changes/") ? CHANGES : FILES;
    }
}
