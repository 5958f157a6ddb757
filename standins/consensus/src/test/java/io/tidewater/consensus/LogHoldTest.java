package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogHoldTest {
    private final LogHold hold = new LogHold(10);

    @Test
    void itLastsWhileTheLogFitsWithRoomToSpare() {
        assertThat(hold.lasts(0, 1000, 300)).isTrue();
        assertThat(hold.lasts(200, 1000, 100)).isTrue();
        assertThat(hold.lasts(230, 1000, 70)).isFalse();
        assertThat(hold.lasts(230, 1000, 200)).as("amid the purge").isFalse();
        hold.end();
        assertThat(hold.lasts(230, 1000, 300)).isTrue();
    }

    @Test
    void itEndsOnceWritesAreRefusedThoughTheLogNoLongerGrows() {
        assertThat(hold.lasts(0, 1000, 300)).isTrue();
        assertThat(hold.lasts(0, 1000, -1)).isFalse();
        assertThat(hold.isOutOfRoom()).isTrue();
    }

    @Test
    void itEndsForAFollowerThatIsSlowerThanTheWriters() {
        assertThat(hold.lasts(0, 1000, 1 << 30)).isTrue();
        assertThat(hold.lasts(1160, 1000, 1 << 30)).isFalse();
        assertThat(hold.isOutOfRoom()).isFalse();
    }
}
