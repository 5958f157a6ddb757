package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Equipment;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What capture can tell of the source's files of text search if its role may not read them. */
@Slow
class EditedRulesTest {
    @Test
    void textSearchIsVouchedForOnlyOnAHostedService(@TempDir Path folder) throws Exception {
        try (TestPostgres postgres = TestPostgres.start(15, "jit = off");
                var rig = new MirrorRig(postgres, folder)) {
            rig.sql("CREATE EXTENSION unaccent; CREATE EXTENSION seg");
            Equipment companion = withAllFiles(rig);
            Roles.install(rig, false);
            rig.startCapture();
            Eventually.until(
                    "capture has read the equipment",
                    () -> rig.report().serving()
                            && published(rig).version("seg").isPresent());

            assertThat(published(rig).isMatchedBy(companion, "unaccent")).isFalse();
            assertThat(published(rig).isMatchedBy(companion, Equipment.BUILT_IN))
                    .isFalse();
            assertThat(published(rig).isMatchedBy(companion, "seg")).isTrue();

            rig.sql("CREATE ROLE supabase_admin");

            Eventually.until("nobody can edit the files", () -> published(rig).isMatchedBy(companion, "unaccent"));
            assertThat(published(rig).isMatchedBy(companion, Equipment.BUILT_IN))
                    .isTrue();
        }
    }

    private static Equipment published(MirrorRig rig) {
        return Equipment.of(rig.published().database());
    }

    private static Equipment withAllFiles(MirrorRig rig) throws SQLException {
        Map<String, String> items = new HashMap<>();
        try (Connection source = rig.connect();
                Statement statement = source.createStatement();
                ResultSet rows = statement.executeQuery(Equipment.QUERY_WITH_FILES)) {
            while (rows.next()) {
                items.put(rows.getString(1), rows.getString(2));
            }
        }
        return new Equipment(Attributes.of(items));
    }
}
