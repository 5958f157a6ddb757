package io.tidewater.postgres.copy;

/** Where a row may lie in a table. Copies go through the places in this order: partition, page, slot on the page. */
record Place(long leaf, long page, int slot) {
    static final Place START = new Place(0, 0, 0);

    /** As a literal of PostgreSQL's type {@code tid}. */
    String tid() {
        return "'(%d,%d)'".formatted(page, slot);
    }
}
