package io.tidewater.follow.agree;

import java.util.concurrent.CompletableFuture;

/** Carries notes to other query nodes. */
public interface Peers {
    /** Returns at once. The future ends in a bounded time, and its reply may be from another process at that address. */
    CompletableFuture<Note> call(Member to, Note request);
}
