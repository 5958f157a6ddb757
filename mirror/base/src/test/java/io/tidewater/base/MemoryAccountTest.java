package io.tidewater.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private final MemoryAccount whole = new MemoryAccount(100);
    private final MemoryAccount part = whole.part(60);

    @Test
    void aPartCountsInItsWholeUntilItIsGivenBack() {
        assertThat(part.tryTake(60)).isTrue();
        assertThat(part.tryTake(1)).isFalse();
        assertThat(whole.usedBytes()).isEqualTo(60);

        part.giveBack(60);
        assertThat(whole.usedBytes()).isZero();
    }

    @Test
    void whatTheWholeRefusesIsNotCountedInThePart() {
        assertThat(whole.tryTake(70)).isTrue();

        assertThat(part.tryTake(31)).isFalse();
        assertThat(part.usedBytes()).isZero();
        assertThat(part.tryTake(30)).isTrue();
    }
}
