package io.tidewater.postgres.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Environment;
import io.tidewater.testkit.Slow;
import io.tidewater.testkit.TestPostgres;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

@Slow
class BareConnectionTest {
    @Test
    void logsInAsTheDriverDoesAndSetsNothing() throws Exception {
        try (var postgres = TestPostgres.start(15, "timezone = 'Asia/Tokyo'")) {
            try (SourceConnection admin = connect(SourceUrl.parse(postgres.url("postgres")))) {
                admin.run("""
                        CREATE ROLE scram LOGIN PASSWORD 'pä ss'; CREATE ROLE clear LOGIN PASSWORD 'pä ss';
                        CREATE ROLE tls LOGIN PASSWORD 'pä ss';
                        SET password_encryption = md5; CREATE ROLE hashed LOGIN PASSWORD 'pä ss';
                        COPY (VALUES ('host all scram all scram-sha-256'), ('host all clear all password'), ('host all hashed all md5'),
                          ('hostssl all tls all scram-sha-256'), ('host all postgres all trust')) TO PROGRAM 'cat > pg_hba.conf';
                        COPY (SELECT WHERE false) TO PROGRAM
                          'openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout server.key -out server.crt'""");
            }
            postgres.stop();
            postgres.configure("ssl = on");
            postgres.start();

            for (String login : List.of(
                    "scram&sslmode=disable", "clear", "hashed", "tls", "tls&sslmode=require&channel_binding=require")) {
                var url = SourceUrl.parse("postgresql://127.0.0.1:%d/postgres?password=p%%C3%%A4%%20ss&user=%s"
                        .formatted(postgres.port(), login));
                try (SourceConnection link = connect(url)) {
                    assertThat(BareConnection.query(url, link, "SELECT current_setting('TimeZone'), 2"))
                            .as(login)
                            .containsExactly(List.of("Asia/Tokyo", "2"));
                }
            }
        }
    }

    private static SourceConnection connect(SourceUrl url) {
        return new SourceDatabase(url, "mirror", "prefix", Optional.empty(), Environment.SYSTEM).connect();
    }
}
