package io.tidewater.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.dialect.value.SourceEncoding;
import io.tidewater.testkit.TestPostgres;
import java.sql.ResultSet;
import org.junit.jupiter.api.Test;

class SourceEncodingTest {
    @Test
    void eachByteOfAKnownEncodingIsPostgresCharacter() throws Exception {
        try (var postgres = TestPostgres.start(15);
                var connection = postgres.connect(postgres.createDatabase());
                var statement = connection.createStatement()) {
            statement.execute("""
                    CREATE FUNCTION decoded(code int, encoding name) RETURNS text LANGUAGE plpgsql AS $$
                    BEGIN RETURN convert_from(set_byte('x', 0, code), encoding);
                    EXCEPTION WHEN untranslatable_character THEN RETURN NULL; END $$""");
            ResultSet rows = statement.executeQuery("""
                    SELECT name, code, decoded(code, name) FROM generate_series(0, 40) id, pg_encoding_to_char(id) name,
                      generate_series(1, 255) code WHERE name ~ '^(WIN125.|LATIN[1-59])$'""");
            int count = 0;
            for (; rows.next(); count++) {
                SourceEncoding encoding = SourceEncoding.named(rows.getString(1));
                int code = rows.getInt(2);
                String character = rows.getString(3);
                if (character == null) {
                    assertThatThrownBy(() -> encoding.character(code)).hasMessageContaining(encoding.name());
                } else {
                    assertThat(encoding.character(code)).as(encoding.name()).isEqualTo(character);
                    assertThat(encoding.bytes(character)).as(encoding.name()).containsExactly(code);
                }
            }
            assertThat(count).isEqualTo(15 * 255);
        }
    }

    @Test
    void ofAnotherEncodingOnlyAsciiIsKnown() {
        SourceEncoding encoding = SourceEncoding.named("EUC_JP");

        assertThat(encoding.bytes("a")).containsExactly('a');
        assertThat(encoding.regex("[a-z]亜")).isEqualTo("[a-z]亜");
        assertThatThrownBy(() -> encoding.bytes("亜")).hasMessageContaining("EUC_JP");
        assertThatThrownBy(() -> encoding.regex("[亜-腕]")).hasMessageContaining("EUC_JP");
    }
}
