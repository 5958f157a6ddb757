package io.tidewater.postgres.audit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.tidewater.postgres.read.GenerationCheck;
import io.tidewater.postgres.read.Leaf;
import io.tidewater.postgres.read.OwnerSession;
import io.tidewater.postgres.read.PageRange;
import io.tidewater.postgres.read.SourceTableReader;
import io.tidewater.postgres.rows.RowLimit;
import io.tidewater.postgres.schema.MirroredTable;
import io.tidewater.scan.Batch;
import io.tidewater.scan.Cancellation;
import io.tidewater.scan.Scan;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.snapshot.Snapshot;
import io.tidewater.table.filter.Filter;
import io.tidewater.table.metalog.ChangeColumns;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.schema.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some rows of one table, as the source has them and as the mirror had them shortly before. A row that differs is an
 * error only if the feed shows no change to it in between, so traffic cannot raise an alarm.
 *
 * <p>A small table is compared whole. Of a large one, a few random pages are looked up in the mirror, and a few of the
 * mirror's keys in the source. Without a key, a row is known by its content, and only the first lookup is possible.
 */
final class RowSample {
    private static final long WHOLE_PAGES = 32;
    private static final long SAMPLED_PAGES = 4;
    private static final int PROBED_KEYS = 20;
    private static final int MAX_MIRROR_ROWS = 20_000;

    /** Where one page has more large values than this, only some of its rows are read. */
    private static final long MAX_TOAST_PAGES = 128;

    /** A sample with a larger row is given up. */
    private static final RowLimit ROW_LIMIT = new RowLimit(1 << 20);

    private static final int SLOTS_PER_PAGE = 200;
    private static final Duration LOCK_PATIENCE = Duration.ofMillis(100);

    final MirroredTable table;

    private final TableSchema schema;
    private final Snapshot before;
    private final RandomGenerator random;
    private final Cancellation budget;

    /** The indexes of the source's columns, of the mirror's key, and of what a row is known by on both sides. */
    private final List<Integer> content;

    private final List<Integer> key;
    private final List<Integer> identity;

    private final List<ComparedRow> inSource = new ArrayList<>();
    private final List<ComparedRow> inMirror = new ArrayList<>();
    private Filter scope = Filter.TRUE;

    /** Whether the source may have more rows with the identities that the mirror's have. */
    private boolean sourceIsPartial;

    /** Whether a row has a generated value that queries would not get. */
    private boolean miscomputes;

    /** @param before no commit in it is still invisible in the source */
    RowSample(MirroredTable table, Snapshot before, RandomGenerator random, Cancellation budget) {
        this.table = table;
        this.schema = table.schema();
        this.before = before;
        this.random = random;
        this.budget = budget;
        this.content = IntStream.range(0, schema.sourceColumns().size()).boxed().toList();
        this.key = schema.keyColumnIds().stream().map(schema::indexOf).toList();
        this.identity = schema.hasRowId() ? content : key;
    }

    int rows() {
        return inSource.size();
    }

    void take(OwnerSession session, List<Leaf> leaves) {
        if (leaves.stream().mapToLong(leaf -> leaf.pages() + leaf.toastPages()).sum() <= WHOLE_PAGES) {
            leaves.stream()
                    .filter(leaf -> leaf.pages() > 0)
                    .forEach(leaf ->
                            inSource.addAll(read(session, leaf, new PageRange(leaf, 0, leaf.pages()).condition())));
            // So many rows cannot fit in those pages, and some will show as a difference.
            inMirror.addAll(scan(before, request(), _ -> true, MAX_MIRROR_ROWS));
            return;
        }
        readRandomPages(session, leaves);
        Set<ComparedRow> wanted = identities(inSource);
        if (schema.hasRowId()) {
            sourceIsPartial = true;
        } else {
            wanted.addAll(probe(session, leaves));
        }
        scope = new Filter.And(IntStream.range(0, identity.size())
                .mapToObj(i -> anyOf(identity.get(i), wanted, i))
                .toList());
        inMirror.addAll(scan(before, request(), row -> wanted.contains(row.pick(identity)), MAX_MIRROR_ROWS));
        if (inMirror.size() >= MAX_MIRROR_ROWS) {
            inSource.clear(); // The copies of a few rows have crowded out the others.
            inMirror.clear();
        }
    }

