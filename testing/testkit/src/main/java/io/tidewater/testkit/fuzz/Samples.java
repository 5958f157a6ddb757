package io.tidewater.testkit.fuzz;

import com.google.common.base.Splitter;
import io.tidewater.testkit.corpus.Corpus;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The tables that generated queries read. Their columns and values come from the grammar. */
public final class Samples {
    private static final int ROWS = 128;
    private static final int ONE_NULL_IN = 8;

    private Samples() {}

    public static void create(Connection source) throws SQLException {
        Corpus.createShop(source);
        Corpus.execute(source, Corpus.resource(Samples.class, "setup.sql"));
        String columns = columns().stream()
                .map(column -> column.get(0) + " " + column.get(1))
                .collect(Collectors.joining(", "));
        Corpus.execute(source, "CREATE TABLE samples (id int PRIMARY KEY, " + columns + ")");
        write(source, 1, IntStream.rangeClosed(1, ROWS));
        Corpus.execute(source, Corpus.resource(Samples.class, "tables.sql"));
        Corpus.execute(source, Corpus.resource(Samples.class, "ledger.sql"));
    }

    /** Replaces and deletes rows, so that scans meet masks and pending changes. */
    public static void change(Connection source) throws SQLException {
        Corpus.changeShop(source);
        write(source, 2, IntStream.rangeClosed(1, ROWS).filter(id -> id % 3 == 0));
        write(source, 3, IntStream.rangeClosed(1, ROWS).filter(id -> id % 15 == 0));
        Corpus.execute(source, "DELETE FROM samples WHERE id % 29 = 0");
        Corpus.execute(source, "UPDATE postings SET rails = rails * 1.5, prisma = fine WHERE id % 211 = 0");
        Corpus.execute(source, Corpus.resource(Samples.class, "changes.sql"));
    }

    private static void write(Connection source, long seed, IntStream ids) throws SQLException {
        var generator = new Generator(seed);
        var nulls = new SplittableRandom(-seed);
        for (int id : ids.toArray()) {
            String values = columns().stream()
                    .map(column -> nulls.nextInt(ONE_NULL_IN) == 0
                            ? "NULL"
                            : generator.draw(column.get(2)).text())
                    .collect(Collectors.joining(", "));
            Corpus.execute(
                    source,
                    "DELETE FROM samples WHERE id = %d; INSERT INTO samples VALUES (%d, %s)".formatted(id, id, values));
        }
    }

    /** Each one's name, type and kind of value. */
    private static List<List<String>> columns() {
        return Grammar.ALL.ends("sample_column").stream()
                .map(Splitter.on(' ')::splitToList)
                .toList();
    }
}
