package io.tidewater.table.state;

/** Where query nodes keep checkpoints of maintained queries. Any of them may be deleted at any time, at the cost of a scan. */
public final class StoredShapes {
    public static final String PREFIX = "shapes/";

    private StoredShapes() {}
}
