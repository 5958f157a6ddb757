package io.tidewater.pgwire.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.pgsql.PgException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final long MB = 1 << 20;
    private static final long HEAP = 1024 * MB;

    @Test
    void needsThatGrowSideBySideAllEndAndNeverExceedTheHeap() throws Exception {
        var budget = new MemoryBudget(HEAP, Duration.ofMinutes(10));
        var used = new AtomicLong();
        Callable<Long> grower = () -> {
            long most = 0;
            try (var account = budget.new Account()) {
                for (long held = 1; held <= 500; held++) {
                    account.need(held * MB, () -> {});
                    most = Math.max(most, used.addAndGet(MB));
                    Thread.sleep(0, 1000);
                }
                used.addAndGet(-500 * MB);
            }
            return most;
        };
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Long> most :
                    threads.invokeAll(Stream.generate(() -> grower).limit(50).toList())) {
                assertThat(most.get()).isBetween(500 * MB, 500 * MB + HEAP / 8);
            }
        }
    }

    @Test
    void aStalledHolderStopsOnlyLargeNeedsAndThoseGetAnError() {
        var budget = new MemoryBudget(HEAP, Duration.ofMillis(1));
        try (var stalled = budget.new Account();
                var other = budget.new Account()) {
            stalled.need(500 * MB, () -> {});
            other.need(10 * MB, () -> {});
            assertThatThrownBy(() -> other.need(100 * MB, () -> {})).hasMessageContaining("other connections");
            stalled.release();
            other.need(100 * MB, () -> {});
            assertThatThrownBy(() -> other.need(HEAP, () -> {})).hasMessageContaining("1024 MB");
        }
    }

    @Test
    void aStatementThatCannotBeKeptIsRefusedOrRunsOnceIfItIsUnnamed() {
        var budget = new MemoryBudget(HEAP, Duration.ofMillis(1));
        var statement = new Prepared.Command("", null, List.of(), List.of());
        try (var account = budget.new Account()) {
            var names = new StatementNamespace(account);
            names.weighNextStatement(MB, 100 * MB);
            names.addStatement("first", statement);
            assertThatThrownBy(() -> names.addStatement("second", statement)).hasMessageContaining("no memory");

            names.addStatement("", statement);
            names.endExchange();
            assertThat(names.statementToBind("")).isSameAs(statement);
            names.endExchange();
            assertThatThrownBy(() -> names.statementToBind(""))
                    .isInstanceOf(PgException.class)
                    .hasMessageContaining("after its first run");

            names.closeStatement("first");
            names.addStatement("second", statement);
        }
        assertThat(budget.new Account().tryKeep(100 * MB)).isTrue();
    }
}
