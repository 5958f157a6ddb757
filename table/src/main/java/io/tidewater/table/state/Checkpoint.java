package io.tidewater.table.state;

/** Names the object that holds the whole state as of one version. Version 0 is the empty state, and has no object. */
public record Checkpoint(long version, String object) {
    public static final Checkpoint NONE = new Checkpoint(0, "");
}
