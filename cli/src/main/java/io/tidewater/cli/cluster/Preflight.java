package io.tidewater.cli.cluster;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Environment;
import io.tidewater.base.Role;
import io.tidewater.base.Settings;
import io.tidewater.base.UserError;
import io.tidewater.objects.CreateRace;
import io.tidewater.objects.Listing;
import io.tidewater.objects.Retries;
import io.tidewater.objects.S3ObjectStore;
import io.tidewater.objects.StoreException;
import io.tidewater.table.metalog.Metalog;

/** Checks the outside services that a cluster names, before anything is written or started. */
public final class Preflight {
    private Preflight() {}

    /** Refuses a bucket or prefix that is not this mirror's, or cannot hold one. If it does not answer, that is left to the nodes. */
    public static void requireOwnStore(ClusterConfig config) {
        if (config.nodes(Role.STORE).isEmpty()) {
            try (S3ObjectStore store = S3ObjectStore.open(config)) {
                var _ = Metalog.chain(store, Environment.SYSTEM, config.id()).head();
                if (PostgresMirror.isUsedBy(config)) {
                    PostgresMirror.requireOwnStore(config, store);
                }
                requireConditionalCreate(store, config);
            } catch (StoreException e) {
                System.err.println("The store does not answer: " + e.getMessage());
            }
        }
    }

    /** For a new cluster. */
    static void check(ClusterConfig config) {
        if (config.nodes(Role.STORE).isEmpty()) {
            try (S3ObjectStore store = S3ObjectStore.open(config)) {
                if (!new Listing(Environment.SYSTEM, store, "metalog/", "\\d+")
                        .after("", 1)
                        .isEmpty()) {
                    throw new UserError("%s already holds a mirror. Use its cluster's folder, or another prefix."
                            .formatted(config.get(Settings.STORE_URL)));
                }
                requireAbsentKeys(store, config);
                requireConditionalCreate(store, config);
            }
        }
        if (PostgresMirror.isUsedBy(config)) {
            PostgresMirror.check(config);
            NamedSources.check(config, config.furtherSources());
        }
    }

    /** Readers wait for the next entry by asking for it. */
    private static void requireAbsentKeys(S3ObjectStore store, ClusterConfig config) {
        try {
            var _ = Retries.call(Environment.SYSTEM, () -> store.get("probe-" + config.id()));
        } catch (StoreException e) {
            throw e.permanent()
                    ? new UserError(
                            e.getMessage()
                                    + " S3 says that a key is absent only to a role with s3:GetObject and s3:ListBucket.",
                            e)
                    : e;
        }
    }

    private static void requireConditionalCreate(S3ObjectStore store, ClusterConfig config) {
        CreateRace.requireOneWinner(Environment.SYSTEM, store, config.get(Settings.STORE_URL));
    }
}
