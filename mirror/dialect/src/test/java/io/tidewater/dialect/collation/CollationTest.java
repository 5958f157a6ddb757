package io.tidewater.dialect.collation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.dialect.value.ValueOrder;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.testkit.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CollationTest {
    private static final Recipe ENGLISH = new Recipe(Recipe.Provider.LIBC, "en_US.UTF-8", "en_US.UTF-8", "", true);
    private static final List<String> ALPHABETS = List.of(
            "aAbB -_.,1",
            "aAeéÉèßsæœ -'’1",
            "ae\u0301\u0300\u200d\u00ad \t1-中😀\u0378йи\u0306l·",
            "eé-ก\u0301\u0e47\u0902\u20e3\ufe0f\u0001",
            "chCHaåädzsy 1",
            "กเแาั่ カかーゝ한ᄒ1");

    private static TestPostgres postgres;
    private static Connection source;

    @BeforeAll
    static void start() throws SQLException {
        postgres = TestPostgres.start(15);
        source = postgres.connect("postgres");
    }

    @AfterAll
    static void stop() throws IOException, SQLException {
        source.close();
        postgres.close();
    }

    /** The probes are short. These texts are long enough for the runs on which strxfrm and strcoll disagree. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "en_US.utf8",
                "fr_CA.utf8",
                "cs_CZ.utf8",
                "da_DK.utf8",
                "hu_HU.utf8",
                "th_TH.utf8",
                "ja_JP.utf8",
                "zh_CN.utf8",
                "en-US-x-icu",
                "fr-CA-x-icu",
                "th-x-icu",
                "ja-x-icu"
            })
    void keysSortRandomTextsAsPostgresDoes(String name) throws SQLException {
        String locale = name.replace("-x-icu", "");
        var recipe =
                new Recipe(name.endsWith("icu") ? Recipe.Provider.ICU : Recipe.Provider.LIBC, locale, locale, "", true);
        String version = ask("SELECT collversion FROM pg_collation WHERE collname = ANY (?)", List.of(name))
                .getFirst();
        Order order = recipe.order(version).orElseThrow();
        Predicate<String> refused = StrayMarks.under(recipe);
        var random = new SplittableRandom(name.hashCode());
        for (String alphabet : ALPHABETS) {
            int[] letters = alphabet.codePoints().toArray();
            List<String> texts = IntStream.range(0, Integer.getInteger("collation.texts", 4000))
                    .mapToObj(_ -> random.ints(random.nextInt(8), 0, letters.length)
                            .mapToObj(i -> Character.toString(letters[i]))
                            .collect(Collectors.joining()))
                    .filter(refused.negate())
                    .toList();

            List<String> sorted = ask("SELECT t FROM unnest(?) t ORDER BY t COLLATE \"" + name + "\"", texts);

            assertThat(IntStream.range(1, sorted.size())
                            .filter(i -> ValueOrder.compare(
                                            order.key(sorted.get(i - 1), true), order.key(sorted.get(i), true))
                                    > 0)
                            .mapToObj(i -> sorted.subList(i - 1, i + 1))
                            .limit(5))
                    .isEmpty();
            for (int i = 1; i < sorted.size(); i++) {
                for (String other : List.of(sorted.get(i - 1), sorted.get(Math.max(0, i - 20)), texts.get(i))) {
                    assertThat(Integer.signum(compareInPlace(order, sorted.get(i), other)))
                            .as("%s against %s", sorted.get(i), other)
                            .isEqualTo(Integer.signum(ValueOrder.compare(order.key(sorted.get(i)), order.key(other))));
                }
            }
        }
    }

    /** The test above gets this machine's own ICU, since that is the source's. */
    @ParameterizedTest
    @ValueSource(strings = {"en-US", "sv", "de-u-co-phonebk-kn-kf-upper-ka-shifted", "und-u-ks-level1-kc"})
    void icu4jComparesAsItsKeysDo(String locale) {
        Order order = IcuOrder.open(locale, "").orElseThrow();
        List<String> texts = IntStream.range(' ', 0x180)
                .mapToObj(Character::toString)
                .flatMap(c -> Stream.of("É" + c + "e", "e" + c + "É", "e" + c + "e", c + "a", c + "ß", c))
                .sorted(Comparator.comparing(order::key, ValueOrder::compare))
                .toList();
        List<String> keys = texts.stream().map(order::key).toList();

        List<List<String>> contradicted = new ArrayList<>();
        for (int i = 0; i < texts.size(); i++) {
            for (int j = Math.max(0, i - 100); j < i; j++) {
                if (Integer.signum(order.compare(texts.get(i), texts.get(j)))
                        != Integer.signum(ValueOrder.compare(keys.get(i), keys.get(j)))) {
                    contradicted.add(List.of(texts.get(i), texts.get(j)));
                }
            }
        }

        assertThat(contradicted).isEmpty();
    }

    @Test
    void aKeyTakesOneByteOnEachLevelForACharacterOfAscii() {
        Collation collation = Collation.of(new SourceCollation(0, "public", "mine", ENGLISH, "", Map.of()));
        String text = "https://Example.org/a-page?q=12";

        assertThat(collation.key(text).getBytes(UTF_8)).hasSizeLessThanOrEqualTo(5 * text.length() + 4);
    }

    /** Each text lies between letters that would join it if they were read. */
    private static int compareInPlace(Order order, String left, String right) {
        byte[] a = ("c" + left + "h").getBytes(UTF_8);
        byte[] b = ("d" + right + "\u0306").getBytes(UTF_8);
        return order.compare(a, 1, a.length - 1, b, 1, b.length - 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"th", "fr-CA"})
    void textThatIcuGivesNoOnePlaceIsRefused(String locale) throws SQLException {
        var recipe = new Recipe(Recipe.Provider.ICU, locale, locale, "", true);
        Collation collation = Collation.of(new SourceCollation(0, "public", "mine", recipe, "", Map.of()));

        assertThat(collation.key("co-\u00adop e\u0301")).isNotEmpty();
        assertRefused(collation, "-\u00ad\u0301", "an accent that stands apart");
        assertThat(StrayMarks.under(recipe).test("เป็น")).isEqualTo(locale.equals("fr-CA"));
    }

    @Test
    void onlyTheCharactersThatTheSourcePlacesElsewhereAreRefused() throws SQLException {
        // A source whose library sorts ø as z.
        Collation collation = published(ENGLISH, judged("replace(given, 'ø', 'z') COLLATE \"en_US.utf8\", given"));

        assertThat(collation.key("apple")).isLessThan(collation.key("Éclair"));
        assertRefused(collation, "smørrebrød", "U+00F8");
    }

    @Test
    void aSourceWithOtherRulesIsRefusedAltogether() throws SQLException {
        // Before release 2.28, glibc passed over punctuation.
        Evidence evidence = judged("regexp_replace(given, '[-_., ]', '', 'g') COLLATE \"en_US.utf8\", given");

        assertRefused(published(ENGLISH, evidence), "apple", "comparing text under");
    }

    @Test
    void aNodeThatDisagreesWithCaptureOrLacksTheLocaleRefuses() throws SQLException {
        Evidence english = judged("given COLLATE \"en_US.utf8\"");

        assertThat(published(ENGLISH, english).key("ø")).isNotEmpty();
        for (String locale : List.of("sv_SE.UTF-8", "xx_XX.UTF-8")) {
            assertRefused(
                    published(new Recipe(Recipe.Provider.LIBC, locale, locale, "", true), english), "a", "text under");
        }
    }

    private static void assertRefused(Collation collation, String text, String message) {
        assertThatThrownBy(() -> collation.key(text))
                .isInstanceOfSatisfying(
                        PgException.class, e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED))
                .hasMessageContaining(message)
                .hasMessageContaining("collation \"mine\"");
    }

    private static Evidence judged(String sourceOrder) throws SQLException {
        Examination examination =
                Examination.of(ENGLISH, "", Aspect.ORDER, Repertoire.BRIEF).orElseThrow();
        return examination.judge(ask(
                "SELECT dense_rank() OVER (ORDER BY %s) FROM unnest(?) WITH ORDINALITY AS p(given, n) ORDER BY n"
                        .formatted(sourceOrder),
                examination.probes()));
    }

    private static Collation published(Recipe recipe, Evidence order) {
        var collation = new SourceCollation(20_000, "public", "mine", recipe, "", Map.of(Aspect.ORDER, order));
        return new Collations(CollationAttributes.read(CollationAttributes.write(List.of(collation)))).get(20_000);
    }

    private static List<String> ask(String sql, List<String> texts) throws SQLException {
        try (PreparedStatement statement = source.prepareStatement(sql)) {
            statement.setArray(1, source.createArrayOf("text", texts.toArray()));
            List<String> answers = new ArrayList<>();
            for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
                answers.add(rows.getString(1));
            }
            return answers;
        }
    }
}