    private void readRandomPages(OwnerSession session, List<Leaf> leaves) {
        long page = random.nextLong(
                Math.max(1, leaves.stream().mapToLong(Leaf::pages).sum()));
        for (Leaf leaf : leaves) {
            if (page < leaf.pages()) {
                String condition = leaf.range(page, SAMPLED_PAGES).condition();
                long shares = leaf.toastPages() / leaf.pages() / MAX_TOAST_PAGES;
                if (shares > 0) {
                    int slots = Math.toIntExact(Math.max(1, SLOTS_PER_PAGE / shares));
                    int first = 1 + slots * random.nextInt(Math.ceilDiv(SLOTS_PER_PAGE, slots));
                    condition = "ctid >= '(%d,%d)' AND ctid < '(%d,%d)'".formatted(page, first, page, first + slots);
                }
                inSource.addAll(read(session, leaf, condition));
                return;
            }
            page -= leaf.pages();
        }
    }

    /** Looks some of the mirror's keys up in the source, to find rows that it no longer has. Returns those keys. */
    private Set<ComparedRow> probe(OwnerSession session, List<Leaf> leaves) {
        Filter near = Filter.TRUE;
        if (!inSource.isEmpty()) {
            Value first = inSource.getLast().values().get(key.getFirst()).orElseThrow();
            int column = schema.keyColumnIds().getFirst();
            near = random.nextBoolean() ? Filter.above(column, first, true) : Filter.below(column, first, true);
        }
        List<ComparedRow> candidates = new ArrayList<>(
                scan(before, ScanRequest.of(table.id(), schema.keyColumnIds(), near), _ -> true, Scan.BATCH_ROWS));
        Collections.shuffle(candidates, random);
        // A key that is known to be there shows that the owner's casts and operators let the lookup work.
        List<ComparedRow> control =
                inSource.stream().limit(1).map(row -> row.pick(key)).toList();
        List<ComparedRow> probed = Stream.concat(
                        control.stream(), candidates.stream().limit(PROBED_KEYS))
                .toList();
        if (probed.isEmpty()) {
            return Set.of();
        }
        List<ComparedRow> found = new ArrayList<>();
        try {
            String condition = KeyCondition.matching(table, key, probed);
            leaves.stream()
                    .filter(leaf -> leaf.pages() > 0)
                    .forEach(leaf -> found.addAll(read(session, leaf, condition)));
        } catch (OwnerSession.Refused _) {
            return Set.of(); // The key's type has no operator that its index serves, within the time limit.
        }
        if (!identities(found).containsAll(control) || (control.isEmpty() && !hasPlainKey())) {
            return Set.of();
        }
        Set<ComparedRow> keys = Set.copyOf(probed);
        Set<ComparedRow> sampled = identities(inSource);
        found.stream()
                .filter(row -> keys.contains(row.pick(key)) && !sampled.contains(row.pick(key)))
                .forEach(inSource::add);
        return keys;
    }

    private boolean hasPlainKey() {
        return schema.keyColumns().stream().noneMatch(column -> column.type().kind() == ColumnType.Kind.OTHER);
    }

