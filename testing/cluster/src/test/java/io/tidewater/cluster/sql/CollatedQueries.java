package io.tidewater.cluster.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.tidewater.cluster.TestCluster;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.testkit.corpus.Probe;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded tables of awkward texts under many collations, and queries about them. */
final class CollatedQueries {
    private static final Pattern PLACEHOLDER = Pattern.compile("@([a-z])\\b");

    /** Few letters, so that texts often differ only in accents, cases or punctuation. */
    private static final List<String> COMMON = List.of("a", "A", "b", "B", "e", "é", "É", "1", "2", "-", " ");

    private static final List<String> RARE = List.of(
            "z", "Z", "ä", "Å", "ö", "ü", "ue", "ß", "ss", "æ", "ñ", "ch", "i", "I", "İ", "ı", "ł", "10", ".", ",", "'",
            "’", "/", "$", "ж", "Ж", "й", "σ", "Σ", "ς", "e\u0301", "\u00a0", "\t", "中", "あ", "カ", "한", "😀", "٣", "ǆ");

    private final SplittableRandom random;
    private final List<String> texts;
    private final List<String> deterministic = new ArrayList<>(List.of("plain", "bytes", "english", "swedish", "book"));
    private final List<String> collations =
            new ArrayList<>(List.of("\"C\"", "\"default\"", "\"en_US.utf8\"", "\"sv-x-icu\"", "public.phonebook"));
    private final int version;

    CollatedQueries(long seed, int version) {
        this.random = new SplittableRandom(seed);
        this.version = version;
        this.texts = IntStream.range(0, 200).mapToObj(_ -> text(5)).toList();
        if (version >= 18) {
            deterministic.addAll(List.of("simple", "fast"));
            collations.add("pg_c_utf8");
        }
    }

    void create(Connection source) throws SQLException {
        TestCluster.update(source, """
                CREATE EXTENSION citext;
                CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level1', deterministic = false);
                CREATE COLLATION phonebook (provider = icu, locale = 'de-u-co-phonebk-kn-kf-upper-ka-shifted');
                CREATE DOMAIN entry AS varchar(40) COLLATE phonebook;
                CREATE TABLE words (
                  id int PRIMARY KEY, plain text, bytes text COLLATE "C", english text COLLATE "en_US.utf8",
                  swedish text COLLATE "sv-x-icu", book entry, blind text COLLATE blind, list text[] COLLATE "sv-x-icu",
                  blind_list text[] COLLATE blind, padded char(12) COLLATE "en_US.utf8", folded citext, label name,
                  document jsonb, simple text %s, fast text %s);
                CREATE TABLE many (plain text, id int, bytes text COLLATE "C", blind text COLLATE blind, PRIMARY KEY (plain, id))
                """.formatted(
                        version >= 18 ? "COLLATE pg_c_utf8" : "", version >= 18 ? "COLLATE pg_unicode_fast" : ""));
        fill(source, 1, 200, 40_000);
    }

    /** Adds, changes and deletes rows. */
    void change(Connection source) throws SQLException {
        fill(source, 100_001, 60, 2_000);
        TestCluster.update(
                source, "DELETE FROM many WHERE id % 97 = 0; UPDATE many SET blind = upper(blind) WHERE id % 89 = 0");
    }

    /** So many of each shape. */
    List<Probe> queries(int each) throws IOException {
        return Resources.readLines(Resources.getResource(CollatedQueries.class, "collated-queries.txt"), UTF_8).stream()
                .filter(line -> !line.startsWith("#"))
                .flatMap(shape -> IntStream.range(0, each).mapToObj(_ -> Probe.of(query(shape))))
                .toList();
    }

    private void fill(Connection source, int firstId, int words, int many) throws SQLException {
        try (PreparedStatement few = source.prepareStatement("""
                        INSERT INTO words SELECT n + ? - 1, t, t, t, t, t, t, ARRAY[t, u], ARRAY[t, u], t, t, t,
                          CASE n % 3 WHEN 0 THEN to_jsonb(t) WHEN 1 THEN jsonb_build_array(t, u) ELSE jsonb_build_object(u, t) END, t, t
                        FROM unnest(?::text[], ?::text[]) WITH ORDINALITY AS given(t, u, n)""");
                PreparedStatement large = source.prepareStatement(
                        "INSERT INTO many SELECT t, n + ? - 1, t, t FROM unnest(?::text[]) WITH ORDINALITY AS given(t, n)")) {
            few.setInt(1, firstId);
            few.setObject(
                    2,
                    IntStream.range(0, words)
                            .mapToObj(i -> i % 25 == 24 ? null : pick(texts))
                            .toArray(String[]::new));
            few.setObject(
                    3, IntStream.range(0, words).mapToObj(_ -> pick(texts)).toArray(String[]::new));
            few.execute();
            large.setInt(1, firstId);
            large.setObject(2, IntStream.range(0, many).mapToObj(_ -> text(5)).toArray(String[]::new));
            large.execute();
        }
    }

    private String query(String shape) {
        Map<String, String> bound = new HashMap<>();
        String column = random.nextInt(4) == 0 ? "blind" : pick(deterministic);
        String other = random.nextBoolean() ? column : "plain";
        bound.put("a", expression("w." + column));
        bound.put("b", "v." + other);
        bound.put("s", expression("w." + pick(deterministic)));
        bound.put("n", "w.blind");
        bound.put("m", pick(List.of("v.blind", "v.plain", "v.english COLLATE blind")));
        bound.put(
                "k",
                "many."
                        + pick(List.of(
                                "plain",
                                "plain",
                                "bytes",
                                "blind",
                                "plain COLLATE \"C\"",
                                "bytes COLLATE \"en_US.utf8\"")));
        bound.put("x", Quoting.literal(pick(texts)));
        bound.put("y", Quoting.literal(text(4)));
        bound.put("c", Quoting.literal(text(2)));
        bound.put("o", pick(List.of("<", "<=", ">", ">=", "=", "<>")));
        bound.put("d", pick(List.of("", "DESC", "NULLS FIRST")));
        bound.put(
                "r",
                Quoting.literal(pick(List.of(
                        "\\w\\w",
                        "\\W",
                        "\\d",
                        "\\s",
                        "\\m.",
                        "[[:upper:]]",
                        "[[:lower:]]",
                        "[[:punct:]]",
                        "[^[:alpha:]]",
                        "b"))));
        return PLACEHOLDER.matcher(shape).replaceAll(found -> Matcher.quoteReplacement(bound.get(found.group(1))));
    }

    private String expression(String column) {
        return switch (random.nextInt(12)) {
            case 0 -> "(%s COLLATE %s)".formatted(column, pick(collations));
            case 1 -> "(w.plain || %s)".formatted(column);
            case 2 -> "lower(%s)".formatted(column);
            case 3 -> "coalesce(%s, 'b')".formatted(column);
            case 4 -> "(CASE WHEN w.bytes < 'b' THEN 'é' ELSE %s END)".formatted(column);
            case 5 -> "substr(%s::varchar, 2)".formatted(column);
            case 6 -> "(to_jsonb(%s) #>> '{}')".formatted(column);
            default -> column;
        };
    }

    private String text(int longest) {
        return IntStream.range(0, random.nextInt(longest + 1))
                .mapToObj(_ -> pick(random.nextInt(4) == 0 ? RARE : COMMON))
                .collect(Collectors.joining());
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
