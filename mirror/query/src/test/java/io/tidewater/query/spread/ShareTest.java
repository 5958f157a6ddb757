package io.tidewater.query.spread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.scan.share.KeyGrid;
import io.tidewater.table.codec.ByteInput;
import io.tidewater.table.codec.ByteOutput;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.schema.Value;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShareTest {
    private static final KeyGrid GRID = KeyGrid.of(new Value.OfLong(1), new Value.OfLong(900_000_000), 9e8);
    private static final Share SHARE =
            new Share(7, 1, GRID, 800_000_000, 40_000_000, Map.of(0, new byte[] {1, 2}), 0xff);

    private static byte[] bytesOf(Share share) {
        var out = new ByteOutput();
        share.writeTo(out);
        return out.toByteArray();
    }

    @Test
    void aPeerGetsItAsItWasSent() {
        assertThat(Share.readFrom(new ByteInput("A share", bytesOf(SHARE))))
                .usingRecursiveComparison()
                .isEqualTo(SHARE);
    }

    @Test
    void oneThatIsCutShortIsRefused() {
        byte[] bytes = bytesOf(SHARE);

        for (int length = 0; length < bytes.length; length++) {
            var in = new ByteInput("A share", Arrays.copyOf(bytes, length));
            assertThatThrownBy(() -> Share.readFrom(in)).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void aNodeThatTakesOverMoreSlotsHasMoreStints() {
        assertThat(SHARE.stints()).isEqualTo(3);
        assertThat(SHARE.of(KeyGrid.ALL_SLOTS).stints()).isEqualTo(20);
    }
}
