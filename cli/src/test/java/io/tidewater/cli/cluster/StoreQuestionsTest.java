package io.tidewater.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.ClusterConfig;
import io.tidewater.base.Role;
import io.tidewater.base.UserError;
import io.tidewater.objects.StoreException;
import io.tidewater.testkit.TestNodes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreQuestionsTest {
    @TempDir
    Path dir;

    @Test
    void aQuestionThatNeverEndsGetsNoAnswer() {
        var never = new CompletableFuture<String>();
        try (var questions = new StoreQuestions(config(), Duration.ofMillis(10))) {
            assertThat(questions.ask(_ -> never.join())).isEmpty();
        } finally {
            never.cancel(false);
        }
    }

    @Test
    void onlyTheStoresFailuresCountAsSilence() {
        try (var questions = new StoreQuestions(config(), Duration.ofMinutes(1))) {
            assertThat(questions.ask(_ -> "yes")).contains("yes");
            assertThat(questions.<String>ask(_ -> {
                        throw new StoreException("refused");
                    }))
                    .isEmpty();
            assertThatThrownBy(() -> questions.ask(_ -> {
                        throw new UserError("of another cluster");
                    }))
                    .isInstanceOf(UserError.class);
        }
    }

    private ClusterConfig config() {
        return ClusterConfig.generate(TestNodes.onLoopback(Role.STORE, 1, dir), Map.of());
    }
}
