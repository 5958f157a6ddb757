package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.testkit.KnownBug;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What still goes by UTF-8 in a database of another encoding. */
class OtherEncodingIT {
    @TempDir
    static Path dir;

    private static TestPostgres postgres;
    private static TestCluster cluster;

    @BeforeAll
    static void up() throws SQLException {
        postgres = TestPostgres.start(15);
        String database = postgres.createDatabase("TEMPLATE template0 ENCODING 'WIN1252' LOCALE 'C'");
        cluster = TestCluster.ofPostgres(dir, postgres.url(database));
        cluster.awaitPostgres();
    }

    @AfterAll
    static void down() throws IOException {
        try (TestPostgres _ = postgres) {
            cluster.close();
        }
    }

    @Test
    @KnownBug(value = "A jsonb orders its keys by their length in UTF-8", failsWith = "{\"zzz\": 2, ")
    void aJsonbOrdersItsKeysByTheSourcesBytes() throws SQLException {
        assertSame("SELECT jsonb_build_object('àr', 1, 'zzz', 2)");
    }

    @Test
    @KnownBug(value = "Byte escapes in a string are read as UTF-8", failsWith = "length 1")
    void byteEscapesAreInTheSourcesEncoding() throws SQLException {
        assertSame("SELECT 'length ' || length(E'\\303\\274')");
    }

    private static void assertSame(String query) throws SQLException {
        try (Connection source = cluster.source();
                Connection live = cluster.mirror("live")) {
            assertThat(TestCluster.rows(live, query)).isEqualTo(TestCluster.rows(source, query));
        }
    }
}
