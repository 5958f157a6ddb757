package io.tidewater.postgres.copy;

import static java.util.Objects.requireNonNull;

import io.tidewater.postgres.read.TableChanged;
import io.tidewater.postgres.schema.MirrorCatalog;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.postgres.schema.SourceTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Checks the descriptions of pending tables that were truncated before a survey had. A check outlives the copy that a
 * truncation ends, so a table that is reloaded again and again is finished by a later truncation.
 */
final class Proofs {
    private final MirrorCatalog catalog;
    private final Surveyor surveyor;
    private final Copier.Requests requests;

    /** By table id, which a new doubt changes. */
    private final Map<Integer, CompletableFuture<SourceTable>> proofs = new HashMap<>();

    Proofs(MirrorCatalog catalog, Surveyor surveyor, Copier.Requests requests) {
        this.catalog = catalog;
        this.surveyor = surveyor;
        this.requests = requests;
    }

    /** Returns whether the source was found to have this description. If not, a check is under way afterwards. */
    boolean check(MirroredTable table) {
        CompletableFuture<SourceTable> proof = proofs.get(table.id());
        if (proof != null && !proof.isDone()) {
            return false;
        }
        try {
            if (proof != null && PageSweep.resultOf(proof).equals(table.source())) {
                return true;
            }
        } catch (Surveyor.Unpublished e) {
            requests.publish(table.source().oid(), e.publication);
        } catch (TableChanged _) {
            requests.announce(table.source().oid());
        }
        proofs.put(table.id(), surveyor.prove(table.source()));
        return false;
    }

    /** After a {@link #check}, the table was replaced for no other reason than its truncation. */
    void passOn(MirroredTable table, MirroredTable successor) {
        proofs.put(successor.id(), requireNonNull(proofs.remove(table.id())));
    }

    void dropUnneeded() {
        for (int id : List.copyOf(proofs.keySet())) {
            if (!catalog.unfinished().containsKey(id)) {
                requireNonNull(proofs.remove(id)).cancel(false);
            }
        }
    }
}
