package io.tidewater.scan.view;

import io.tidewater.base.Background;
import io.tidewater.scan.cache.Storage;
import io.tidewater.scan.cache.Waits;
import io.tidewater.scan.split.Part;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Deletes;
import io.tidewater.table.vector.Mask;

/** The deletes of target files. Those that are kept outside the log are fetched when first needed. */
record CachedDeletes(Storage storage, DeleteVectors vectors) {
    /** May read the store. */
    Mask stored(Part.Target target) {
        var stored = new Deletes(target.deletes().stored(), Mask.NONE);
        return vectors.isAtHand(stored) ? vectors.mask(stored) : Waits.forStoreForAll(() -> vectors.mask(stored));
    }

    /** The same, without adding them to the cache. */
    Mask passing(Part part) {
        if (!(part instanceof Part.Target target)) {
            return Mask.NONE;
        }
        return vectors.isAtHand(target.deletes())
                ? stored(target)
                : target.deletes()
                        .stored()
                        .map(stored -> storage.decode(stored.extent(), stored::decode))
                        .orElseThrow();
    }

    void readAhead(Part part) {
        if (part instanceof Part.Target target && !vectors.isAtHand(target.deletes())) {
            var _ = Background.forAll(() -> storage.readAhead(() -> stored(target)));
        }
    }
}
