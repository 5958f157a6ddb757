package io.tidewater.query.setting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.pgsql.codec.ZoneDatabase;
import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.query.system.SearchPath;
import io.tidewater.table.access.Rights;
import io.tidewater.table.schema.AskedSettings;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SessionDefaults;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SourceSettingsTest {
    private final SessionSettings session = new SessionSettings(List.of(), Map.of());

    @Test
    void aSettingIsMissingOnlyIfCaptureHasAskedTheServerForIt() {
        session.inherit(Map.of("app.stage", "prod"), Map.of(), ZoneDatabase.BUILT_IN);
        SourceSettings ofSource = under(AskedSettings.toTopic(List.of("app.named")));

        assertThat(ofSource.known("App.Named", true)).isNull();
        assertThat(ofSource.known("app.stage", true)).isEqualTo("prod");
        assertThatThrownBy(() -> ofSource.known("app.computed", true)).hasMessageContaining("cannot tell is missing");
        assertThat(under(Attributes.NONE).known("app.computed", true)).isNull();
    }

    @Test
    void aSettingThatWasResetMayBeTheServersAgain() {
        SourceSettings ofSource = under(AskedSettings.toTopic(List.of()));
        session.set("app.tenant", "7", true);
        assertThat(ofSource.known("app.tenant", false)).isEqualTo("7");

        session.endTransaction(true);

        assertThatThrownBy(() -> ofSource.known("app.tenant", true)).hasMessageContaining("cannot tell is missing");
    }

    private SourceSettings under(Attributes asked) {
        Attributes database =
                Attributes.NONE.withTopic(SessionDefaults.TOPIC, Attributes.NONE.withTopic(AskedSettings.TOPIC, asked));
        return new SourceSettings(session, Rights.OWNER, SearchPath.EMPTY, database);
    }
}
