package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.FaultyStore;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One statement that changes many rows, for each of which capture must look something up. All tables wait for it. */
class BulkChangeTest extends OnEachVersion {
    @Test
    void theUpdatesOfAStreamedTransactionShareTheirLooksIntoTheMirror() throws IOException {
        rig.sql("""
                CREATE TABLE docs (id uuid PRIMARY KEY, archived boolean, body text) PARTITION BY HASH (id);
                ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
                CREATE TABLE even PARTITION OF docs FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE odd PARTITION OF docs FOR VALUES WITH (MODULUS 2, REMAINDER 1);
                INSERT INTO docs SELECT md5(g::text)::uuid, false, repeat(md5(g::text), 80) FROM generate_series(1, 2000) g""");
        rig.start();
        rig.stopCapture();
        rig.startCapture();
        rig.sql("UPDATE docs SET archived = true");

        rig.assertMirrored();
        assertThat(rig.report().gauge("streamed_changes_total").orElseThrow()).isPositive();
        assertThat(rig.report().gauge("large_value_lookups_total").orElseThrow())
                .isEqualTo(1);
    }

    /** Stepping over the rows that went before would take five billion steps, for either half. */
    @Test
    void manyRowsWithoutAKeyAreDeletedWhetherEqualOrNot() {
        rig.sql("CREATE TABLE hits AS SELECT greatest(1, g) AS n FROM generate_series(-100000, 100000) g");
        rig.start();
        rig.sql(
                "DELETE FROM hits; INSERT INTO hits VALUES (1), (1)",
                "DELETE FROM hits WHERE ctid = (SELECT min(ctid) FROM hits)");
        assertThat(rig.contents().get("hits")).containsExactly("1");
    }

    @Test
    void statusNamesTheTableThatIsBeingIndexed() {
        rig.sql("CREATE TABLE hits AS SELECT generate_series(1, 10) AS n");
        rig.start();
        var seen = new CompletableFuture<Void>();
        rig.store.follow((verb, key) -> {
            if (verb == FaultyStore.Verb.GET && key.startsWith("changes/")) {
                seen.join();
            }
            return FaultyStore.Fault.NONE;
        });
        try {
            rig.sql("DELETE FROM hits WHERE n = 1");
            rig.awaitProblem("All tables wait while capture indexes the rows of public.hits");
        } finally {
            seen.complete(null);
        }
        rig.assertMirrored();
        assertThat(rig.report().problems()).noneMatch(problem -> problem.contains("indexes"));
    }
}
