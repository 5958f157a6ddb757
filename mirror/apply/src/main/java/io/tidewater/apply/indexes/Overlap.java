package io.tidewater.apply.indexes;

/** Lets a node read its next share of a build while it merges and uploads the last, within the memory for one. */
interface Overlap {
    Overlap NONE = new Overlap() {
        @Override
        public void awaitRoom(long heldBytes) {}

        @Override
        public void hasRead(long heldBytes) {}
    };

    /** Waits while a share before it and these bytes take too much together. */
    void awaitRoom(long heldBytes);

    /** All files are read, and it holds so much until it ends. */
    void hasRead(long heldBytes);
}
