package io.tidewater.executor.expression;

/** Says, while a plan is compiled, that it has a part which the executor cannot run. */
public final class NotCompilable extends RuntimeException {
    private static final long serialVersionUID = 1;

    public NotCompilable(String part) {
        super(part, null, false, false);
    }
}
