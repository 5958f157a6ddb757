package io.tidewater.table.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.base.Json;
import io.tidewater.base.Position;
import io.tidewater.table.access.NewestAccess.At;
import io.tidewater.table.access.NewestAccess.Live;
import io.tidewater.table.access.Rights.Denial;
import io.tidewater.table.access.Rights.Use;
import io.tidewater.table.access.SourceAccess.Kind;
import io.tidewater.table.schema.Attributes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a node lets a user read while it knows too little of the source. */
class RightsTest {
    private static final long OID = 20_000;
    private static final Grants ALL = new Grants(Selection.ALL, Selection.ALL);
    private static final Rights.Target ORDINARY =
            new Rights.Target(1, "public", "t", Optional.of(OID), Optional.empty());
    private static final Rights.Target SECURED =
            new Rights.Target(1, "public", "t", Optional.of(OID), Optional.of("row security"));

    @Test
    void withoutARecordOnlyWhatNeedsNoRoleIsOpen() {
        assertThat(denial(ALL, SourceAccess.NONE, ORDINARY)).isEmpty();
        assertThat(denial(ALL, SourceAccess.NONE, SECURED)).contains(new Denial.Unknown());
        assertThat(denial(Grants.AS_SOURCE, SourceAccess.NONE, ORDINARY)).contains(new Denial.Unknown());
        assertThat(denial(ALL.withUnrestricted(Set.of(1)), SourceAccess.NONE, SECURED))
                .isEmpty();
    }

    @Test
    void aTableThatTheRecordLacksIsClosedToAllButTheOwner() {
        SourceAccess others = SourceAccess.of(database(OID + 1, false));

        assertThat(denial(ALL, others, ORDINARY)).contains(new Denial.Unknown());
        assertThat(denial(Grants.OWNER, others, SECURED)).isEmpty();
    }

    @Test
    void aRecordThatHasLapsedClosesWhatGoesByIt() {
        assertThat(denial(ALL, SourceAccess.of(database(OID, true)).lapsed(Set.of(0)), SECURED))
                .contains(new Denial.Lapsed());
        assertThat(denial(ALL, SourceAccess.of(database(OID, false)).lapsed(Set.of(0)), ORDINARY))
                .isEmpty();
    }

    @Test
    void theRecordOfTheLaterPositionHolds() {
        var open = new At(new Position(1), database(OID, false));
        var secured = new At(new Position(2), database(OID, true));

        for (List<At> liveAndRead : List.of(List.of(secured, open), List.of(open, secured))) {
            var newest = new NewestAccess(
                    () -> Optional.of(new Live(liveAndRead.getFirst(), List.of(), true)), Optional::empty, Set::of);
            assertThat(denial(ALL, newest.forRead(liveAndRead.getLast()).orElseThrow(), ORDINARY))
                    .contains(new Denial.NoRole(Optional.of("row security")));
        }
    }

    @Test
    void aNodeThatDoesNotFollowTheMetalogHasNoRecordToGoBy() {
        var read = new At(new Position(1), database(OID, false));

        assertThat(new NewestAccess(Optional::empty, Optional::empty, Set::of).forRead(read))
                .isEmpty();
        assertThat(new NewestAccess(() -> Optional.of(new Live(read, List.of(), false)), Optional::empty, Set::of)
                        .forRead(read))
                .isEmpty();
    }

    @Test
    void anEarlierReleasesGrantByNameLiftsNoRestriction() {
        String named = "{\"all\": false, \"schemas\": [], \"table_ids\": [1]}";
        Grants stored = Json.parse(
                "{\"tables\": %s, \"feeds\": %1$s}".formatted(named).getBytes(StandardCharsets.UTF_8), Grants.class);

        assertThat(denial(stored, SourceAccess.of(database(OID, false)), ORDINARY))
                .isEmpty();
        assertThat(denial(stored, SourceAccess.of(database(OID, true)), SECURED))
                .contains(new Denial.NoRole(Optional.of("row security")));
    }

    private static Optional<Denial> denial(Grants grants, SourceAccess access, Rights.Target target) {
        return Rights.of("ana", grants, access).denial(target, Use.QUERY);
    }

    private static Attributes database(long oid, boolean rowSecurity) {
        var table = new RelationAccess(
                2200, 10, Grantees.of(Grantees.PUBLIC), Map.of(), false, rowSecurity, false, List.of());
        return Attributes.NONE.withTopic(
                SourceAccess.TOPIC, Attributes.of(Map.of(Kind.RELATION.entry(oid), Json.text(table))));
    }
}
