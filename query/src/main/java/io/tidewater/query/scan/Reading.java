package io.tidewater.query.scan;

import io.tidewater.query.cache.Storage;
import io.tidewater.query.cache.Waits;
import java.util.function.Supplier;

/** One statement's access to files. */
record Reading(Storage storage, Cancellation cancellation) {
    /** Runs work that reads files, so that it can be cancelled while it waits and fails with a {@link ReadException}. */
    <T> T run(Supplier<T> work) {
        return ReadException.translating(() -> Waits.checking(storage.environment(), cancellation::check, work));
    }
}
