package io.tidewater.follow.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.Json;
import io.tidewater.base.peer.Standing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** In an upgrade under traffic, query nodes meet those of the release before. */
class IntroductionTest {
    private static final String OF_0_5_1 = """
            {"self":{"name":"query-2","host":"127.0.0.1","port":5438},"traffic":"BRIEF",\
            "standing":{"serving":true,"share":1024,"waiting":0,"duty":"ANY"},"others":[]}""";

    @Test
    void oneOfTheLastReleaseIsUnderstood() throws IOException {
        assertThat(read(OF_0_5_1).standing()).isEqualTo(Standing.WHOLE);
    }

    @Test
    void ourOwnHasNoFieldThatTheLastReleaseLacks() throws IOException {
        assertThat(Json.text(read(OF_0_5_1))).isEqualTo(OF_0_5_1.replace(",\"duty\":\"ANY\"", ""));
    }

    @Test
    void anUnknownFieldFailsOnlyTheConnection() {
        assertThatThrownBy(() -> read(OF_0_5_1.replace("duty", "later"))).isInstanceOf(IOException.class);
    }

    private static Introduction read(String json) throws IOException {
        var bytes = new ByteArrayOutputStream();
        Frame.of(Frame.Type.INTRODUCTION, 0, json.getBytes(UTF_8)).write(new DataOutputStream(bytes));
        return Introduction.read(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    }
}
