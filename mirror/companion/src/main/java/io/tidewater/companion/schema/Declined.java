package io.tidewater.companion.schema;

/** The companion cannot give the source's answer. The message completes "The companion cannot answer, since". */
public final class Declined extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Declined(String reason) {
        super(reason);
    }

    public Declined(String reason, Throwable cause) {
        super(reason, cause);
    }
}
