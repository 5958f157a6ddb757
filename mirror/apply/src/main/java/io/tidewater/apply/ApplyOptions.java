package io.tidewater.apply;

import io.tidewater.apply.work.Limits;
import io.tidewater.base.NodeContext;
import io.tidewater.base.Settings;
import java.time.Duration;
import java.util.UUID;

/** What an apply node is told. */
public record ApplyOptions(
        String name,
        UUID mirror,
        Duration interval,
        Duration changesRetention,
        Duration tablesRetention,
        Limits limits,
        double indexBudget,
        Duration purgeWithin,
        String historyTables,
        Duration historyRetention) {
    public ApplyOptions(
            String name,
            UUID mirror,
            Duration interval,
            Duration changesRetention,
            Duration tablesRetention,
            Limits limits) {
        this(
                name,
                mirror,
                interval,
                changesRetention,
                tablesRetention,
                limits,
                Settings.INDEXES_BUDGET.parse(Settings.INDEXES_BUDGET.defaultText()),
                Settings.TABLES_PURGE_WITHIN.parse(Settings.TABLES_PURGE_WITHIN.defaultText()));
    }

    /** Without history. */
    public ApplyOptions(
            String name,
            UUID mirror,
            Duration interval,
            Duration changesRetention,
            Duration tablesRetention,
            Limits limits,
            double indexBudget,
            Duration purgeWithin) {
        this(
                name,
                mirror,
                interval,
                changesRetention,
                tablesRetention,
                limits,
                indexBudget,
                purgeWithin,
                "",
                Settings.HISTORY_RETENTION.parse(Settings.HISTORY_RETENTION.defaultText()));
    }

    public ApplyOptions withPurgeWithin(Duration time) {
        return new ApplyOptions(
                name,
                mirror,
                interval,
                changesRetention,
                tablesRetention,
                limits,
                indexBudget,
                time,
                historyTables,
                historyRetention);
    }

    public ApplyOptions withHistory(String tables, Duration retention) {
        return new ApplyOptions(
                name,
                mirror,
                interval,
                changesRetention,
                tablesRetention,
                limits,
                indexBudget,
                purgeWithin,
                tables,
                retention);
    }

    public static ApplyOptions of(NodeContext context) {
        Runtime runtime = Runtime.getRuntime();
        return new ApplyOptions(
                context.self().name(),
                context.config().id(),
                context.get(Settings.APPLY_INTERVAL),
                context.get(Settings.CHANGES_RETENTION),
                context.get(Settings.TABLES_RETENTION),
                Limits.forHeap(runtime.maxMemory(), runtime.availableProcessors()),
                context.get(Settings.INDEXES_BUDGET),
                context.get(Settings.TABLES_PURGE_WITHIN),
                context.get(Settings.HISTORY_TABLES),
                context.get(Settings.HISTORY_RETENTION));
    }
}
