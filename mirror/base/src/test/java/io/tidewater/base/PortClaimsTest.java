package io.tidewater.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PortClaimsTest {
    @Test
    void aClaimKeepsOthersOffUnboundPortsUntilItIsReleased() {
        // Only the first port of the block bears the claim, so the rest of it is a range of this test's own.
        int block = PortClaims.claimLocal(8).orElseThrow();
        int second = PortClaims.claim(block + 2, block + 3, 1, 1).orElseThrow();

        assertThat(PortClaims.claim(block + 1, block + 2, 1, 2)).isEmpty();
        PortClaims.release(second);
        assertThat(PortClaims.claim(block + 1, block + 2, 1, 2)).hasValue(block + 1);
    }
}
