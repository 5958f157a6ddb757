package io.tidewater.query.setting;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.pgsql.settings.SessionSettings;
import io.tidewater.query.session.SessionReads;
import io.tidewater.testkit.Eventually;
import java.lang.ref.WeakReference;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsReadTest {
    @Test
    void anOpenResultTellsALargeValueFromOthersWithoutKeepingIt() {
        var settings = new SessionSettings(SessionReads.SETTINGS, Map.of());
        settings.set("app.tenants", "1,".repeat(100_000), false);
        var first = new WeakReference<>(settings.get("app.tenants"));
        var read = new SettingsRead(settings);
        read.note("app.tenants");

        settings.set("app.tenants", "2,".repeat(100_000), false);
        Eventually.until("the first value is collected", () -> {
            System.gc();
            return first.get() == null;
        });
        assertThat(read.haveChanged()).isTrue();

        settings.set("app.tenants", "1,".repeat(100_000), false);
        assertThat(read.haveChanged()).isFalse();
    }
}
