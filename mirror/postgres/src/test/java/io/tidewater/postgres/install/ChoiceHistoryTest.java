package io.tidewater.postgres.install;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.base.ClusterConfig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChoiceHistoryTest {
    private static final ClusterConfig FIRST = ClusterConfig.generate(List.of(), Map.of());

    @ParameterizedTest
    @CsvSource({
        "source.exclude_columns, '', users.ssn",
        "source.exclude_tables, keys, 'keys,pay'",
        "source.tables, *, orders",
        "source.tables, 'orders,pay', orders",
        "source.allow_tables, pay, ''",
        "source.allow_columns, doors.pin, ''"
    })
    void onlyALaterRevisionTakesANarrowingBack(String setting, String wide, String narrow) {
        ClusterConfig old = FIRST.withSettings(Map.of(setting, wide));
        ClusterConfig now = set(old, setting, narrow);
        ChoiceHistory history = historyOf(old, now);

        assertThatThrownBy(() -> history.refuseOldFile(old)).hasMessageContainingAll(setting, "source.revision to 3");
        assertThatThrownBy(() -> history.refuseOldFile(set(old, "source.allow_tables", "pay,other")))
                .as("an old file with a change of its own")
                .hasMessageContaining(setting);
        assertThatCode(() -> history.refuseOldFile(now)).doesNotThrowAnyException();
        assertThatCode(() -> history.refuseOldFile(set(now, setting, wide))).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({"source.exclude_columns, users.ssn", "source.exclude_tables, 'keys,pay'"})
    void aFileThatHasLostItsFirstExclusionsNeedsOneToo(String setting, String patterns) {
        ClusterConfig first = with(setting, patterns);
        ChoiceHistory history = historyOf(first, first);

        assertThatThrownBy(() -> history.refuseOldFile(FIRST)).hasMessageContaining(setting);
        assertThatCode(() -> history.refuseOldFile(first, set(first, setting, "")))
                .doesNotThrowAnyException();
    }

    @Test
    void whatNoEarlierFileHadNeedsNoRevision() {
        ClusterConfig old = FIRST.withSettings(Map.of("source.tables", "orders", "source.exclude_columns", "ssn"));
        ChoiceHistory history = historyOf(old, old.withSettings(Map.of("source.exclude_columns", "ssn,pin")));

        assertThatCode(() -> history.refuseOldFile(
                        old.withSettings(Map.of("source.tables", "orders,pay", "source.exclude_columns", "pin"))))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({
        "source.exclude_columns, '', public.staff.ssn, public.*.ssn",
        "source.exclude_columns, '', ssn, *.*.ssn",
        "source.exclude_tables, '', public.pay, public.pay*",
        "source.exclude_tables, '', pay_*, pay*",
        "source.tables, orders, order*, orders",
        "source.allow_tables, public.pay, pay, public.pay",
        "source.allow_columns, doors.pin, pin, doors.pin"
    })
    void aPatternThatLetsInNoMoreNeedsNoRevision(String setting, String earlier, String present, String next) {
        ChoiceHistory history = historyOf(with(setting, earlier), with(setting, present));

        assertThatCode(() -> history.refuseOldFile(with(setting, next))).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({
        "source.exclude_columns, public.staff.ssn, public.*.ssn",
        "source.exclude_tables, public.pay, pay",
        "source.exclude_tables, pay, pay*",
        "source.exclude_tables, pay*s, pay*",
        "source.tables, order*, orders",
        "source.allow_columns, pin, doors.pin"
    })
    void aPatternThatOverlapsInPartStillNeedsOne(String setting, String earlier, String present) {
        ChoiceHistory history = historyOf(with(setting, earlier), with(setting, present));

        assertThatThrownBy(() -> history.refuseOldFile(with(setting, earlier))).hasMessageContaining(setting);
    }

    private static ClusterConfig with(String setting, String value) {
        return FIRST.withSettings(Map.of(setting, value));
    }

    /** As {@code up --set} does. */
    private static ClusterConfig set(ClusterConfig config, String setting, String value) {
        return ChoiceHistory.revised(config, config.withSettings(Map.of(setting, value)));
    }

    private static ChoiceHistory historyOf(ClusterConfig old, ClusterConfig now) {
        return new ChoiceHistory(
                Exclusions.choice(now), List.of(Exclusions.choice(old), Exclusions.choice(now)), (_, _) -> List.of());
    }
}
