package io.tidewater.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.apply.commit.ObjectNames;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObjectNamesTest {
    private final ObjectNames.Owner owner = new ObjectNames.Owner(3, 41);

    @Test
    void theObjectsOfOneStagingAreSpreadOverFolders() {
        List<String> keys =
                IntStream.range(0, 10_000).mapToObj(i -> owner.dataKey("" + i)).toList();

        assertThat(keys).allSatisfy(key -> assertThat(ObjectNames.owner(key)).contains(owner));
        assertThat(keys.stream()
                        .collect(Collectors.groupingBy(key -> key.substring(0, key.lastIndexOf('/'))))
                        .values())
                .allMatch(folder -> folder.size() < keys.size() / 100);
    }

    @Test
    void aKeyOfFormatOneStillHasItsOwner() {
        assertThat(ObjectNames.owner("tables/0000000003/000000000041-7")).contains(owner);
    }
}
