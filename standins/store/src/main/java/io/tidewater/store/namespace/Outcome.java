package io.tidewater.store.namespace;

import org.jspecify.annotations.Nullable;

/**
 * What a command did.
 *
 * @param removed the object that it deleted or replaced
 */
public record Outcome(Verdict verdict, @Nullable StoredObject removed) {
    public enum Verdict {
        DONE,
        /** Its condition did not hold. */
        REFUSED,
        /** Too few of the upload's copies count, because their nodes have been restarted or replaced since. */
        UNDERCOPIED,
        /** The upload is too old to commit, and too old to tell whether an earlier attempt did. */
        VOID
    }

    static Outcome of(boolean done) {
        return new Outcome(done ? Verdict.DONE : Verdict.REFUSED, null);
    }

    public boolean isDone() {
        return verdict == Verdict.DONE;
    }
}
