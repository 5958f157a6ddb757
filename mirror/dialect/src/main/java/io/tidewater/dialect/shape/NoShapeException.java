package io.tidewater.dialect.shape;

/** Says why a query has no {@link Shape}. */
public final class NoShapeException extends RuntimeException {
    public NoShapeException(String reason) {
        super(reason, null, false, false);
    }

    static void unless(boolean condition, String reason) {
        if (!condition) {
            throw new NoShapeException(reason);
        }
    }
}
