package io.tidewater.pgsql.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.pgsql.copy.CopyOptions;
import io.tidewater.pgsql.copy.CopyWriter;
import io.tidewater.pgsql.lexer.TokenCursor;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowGrowthTest {
    @Test
    void aLongTextForNullKeepsRowsOutOfUncountedBuffers() {
        assertThat(copyWithNull("x".repeat(1000)).mayGrowMuch()).isTrue();
        assertThat(copyWithNull("NULL").mayGrowMuch()).isFalse();
    }

    private static CopyWriter copyWithNull(String text) {
        var options = CopyOptions.parse(TokenCursor.of("(NULL '%s')".formatted(text)), CopyOptions.Direction.OUT);
        return new CopyWriter(List.of(), options, ZoneOffset.UTC, ClientEncoding.UTF8, new Buffer(64));
    }
}
