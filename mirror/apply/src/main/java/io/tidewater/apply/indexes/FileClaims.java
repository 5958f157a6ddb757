package io.tidewater.apply.indexes;

import java.util.List;

/**
 * Deals the row groups of a run's files to threads, in the order of the files. Once it is closed it deals only the rest of the
 * files that it has begun, so that the run covers some first files whole.
 */
final class FileClaims {
    private final List<List<Loads.Share>> claims;
    private int next;
    private int endPlace;

    FileClaims(List<List<Loads.Share>> claims, int files) {
        this.claims = claims;
        endPlace = files;
    }

    /** Empty at the end. */
    synchronized List<Loads.Share> take() {
        return next == claims.size()
                ? List.of()
                : claims.get(next++).stream()
                        .filter(share -> share.place() < endPlace)
                        .toList();
    }

    /** It must have dealt something. */
    synchronized void close() {
        endPlace = Math.min(endPlace, claims.get(next - 1).getLast().place() + 1);
    }

    /** Deals nothing more. */
    synchronized void abandon() {
        endPlace = 0;
    }

    /** How many files it deals. */
    synchronized int files() {
        return endPlace;
    }
}