    /** @param after the mirror at a position that has every commit that the source had when the sample was taken */
    boolean differs(Snapshot after) {
        if (!after.tables().contains(schema)
                || after.summary(table.id()).feedAfter().isAfter(before.position())) {
            return false;
        }
        if (miscomputes) {
            return true;
        }
        Set<ComparedRow> changed = new HashSet<>();
        Set<ComparedRow> changedKeys = new HashSet<>();
        Filter between = Filter.and(
                Filter.above(
                        ChangeColumns.POSITION.id(),
                        new Value.OfLong(before.position().value()),
                        false),
                Filter.or(
                        scope,
                        new Filter.IsNull(schema.columns().getFirst().id()),
                        new Filter.IsNull(schema.keyColumnIds().getFirst())));
        List<ComparedRow> changes = scan(
                after,
                new ScanRequest(table.id(), true, columnIds(), between, null, List.of()),
                _ -> true,
                MAX_MIRROR_ROWS);
        // A change without a key, such as a truncation, may touch any row.
        if (changes.size() >= MAX_MIRROR_ROWS
                || changes.stream()
                        .anyMatch(change -> change.values().get(key.getFirst()).isEmpty())) {
            return false;
        }
        for (ComparedRow change : changes) {
            changed.add(change.pick(identity));
            changedKeys.add(change.pick(key));
        }
        inMirror.stream()
                .filter(row -> changedKeys.contains(row.pick(key)))
                .forEach(row -> changed.add(row.pick(identity)));
        Multiset<ComparedRow> source = unchanged(inSource, changed);
        Multiset<ComparedRow> mirror = unchanged(inMirror, changed);
        return sourceIsPartial ? !Multisets.containsOccurrences(mirror, source) : !mirror.equals(source);
    }

    private Multiset<ComparedRow> unchanged(List<ComparedRow> rows, Set<ComparedRow> changed) {
        return rows.stream()
                .filter(row -> !changed.contains(row.pick(identity)))
                .map(row -> row.pick(content))
                .collect(Collectors.toCollection(HashMultiset::create));
    }

    private Set<ComparedRow> identities(List<ComparedRow> rows) {
        return rows.stream().map(row -> row.pick(identity)).collect(Collectors.toCollection(HashSet::new));
    }

    private Filter anyOf(int columnIndex, Set<ComparedRow> identities, int part) {
        int column = schema.columns().get(columnIndex).id();
        List<Optional<Value>> values = identities.stream()
                .map(row -> row.values().get(part))
                .distinct()
                .toList();
        Filter given =
                new Filter.In(column, values.stream().flatMap(Optional::stream).toList());
        return values.contains(Optional.<Value>empty()) ? Filter.or(given, new Filter.IsNull(column)) : given;
    }

    private List<ComparedRow> read(OwnerSession session, Leaf leaf, String condition) {
        return session.visit(leaf, Optional.empty(), LOCK_PATIENCE, visit -> {
            SourceTableReader.requireFit(visit, table.source(), leaf, condition, ROW_LIMIT);
            List<ComparedRow> rows = new ArrayList<>();
            new SourceTableReader(table)
                    .read(visit, condition, row -> rows.add(ComparedRow.decode(row, schema.columns())));
            miscomputes |= !GenerationCheck.miscomputed(visit, table.source(), schema, condition)
                    .isEmpty();
            return rows;
        });
    }

    private ScanRequest request() {
        return ScanRequest.of(table.id(), columnIds(), scope);
    }

    private List<Integer> columnIds() {
        return schema.columns().stream().map(Column::id).toList();
    }

    private List<ComparedRow> scan(Snapshot mirror, ScanRequest request, Predicate<ComparedRow> isWanted, int limit) {
        List<ComparedRow> rows = new ArrayList<>();
        Scan.Cursor cursor =
                mirror.scan(List.of(request), budget).getFirst().open().cursor();
        for (Batch batch = cursor.next(); batch != null; batch = rows.size() < limit ? cursor.next() : null) {
            budget.check();
            for (int i = 0; i < batch.size(); i++) {
                ComparedRow row = ComparedRow.of(batch, i);
                if (isWanted.test(row)) {
                    rows.add(row);
                }
            }
        }
        return rows;
    }
}
