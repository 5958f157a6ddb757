package io.tidewater.engine.spread;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.OutputStream;
import org.junit.jupiter.api.Test;

class PeerSharesTest {
    @Test
    void aPeerThatHangsUpWithinAShareHasNotSentADamagedOne() {
        var cutShort = new ByteArrayInputStream(new byte[] {0, 0, 0, 9, 1, 2, 3});

        assertThatThrownBy(() -> PeerShares.answer(cutShort, OutputStream.nullOutputStream(), (_, _) -> {
                    throw new AssertionError("There is nothing to run");
                }))
                .isInstanceOf(EOFException.class);
    }
}
