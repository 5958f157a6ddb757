package io.tidewater.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.table.access.Grants;
import io.tidewater.table.access.Selection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GrantOptionsTest {
    private static final List<GrantOptions.Table> KNOWN =
            List.of(new GrantOptions.Table(1, "sales", "deals"), new GrantOptions.Table(2, "public", "open"));
    private static final int ABSENT = 3;

    private final GrantOptions options = new GrantOptions();

    @Test
    void revokingASchemaLeavesNoGrantForATableToReturnWith() {
        options.schemas = List.of("sales");
        assertThat(options.revokedFrom(byName(1, 2, ABSENT), KNOWN)).isEqualTo(byName(2));
    }

    @Test
    void revokingUnrestrictedFromASchemaClosesItsTablesRows() {
        options.schemas = List.of("sales");
        options.unrestricted = true;
        Grants held = byName(1, 2, ABSENT).withUnrestricted(Set.of(1, 2, ABSENT));
        assertThat(options.revokedFrom(held, KNOWN).unrestricted()).containsExactly(2);

        options.schemas = List.of("sails");
        assertThatThrownBy(() -> options.revokedFrom(held, KNOWN)).hasMessageContaining("no table in a schema");
    }

    @Test
    void revokingATableLeavesAnAbsentOneItsGrant() {
        options.names = List.of("sales.deals");
        assertThat(options.revokedFrom(byName(1, 2, ABSENT), KNOWN)).isEqualTo(byName(2, ABSENT));
    }

    @Test
    void aNameThatTwoTablesHaveIsNeitherGrantedNorRevoked() {
        List<GrantOptions.Table> known = List.of(
                new GrantOptions.Table(1, "public", "t"),
                new GrantOptions.Table(2, "public", "t"),
                new GrantOptions.Table(3, "sales", "t"));
        for (String name : List.of("t", "public.t", "t$changes")) {
            options.names = List.of(name);
            assertThatThrownBy(() -> options.toGrant(known)).hasMessageContaining("Try again");
            assertThatThrownBy(() -> options.revokedFrom(byName(1, 2), known)).hasMessageContaining("Try again");
        }
        options.names = List.of("sales.t");
        assertThat(options.toGrant(known).tables().tableIds()).containsExactly(3);
    }

    @Test
    void aNameInDoubtIsRefused() throws SQLException {
        var a = new GrantOptions.Table(1, "public", "a");
        List<GrantOptions.Table> known = List.of(a, new GrantOptions.Table(2, "public", "b"));
        for (String name : List.of("a", "a$changes")) {
            options.names = List.of("b", name);
            assertThatThrownBy(() -> options.settled(() -> known, a::equals, Duration.ZERO))
                    .hasMessageContaining("may have another name");
        }
        options.names = List.of("b");
        assertThat(options.settled(() -> known, a::equals, Duration.ZERO)).isEqualTo(known);
    }

    @Test
    void aDoubtThatEndsWithARenameLeadsToTheNewHolderOfTheName() throws SQLException {
        List<GrantOptions.Table> after = List.of(new GrantOptions.Table(2, "public", "a"));
        var stale = List.of(List.of(new GrantOptions.Table(1, "public", "a"))).iterator();
        options.names = List.of("a");

        assertThat(options.settled(() -> stale.hasNext() ? stale.next() : after, _ -> false, Duration.ZERO))
                .isEqualTo(after);
    }

    private static Grants byName(Integer... ids) {
        Selection chosen = Selection.ofTables(Set.of(ids));
        return new Grants(chosen, chosen);
    }
}
