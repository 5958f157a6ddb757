package io.tidewater.apply.strays;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.tidewater.apply.keys.ColumnCache;
import io.tidewater.apply.keys.RowFinder;
import io.tidewater.apply.work.Masks;
import io.tidewater.apply.work.Tiers;
import io.tidewater.apply.work.Workbench;
import io.tidewater.table.codec.CorruptDataException;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.MissingFileException;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import io.tidewater.table.state.Ancestor;
import io.tidewater.table.state.DeleteVectors;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TargetFile;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.ColumnVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.Mask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows of an ancestor that one round deletes, or gives another tenant or parent. It compares each replaced row with what
 * replaces it. What it cannot read, or has no room for, makes them unknown, and never fails the round.
 */
final class Departures {
    private static final Logger LOG = LoggerFactory.getLogger(Departures.class);

    /** @param label that of the value by which it now leads on, or {@link Labels#NONE} if it has gone */
    record Departure(Value key, long label) {}

    private final Workbench bench;
    private final ColumnCache columns;
    private final DeleteVectors vectors;
    private final Ancestor ancestor;

    /** Its key is secret, so that nobody can choose two strings that pass for one. */
    private final HashFunction hash;

    private final long nullWord;
    private final List<Departure> found = new ArrayList<>();
    private boolean known = true;

    Departures(Workbench bench, ColumnCache columns, DeleteVectors vectors, Ancestor ancestor) {
        this.bench = bench;
        this.columns = columns;
        this.vectors = vectors;
        this.ancestor = ancestor;
        RandomGenerator random = bench.environment().random();
        hash = Hashing.sipHash24(random.nextLong(), random.nextLong());
        nullWord = random.nextLong();
    }

    Optional<List<Departure>> found() {
        return known ? Optional.of(found) : Optional.empty();
    }

    void giveUp() {
        known = false;
        found.clear();
    }

    /**
     * @param files the table's, in which the rows that these replace are still live
     * @param deletes of a segment, the rows that leave no row
     */
    void compare(
            TableSchema table,
            Map<Long, TargetFile> files,
            List<RowFinder.Match> matches,
            Function<DataFile, Mask> deletes) {
        Column key = table.column(ancestor.joinColumnId()).orElse(null);
        Column next = table.column(ancestor.nextColumnId()).orElse(null);
        if (key == null || next == null) {
            giveUp();
            return;
        }
        Map<Long, Mask> masks = Masks.of(
                bench,
                vectors,
                matches.stream()
                        .map(RowFinder.Match::fileId)
                        .distinct()
                        .map(id -> requireNonNull(files.get(id)))
                        .toList());
        for (List<RowFinder.Match> some :
                Tiers.within(bench.limits().comparedRows(), matches, RowFinder.Match::count)) {
            try {
                if (known) {
                    compare(key, next, some, files, masks, deletes);
                }
            } catch (MissingFileException | CorruptDataException e) {
                LOG.warn("Cannot tell which rows of {} have moved: {}", table.name(), e.getMessage());
                bench.report(e);
                giveUp();
            }
        }
    }

    private void compare(
            Column key,
            Column next,
            List<RowFinder.Match> matches,
            Map<Long, TargetFile> files,
            Map<Long, Mask> masks,
            Function<DataFile, Mask> deletes) {
        var compared = new FileRows();
        var departed = new FileRows();
        for (RowFinder.Match match : matches) {
            Mask dead = requireNonNull(masks.get(match.fileId()));
            Mask gone = deletes.apply(match.sought());
            DataFile old = requireNonNull(files.get(match.fileId())).file();
            for (int i = 0; i < match.count(); i++) {
                if (dead.hides(match.row() + i)) {
                    continue;
                }
                if (gone.hides(match.soughtRow() + i)) {
                    departed.add(match.sought(), match.soughtRow() + i);
                } else {
                    compared.add(old, match.row() + i);
                    compared.add(match.sought(), match.soughtRow() + i);
                }
            }
        }
        long[] words = new long[compared.size()];
        compared.read(bench, columns, next, (place, values, index) -> words[place] = word(values, index));
        var moved = new FileRows();
        for (int place = 0; place < words.length; place += 2) {
            if (words[place] != words[place + 1]) {
                moved.add(compared.file(place + 1), compared.row(place + 1));
                departed.add(compared.file(place + 1), compared.row(place + 1));
            }
        }
        if (found.size() + departed.size() > bench.limits().departures()) {
            giveUp();
            return;
        }
        long[] labels = new long[departed.size()];
        Arrays.fill(labels, Labels.NONE);
        int firstMoved = departed.size() - moved.size();
        moved.read(
                bench,
                columns,
                next,
                (place, values, index) -> labels[firstMoved + place] = labelOf(values.value(index)));
        Departure[] more = new Departure[departed.size()];
        departed.read(
                bench,
                columns,
                key,
                (place, values, index) ->
                        more[place] = new Departure(requireNonNull(values.value(index)), labels[place]));
        found.addAll(Arrays.asList(more));
    }

    private static long labelOf(@Nullable Value tenant) {
        return tenant == null ? Labels.NULL_TENANT : Labels.of(tenant);
    }

    private long word(ColumnVector values, int index) {
        if (values.isNull(index)) {
            return nullWord;
        }
        return switch (values) {
            case LongVector numbers -> numbers.get(index);
            case BytesVector strings ->
                hash.hashBytes(strings.data(), strings.start(index), strings.length(index))
                        .asLong();
        };
    }
}
