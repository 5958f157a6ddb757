package io.tidewater.table.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.table.codec.ByteOutput;
import org.junit.jupiter.api.Test;

class FooterChecksumTest {
    @Test
    void aFooterOfAnEarlierReleaseIsSoundWhateverFollowsItsWritersName() {
        for (int before = 0; before < 300; before++) {
            for (int after = 0; after < 12; after++) {
                var footer = new ByteOutput();
                footer.write((" ".repeat(before) + "(build 1)" + " ".repeat(after)).getBytes(ISO_8859_1));
                footer.writeInt(footer.size());
                footer.write(ParquetWriter.MAGIC);
                assertThat(FooterChecksum.isSound(footer.toByteArray()))
                        .as("%d, %d", before, after)
                        .isTrue();
            }
        }
    }
}
