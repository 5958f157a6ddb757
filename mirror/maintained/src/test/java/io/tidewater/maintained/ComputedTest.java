package io.tidewater.maintained;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.dialect.value.Regex;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

/** A row that is filed as failing must be found there again when it is taken away, whichever thread does that. */
class ComputedTest {
    @Test
    void anErrorOfTheDataMarksItsRow() {
        Computed computed = Computed.of(Numbering.alike(1), _ -> {
            throw new PgException(SqlState.DIVISION_BY_ZERO, "division by zero");
        });

        assertThat(computed.at(0)).isEqualTo(Computed.FAILED);
    }

    @Test
    void aLackOfStackIsNotBlamedOnTheRow() {
        Regex recursive = Regex.of("^(a|bc)*$", "");

        assertThatThrownBy(() -> Computed.of(Numbering.alike(1), _ -> recursive.isFoundIn("abc".repeat(500_000))))
                .hasMessageContaining("too complex");
    }

    @Test
    void neitherIsAStop() {
        assertThatThrownBy(() -> Computed.of(Numbering.alike(1), _ -> {
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);
    }
}
