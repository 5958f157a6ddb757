package io.tidewater.store.blob;

import io.tidewater.store.namespace.Command;
import io.tidewater.store.namespace.NamespaceClient;
import io.tidewater.store.namespace.Placement;
import io.tidewater.store.namespace.Run;
import io.tidewater.store.namespace.StoredObject;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Brings this node's copy of one object in line with its placement. A node changes only its own entry among the
 * holders, and never works on one blob twice at once. It lists a copy only after syncing it, and deletes one only after
 * an unlisting has committed, which also voids any listing of its own that is still on its way.
 */
record Repair(String self, Run run, Disk disk, Copies copies, Peers peers, NamespaceClient namespace) {
    /** Fetches, mends or drops the copy. */
    void reconcile(Placement placement) throws IOException {
        StoredObject object = placement.object();
        boolean listed = object.holders().contains(self);
        boolean home = placement.homes().contains(self);
        if (!home && placement.isComplete()) {
            drop(placement);
        } else if (disk.vouchFor(Blob.of(object))) {
            // Outside the homes too: while they are incomplete, this may be the last copy.
            if (!listed) {
                setHolder(object, true);
            }
        } else if (listed && !disk.hasFile(object.blob())) {
            setHolder(object, false); // The namespace then shows the loss, and asks a home to fetch it.
        } else if (home || listed) {
            fetch(object);
            setHolder(object, true);
        }
    }

    /** A damaged copy stays until the new one is whole, because its other blocks may be needed. */
    private void fetch(StoredObject object) throws IOException {
        try (Disk.Draft draft =
                disk.draft(object.blob(), object.size(), sink -> copies.read(object, 0, object.size(), sink))) {
            disk.keep(draft);
        }
    }

    /** The homes must prove their copies now: one of them may have come back with an old disk. */
    private void drop(Placement placement) throws IOException {
        StoredObject object = placement.object();
        var checks = placement.homes().stream()
                .map(node -> peers.check(node, Blob.of(object)))
                .toList();
        try {
            checks.forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            if (!object.holders().contains(self) && disk.vouchFor(Blob.of(object))) {
                setHolder(object, true); // So that the home that lacks it can fetch it from here.
            }
            throw new IOException("Keeping a spare copy of " + object.key(), e);
        }
        if (setHolder(object, false)) {
            disk.delete(object.blob());
        }
    }

    private boolean setHolder(StoredObject object, boolean holds) throws IOException {
        return namespace
                .submit(new Command.SetHolder(object.blob(), object.revision(), self, run, holds))
                .isDone();
    }
}
