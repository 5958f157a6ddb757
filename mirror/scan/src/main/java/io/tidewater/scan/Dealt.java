package io.tidewater.scan;

/**
 * What one node has of a statement that several compute. Caches decide by it what to keep.
 *
 * @param share about the share of each file's rows
 * @param stints how many such scans of each table the node opens, one after another
 */
public record Dealt(double share, int stints) implements Cancellation {
    public static final Dealt ALL = new Dealt(1, 1);

    /** A large tenant's children are many times its other rows, which they would push out of the cache. */
    private static final int WEIGHT_OF_CHILDREN = 4;

    @Override
    public void check() {}

    @Override
    public Dealt dealt() {
        return this;
    }

    /** How many times their size the pages of one scan count. */
    public int weightOfPages(boolean areChildren) {
        return stints * (areChildren && share < 1 ? WEIGHT_OF_CHILDREN : 1);
    }
}
