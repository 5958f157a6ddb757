package io.tidewater.postgres.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.postgres.schema.SchemaPlanner.Circumstances;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.Column;
import io.tidewater.table.schema.Refill;
import io.tidewater.table.schema.SourceZones;
import io.tidewater.table.schema.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaPlannerTest {
    private static final long OID = 16400;
    private static final long NEW_LEAF = 16500;
    private static final long INT8 = 20;
    private static final long INT4 = 23;
    private static final long TEXT = 25;
    private static final long VARCHAR = 1043;
    private static final long UUID = 2950;
    private static final SourceColumn ID = column(1, "id", INT4, -1);
    private static final SourceColumn N = column(2, "n", INT4, -1);
    private static final SourceTable KEYED = table(List.of(OID), ID, N);
    private static final SourceTable KEYLESS = KEYED.withKey(List.of());

    @Test
    void anUnchangedDefinitionChangesNothing() {
        assertThat(plan(KEYED, KEYED)).isEqualTo(new SchemaPlan.Keep(mirrored(KEYED), Set.of(), Set.of(), Set.of()));
    }

    @Test
    void aRenamedOrWidenedColumnKeepsItsIdAndValues() {
        MirroredTable after = kept(plan(KEYED, table(List.of(OID), ID, column(2, "m", INT8, -1))));

        assertThat(after.schema().columns()).extracting(Column::id).containsExactly(1, 2);
        assertThat(after.schema().column("m")).isPresent();
        assertThat(after.schema().version()).isEqualTo(2);
        assertThat(after.isPartial()).isFalse();
    }

    @Test
    void olderRowsShowTheDefaultOfAnAddedColumn() {
        SourceTable now = table(List.of(OID), ID, N, column(3, "added", INT4, -1));
        var notice = new Notice.Described(OID, Optional.of(now), Map.of("added", "7"), Set.of(), Set.of(), Map.of());

        MirroredTable after = kept(plan(mirrored(KEYED), notice, Circumstances.PLAIN));

        assertThat(after.schema().columns().getLast().initialDefault()).contains(new Value.OfLong(7));
    }

    @Test
    void aColumnThatWasLeftOutBeforeTakesANewCopy() {
        SourceColumn last = column(3, "last", INT4, -1);

        assertReplaced(plan(table(List.of(OID), ID, last), table(List.of(OID), ID, N, last)), "a column has values");
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false"})
    void aColumnOfAnotherTypeIsRefilledUnderANewIdUnlessTheTableIsEmpty(boolean empty, boolean refilled) {
        SourceTable now = table(List.of(OID), ID, column(2, "n", UUID, -1));

        Column after = kept(plan(mirrored(KEYED), described(now, empty ? Set.of(OID) : Set.of()), Circumstances.PLAIN))
                .schema()
                .columns()
                .getLast();

        assertThat(after.id()).isEqualTo(2 + Column.ID_STEP);
        assertThat(Refill.since(after).isPresent()).isEqualTo(refilled);
    }

    @Test
    void neitherAKeyNorATableWithoutOneCanBeRefilled() {
        assertReplaced(plan(KEYED, table(List.of(OID), column(1, "id", UUID, -1), N)), "a column has values");
        assertReplaced(
                plan(KEYLESS, table(List.of(OID), ID, column(2, "n", UUID, -1)).withKey(List.of())),
                "a column has values");
    }

    @Test
    void anotherKeyTakesANewCopy() {
        assertReplaced(plan(KEYED, KEYED.withKey(List.of(2))), "primary key");
        assertReplaced(plan(KEYED, KEYLESS), "primary key");
    }

    @Test
    void aNewPartitionIsCopiedAloneUnlessItIsEmptyOrItsRowsAreMoved() {
        SourceTable now = table(List.of(OID, NEW_LEAF), ID, N);
        var moved = new Circumstances(false, false, Set.of(NEW_LEAF), Set.of());

        assertThat(kept(plan(KEYED, now)).lacking()).containsExactly(Set.of(NEW_LEAF));
        assertThat(kept(plan(mirrored(KEYED), described(now, Set.of(NEW_LEAF)), Circumstances.PLAIN))
                        .lacking())
                .isEmpty();
        assertThat(kept(plan(mirrored(KEYED), described(now, Set.of()), moved)).lacking())
                .isEmpty();
        assertReplaced(plan(KEYLESS, now.withKey(List.of())), "it has no key");
        assertReplaced(plan(now, KEYED), "lacks one of its partitions");
    }

    @Test
    void columnsMayNotChangeWhileAPartitionIsCopied() {
        MirroredTable lacking = kept(plan(KEYED, table(List.of(OID, NEW_LEAF), ID, N)));

        assertReplaced(
                plan(lacking, described(table(List.of(OID, NEW_LEAF), ID), Set.of()), Circumstances.PLAIN),
                "attached partition");
    }

    @Test
    void aClosedTableTakesAnEmptyPartitionButNoOtherColumns() {
        var circumstances = new Circumstances(true, false, Set.of(), Set.of());
        Notice.Described wider = described(table(List.of(OID, NEW_LEAF), ID, N), Set.of(NEW_LEAF));

        assertThat(plan(mirrored(KEYED), wider, circumstances)).isInstanceOf(SchemaPlan.Keep.class);
        assertReplaced(
                plan(mirrored(KEYED), described(table(List.of(OID), ID), Set.of()), circumstances),
                "before its rows had arrived");
    }

    @Test
    void anIndexedTableTakesAnEmptyPartitionButNoneWithRows() {
        var indexed = new Circumstances(false, true, Set.of(), Set.of());
        SourceTable wider = table(List.of(OID, NEW_LEAF), ID, N);

        kept(plan(mirrored(KEYED), described(wider, Set.of(NEW_LEAF)), indexed));
        assertReplaced(plan(mirrored(KEYED), described(wider, Set.of()), indexed), "indexed");
    }

    @Test
    void anIndexedTableTakesANewColumnWithoutACopy() {
        SourceTable wider =
                table(List.of(OID), ID, N, column(3, "added", INT4, -1)).withKey(List.of());

        kept(plan(mirrored(KEYLESS), described(wider, Set.of()), new Circumstances(false, true, Set.of(), Set.of())));
    }

    @ParameterizedTest
    @CsvSource({"false, false, true", "true, false, false", "true, true, true"})
    void aRewrittenColumnIsReadAgainUnlessTheMirrorIsKnownToHaveNoRows(
            boolean empty, boolean closed, boolean readAgain) {
        var recomputed = new Circumstances(closed, false, Set.of(), Set.of("n"));

        assertThat(plan(mirrored(KEYED), described(KEYED, empty ? Set.of(OID) : Set.of()), recomputed))
                .isEqualTo(new SchemaPlan.Keep(mirrored(KEYED), readAgain ? Set.of(N) : Set.of(), Set.of(), Set.of()));
    }

    @Test
    void onlyAShorterTextHasItsLengthChecked() {
        SourceTable text = table(List.of(OID), ID, column(2, "s", TEXT, -1));
        SourceTable ten = table(List.of(OID), ID, column(2, "s", VARCHAR, 14));

        assertThat(SchemaPlanner.newLengthLimits(mirrored(text), ten)).isEqualTo(Map.of(2, 10));
        assertThat(SchemaPlanner.newLengthLimits(mirrored(ten), text)).isEmpty();
    }

    private static void assertReplaced(SchemaPlan plan, String cause) {
        assertThat(plan)
                .isInstanceOfSatisfying(
                        SchemaPlan.Replace.class, it -> assertThat(it.cause()).contains(cause));
    }

    private static MirroredTable kept(SchemaPlan plan) {
        assertThat(plan).isInstanceOf(SchemaPlan.Keep.class);
        return ((SchemaPlan.Keep) plan).table();
    }

    private static SchemaPlan plan(SourceTable before, SourceTable now) {
        return plan(mirrored(before), described(now, Set.of()), Circumstances.PLAIN);
    }

    private static SchemaPlan plan(MirroredTable known, Notice.Described notice, Circumstances circumstances) {
        return SchemaPlanner.plan(known, notice, circumstances, SourceZones.of(Attributes.NONE));
    }

    private static Notice.Described described(SourceTable now, Set<Long> emptyLeaves) {
        return new Notice.Described(OID, Optional.of(now), Map.of(), emptyLeaves, Set.of(), Map.of());
    }

    private static MirroredTable mirrored(SourceTable source) {
        return MirroredTable.create(1, source, false, Set.of());
    }

    private static SourceTable table(List<Long> leaves, SourceColumn... columns) {
        return new SourceTable(
                OID,
                "public",
                "t",
                List.of(columns),
                List.of(1),
                columns.length,
                columns[columns.length - 1].number(),
                leaves,
                List.of(),
                Map.of(),
                Attributes.NONE,
                0,
                LogTies.UNKNOWN);
    }

    private static SourceColumn column(int number, String name, long type, int typmod) {
        return new SourceColumn(
                number, name, number == 1, type, typmod, type, typmod, "type " + type, Set.of(), Attributes.NONE, 0);
    }
}
