package io.tidewater.postgres.read;

/** The pages of a table or partition from one up to another. */
public record PageRange(Leaf leaf, long first, long end) {
    /** 4 MB: a query of so much takes tens of milliseconds. */
    public static final long USUAL_PAGES = 512;

    public long pages() {
        return end - first;
    }

    public String condition() {
        return "ctid >= '(%d,0)' AND ctid < '(%d,0)'".formatted(first, end);
    }
}
