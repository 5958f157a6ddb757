package io.tidewater.cluster.routes;

import io.tidewater.testkit.corpus.Probe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Queries that each differ from the one before in one word, or in two that changed places. */
final class LookalikeQueries {
    /** What may fill a hole. Every table has each of these columns. */
    private static final Map<String, List<String>> WORDS = Map.of(
            "table", List.of("one", "two", "public.one", "other.one"),
            "int", List.of("a", "b", "c"),
            "text", List.of("x", "y"),
            "time", List.of("early", "late"),
            "number", List.of("1", "2", "3", "2.0", "2.00"),
            "count", List.of("1", "2", "3"),
            "word", List.of("'p'", "'q'", "'P'"),
            "compare", List.of("<", "<=", "=", "<>", ">"),
            "fold", List.of("sum", "min", "max", "count"),
            "order", List.of("ASC", "DESC", "NULLS FIRST"));

    /** The hole {@code ?} is a parameter. */
    private static final List<String> SHAPES = List.of(
            "SELECT {int}, {int}, {text}, {text} FROM {table} WHERE id = {count}",
            "SELECT {int} - {int} FROM {table} WHERE id = {?}",
            "SELECT * FROM {table} WHERE {int} {compare} {?} AND {int} {compare} {?}",
            "SELECT count(*) FROM {table} WHERE {int} {compare} {int}",
            "SELECT {fold}({int}) - {fold}({int}) FROM {table} WHERE {text} {compare} {word}",
            "SELECT {int}, {fold}({int} * {number}) FROM {table} GROUP BY 1 ORDER BY 1 {order}",
            "SELECT id, {int} FROM {table} ORDER BY {int} {order}, id LIMIT {count} OFFSET {?}",
            "SELECT l.{int}, r.{int} FROM {table} l JOIN {table} r ON l.{int} = r.{int} WHERE r.id < {?}",
            "SELECT id FROM {table} WHERE {int} IN (SELECT {int} FROM {table} WHERE {text} = {word})",
            "SELECT {int} FROM {table} EXCEPT ALL SELECT {int} FROM {table} WHERE {int} IN ({number}, {number})",
            "SELECT id, {fold}({int}) OVER (PARTITION BY {int} ORDER BY id {order}) FROM {table}",
            "SELECT {text} || {word} || {text}, coalesce({int}, {int}, {?}) FROM {table}",
            "SELECT {time}::date, {fold}({int}) FROM {table} WHERE {time} {compare} '2026-03-04' GROUP BY 1",
            "SELECT id, {time} - {time}, {time}::text FROM {table} WHERE {time} < '03/04/2026 05:00'");

    private static final Pattern HOLE = Pattern.compile("\\{([a-z?]+)}");

    private final Random random;
    private String shape = "";
    private List<String> holes = List.of();
    private int[] choices = {};

    LookalikeQueries(Random random) {
        this.random = random;
    }

    Probe next() {
        if (holes.isEmpty() || random.nextInt(25) == 0) {
            shape = SHAPES.get(random.nextInt(SHAPES.size()));
            holes = HOLE.matcher(shape).results().map(hole -> hole.group(1)).toList();
            choices = new int[holes.size()];
            Arrays.setAll(choices, this::draw);
        }
        int hole = random.nextInt(holes.size());
        int other = random.nextBoolean() ? holes.indexOf(holes.get(hole)) : holes.lastIndexOf(holes.get(hole));
        int before = choices[hole];
        choices[hole] = other == hole || random.nextInt(3) == 0 ? draw(hole) : choices[other];
        choices[other] = other == hole ? choices[hole] : before;
        return fill();
    }

    private int draw(int hole) {
        return random.nextInt(words(hole).size());
    }

    private List<String> words(int hole) {
        return WORDS.get(holes.get(hole).equals("?") ? "count" : holes.get(hole));
    }

    private Probe fill() {
        var sql = new StringBuilder();
        List<String> parameters = new ArrayList<>();
        Matcher matcher = HOLE.matcher(shape);
        for (int hole = 0; matcher.find(); hole++) {
            String word = words(hole).get(choices[hole]);
            boolean isParameter = holes.get(hole).equals("?");
            if (isParameter) {
                parameters.add(word);
            }
            matcher.appendReplacement(sql, isParameter ? "?" : word);
        }
        return new Probe(matcher.appendTail(sql).toString(), parameters);
    }
}
