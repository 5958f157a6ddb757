package io.tidewater.pgsql.lexer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LexerTest {
    @Test
    void readsEveryKindOfToken() {
        assertThat(
                        texts(
                                "SELECT \"A\"\"b\", 'it''s'\n ' on', E'\\n\\x41\\303\\251\\u0042\\'', $q$a$$b$q$, U&'\\0041', X'1f', $2, 1.e3, .5"))
                .containsExactly(
                        "select", "A\"b", ",", "it's on", ",", "\nAéB'", ",", "a$$b", ",", "A", ",", "x1f", ",", "2",
                        ",", "1.e3", ",", ".5", "");
    }

    @Test
    void splitsOperatorsAsPostgresDoes() {
        assertThat(texts("a<-1 != b->>'c'::d @- e*/* x /* y */ */f--g"))
                .containsExactly("a", "<", "-", "1", "<>", "b", "->>", "c", "::", "d", "@-", "e", "*", "f", "");
    }

    @ParameterizedTest
    @CsvSource({
        "UTF8, é, 31",
        "UTF8, 亜, 21",
        "UTF8, 😀, 15",
        "UTF8, a, 63",
        "ONE_BYTE, я, 63",
        "TWO_BYTES, 亜, 31",
        "EUC_JP, 亜, 31",
        "EUC_JP, é, 21",
        "EUC_JIS_2004, é, 31",
        "EUC_JIS_2004, 丂, 21",
        "EUC_TW, 一, 31",
        "EUC_TW, 乂, 15"
    })
    void cutsLongNamesWhereTheSourceDoes(NameLength names, String letter, int kept) {
        String escaped = "\\+%06x".formatted(letter.codePointAt(0)).repeat(70);
        String sql = "# \"#\" #$changes U&\"%s\" x".formatted(escaped).replace("#", letter.repeat(70));
        String name = letter.repeat(kept);

        assertThat(texts(Lexer.split(sql, () -> new LiteralRules(15, Optional.empty(), new NameRules(names, false)))
                        .getFirst()
                        .sql()))
                .containsExactly(name, name, name + "$changes", name, "x", "");
    }

    @ParameterizedTest
    @CsvSource({"false, Öl", "true, öl"})
    void foldsLettersAsTheSourceDoes(boolean all, String folded) {
        var rules = new LiteralRules(15, Optional.empty(), new NameRules(NameLength.ONE_BYTE, all));

        assertThat(texts(Lexer.split("ÖL \"ÖL\"", () -> rules).getFirst().sql()))
                .containsExactly(folded, "ÖL", "");
    }

    @Test
    void splitsStatementsOutsideQuotesAndComments() {
        assertThat(Lexer.split("; a ';' -- ;\n; /* ; */ b $$;$$;;"))
                .containsExactly(new Lexer.Span("a ';'", 2, 2), new Lexer.Span("b $$;$$", 23, 2));
    }

    @Test
    void respellsWhatOtherRulesReadAndKeepsThePositions() {
        var rules = new LiteralRules(
                16, Optional.of(bytes -> new String(bytes, StandardCharsets.ISO_8859_1)), NameRules.UTF8);

        assertThat(Lexer.split("a E'\\374\\047\\\\374' '\\374' b; 1_000.5, 0x_fF c", () -> rules))
                .extracting(Lexer.Span::sql)
                .containsExactly("a E'ü\\047\\\\374'    '\\374' b", "1000.5 , 255   c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a 1__0", "a 1_", "a 1_.5", "a 1._5", "a 0x", "a 0x1_", "a 0b12", "a 0o8", "a 1_0e"})
    void laterNumbersHaveTheirRulesToo(String sql) {
        assertThatThrownBy(() -> Lexer.split(sql, () -> new LiteralRules(16, Optional.empty(), NameRules.UTF8)))
                .isInstanceOfSatisfying(
                        PgException.class, e -> assertThat(e.state()).isEqualTo(SqlState.SYNTAX_ERROR));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"a 1_000", "a 'b", "a \"b", "a /* /* */", "a $x$ b", "a \"\"", "a 1b", "a E'\\u12'", "a \\"})
    void pointsAtWhatIsNoToken(String sql) {
        assertThatThrownBy(() -> Lexer.tokenize(sql)).isInstanceOfSatisfying(PgException.class, e -> {
            assertThat(e.state()).isEqualTo(SqlState.SYNTAX_ERROR);
            assertThat(e.position()).isEqualTo(3);
        });
    }

    private static List<String> texts(String sql) {
        return Lexer.tokenize(sql).stream().map(Token::text).toList();
    }
}
