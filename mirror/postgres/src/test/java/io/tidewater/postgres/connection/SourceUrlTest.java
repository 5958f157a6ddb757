package io.tidewater.postgres.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.UserError;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceUrlTest {
    @Test
    void readsWhatLibpqReads() {
        SourceUrl url = SourceUrl.parse(
                "postgres://m%40e:p+%26ss@a:1,b:2/my%20shop?sslmode=require&target_session_attrs=read-write");
        assertThat(url.properties()).isEqualTo(Map.of("user", "m@e", "password", "p+&ss", "sslmode", "require"));
        assertThat(url.jdbcUrl())
                .startsWith("jdbc:postgresql://a:1,b:2/my+shop?")
                .contains("password=p%2B%26ss", "targetServerType=primary");
        assertThat(url).hasToString("a:1,b:2/my shop");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mysql://me:secret@host/db",
                "postgresql://me:secret%@host/db",
                "postgresql://me:secret@host/db?socketFactory=x"
            })
    void refusesOtherAddressesWithoutRepeatingThePassword(String url) {
        assertThatThrownBy(() -> SourceUrl.parse(url))
                .isInstanceOf(UserError.class)
                .hasMessageNotContaining("secret");
    }
}
