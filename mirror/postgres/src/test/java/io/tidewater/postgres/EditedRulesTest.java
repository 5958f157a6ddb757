package io.tidewater.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Equipment;
import io.tidewater.testkit.Eventually;
import io.tidewater.testkit.Programs;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What capture can tell of the source's files of text search if its role may not read them. */
@Slow
class EditedRulesTest {
    @Test
    void anEditedRuleOfUnaccentShowsByWhatItDoes(@TempDir Path folder, @TempDir Path installation) throws Exception {
        Programs.run(List.of(
                "sh",
                "-c",
                "cp -rL --parents /usr/lib/postgresql/15 /usr/share/postgresql/15 $0 && chmod -R a+rX $0",
                installation.toString()));
        try (TestPostgres postgres =
                        TestPostgres.start(installation.resolve("usr/lib/postgresql/15/bin"), "jit = off");
                var rig = new MirrorRig(postgres, folder)) {
            rig.sql("CREATE EXTENSION unaccent");
            Equipment companion = withAllFiles(rig);
            Roles.install(rig, false);
            rig.startCapture();
            Eventually.until("capture serves", () -> rig.report().serving());
            Eventually.until(
                    "capture has tried the rules",
                    () -> published(rig).items().get("behaviour.unaccent").isPresent());
            assertThat(published(rig).items().get("files.unaccent")).isEmpty();
            assertThat(published(rig).isMatchedBy(companion, "unaccent")).isTrue();

            Path rules = installation.resolve("usr/share/postgresql/15/tsearch_data/unaccent.rules");
            Files.writeString(rules, Files.readString(rules).replace("ä\ta\n", "ä\tae\n"));
            rig.sql("CREATE EXTENSION seg"); // Any change of equipment spares the wait for the next look.

            Eventually.until("the edit shows", () -> !published(rig).isMatchedBy(companion, "unaccent"));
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
                ResultSet rows = statement.executeQuery(Equipment.QUERY_OF_COMPANION)) {
            while (rows.next()) {
                items.put(rows.getString(1), rows.getString(2));
            }
        }
        return new Equipment(Attributes.of(items));
    }
}
