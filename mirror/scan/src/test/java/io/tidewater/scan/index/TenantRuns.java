package io.tidewater.scan.index;

import io.tidewater.base.Position;
import io.tidewater.table.page.Dictionaries;
import io.tidewater.table.page.PageEncoder;
import io.tidewater.table.page.PageLayout;
import io.tidewater.table.page.PartEncoder;
import io.tidewater.table.parquet.DataFile;
import io.tidewater.table.parquet.EncodedFile;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.ColumnType;
import io.tidewater.table.schema.ColumnType.Kind;
import io.tidewater.table.schema.TableSchema;
import io.tidewater.table.state.Extent;
import io.tidewater.table.state.Feed;
import io.tidewater.table.state.IndexDefinition;
import io.tidewater.table.state.IndexDefinition.Origin;
import io.tidewater.table.state.IndexRun;
import io.tidewater.table.state.Labels;
import io.tidewater.table.state.TableIndex;
import io.tidewater.table.state.TableState;
import io.tidewater.table.vector.BytesVector;
import io.tidewater.table.vector.LongVector;
import io.tidewater.table.vector.RowBlock;
import io.tidewater.testkit.MemoryStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.pcollections.TreePMap;

/** Writes runs of an index by tenant, whose tenants' sizes follow Zipf's law, and remembers their rows. Tenant 1 is the largest. */
final class TenantRuns {
    static final int TABLE = 1;
    static final int TENANTS = 400;
    static final Column AMOUNT = new Column(1, "amount", ColumnType.of(Kind.BIGINT), false);
    static final Column STATUS = new Column(2, "status", ColumnType.of(Kind.TEXT), false);
    static final Column TIME = new Column(3, "time", ColumnType.of(Kind.BIGINT), false);
    static final List<Column> COLUMNS = List.of(Labels.LABEL, AMOUNT, STATUS, TIME);
    static final IndexDefinition INDEX = new IndexDefinition(
            1, AMOUNT.id(), List.of(), true, OptionalInt.of(TIME.id()), List.of(1, 2, 3), Origin.COMMAND, 0);

    /** Each tenant's rows lie evenly from zero to this, in every run. */
    static final int LAST_TIME = 1 << 20;

    private static final TableSchema SCHEMA =
            new TableSchema(TABLE, 1, "public", "orders", List.of(AMOUNT, STATUS, TIME), List.of(AMOUNT.id()));
    private static final PageLayout LAYOUT = new PageLayout(COLUMNS, List.of(Labels.LABEL, TIME));
    private static final int SHARED_PAGE_ROWS = 200;
    private static final int OWN_PAGE_ROWS = 20_000;
    private static final int PART_BYTES = 400_000;

    record Row(long label, long amount, String status, long time) {}

    final MemoryStore store = new MemoryStore();
    private final Random random;
    private final List<List<Row>> rowsOfRuns = new ArrayList<>();
    private int objects;

    TenantRuns(long seed) {
        random = new Random(seed);
    }

    static long label(int tenant) {
        return Labels.ofCode(tenant);
    }

    /** @param largest the rows of tenant 1 */
    IndexRun write(int largest) {
        var dictionaries = new Dictionaries();
        var encoder = new PageEncoder(LAYOUT, dictionaries);
        List<DataFile> parts = new ArrayList<>();
        var part = new PartEncoder(LAYOUT);
        List<Row> all = new ArrayList<>();
        for (List<Row> page : pages(largest)) {
            all.addAll(page);
            part.add(encoder.encode(RowBlock.of(
                    LongVector.of(page.stream().mapToLong(Row::label).toArray()),
                    LongVector.of(page.stream().mapToLong(Row::amount).toArray()),
                    BytesVector.of(page.stream().map(Row::status).toArray(String[]::new)),
                    LongVector.of(page.stream().mapToLong(Row::time).toArray()))));
            if (part.size() >= PART_BYTES) {
                parts.add(store(part.finish()));
                part = new PartEncoder(LAYOUT);
            }
        }
        if (part.pageCount() > 0) {
            parts.add(store(part.finish()));
        }
        Extent strings = store(dictionaries.encode());
        rowsOfRuns.add(all);
        return new IndexRun(
                List.of((long) rowsOfRuns.size()),
                parts,
                List.of(),
                IndexRun.Labelled.NEVER,
                true,
                parts.stream().collect(Collectors.toMap(Extent::of, _ -> strings)));
    }

    private List<List<Row>> pages(int largest) {
        List<List<Row>> pages = new ArrayList<>();
        boolean isShared = false;
        for (int tenant : IntStream.rangeClosed(1, TENANTS)
                .boxed()
                .sorted(Comparator.comparingLong(TenantRuns::label))
                .toList()) {
            int rows = Math.ceilDiv(largest, tenant);
            boolean shares = rows < SHARED_PAGE_ROWS;
            for (int row = 0; row < rows; row++) {
                boolean joins = row > 0
                        ? row % OWN_PAGE_ROWS != 0
                        : shares && isShared && pages.getLast().size() < SHARED_PAGE_ROWS;
                if (!joins) {
                    pages.add(new ArrayList<>());
                }
                pages.getLast()
                        .add(new Row(
                                label(tenant),
                                random.nextLong(),
                                "status " + random.nextInt(7),
                                (long) LAST_TIME * row / rows));
            }
            isShared = shares;
        }
        return pages;
    }

    private DataFile store(EncodedFile part) {
        return part.storedAs(store(part.bytes()).object());
    }

    private Extent store(byte[] bytes) {
        String name = "tables/" + objects++;
        var _ = store.create(name, bytes);
        return new Extent(name, 0, bytes.length);
    }

    List<Row> rowsOf(int tenant, List<IndexRun> runs) {
        return runs.stream()
                .flatMap(run -> rowsOfRuns.get((int) run.id() - 1).stream())
                .filter(row -> row.label == label(tenant))
                .toList();
    }

    static Map<Integer, TableState> tablesWith(List<IndexRun> runs) {
        var index =
                new TableIndex(INDEX, TreePMap.from(runs.stream().collect(Collectors.toMap(IndexRun::id, run -> run))));
        return Map.of(
                TABLE,
                new TableState(
                        SCHEMA,
                        false,
                        TreePMap.empty(),
                        0,
                        Feed.startingAt(Position.ZERO),
                        TreePMap.empty(),
                        TreePMap.singleton(1L, index)));
    }
}
