# An error amid a large result read as a cancel

**Found by** an independent tester (a model), on large results.

**How it showed.** About one streamed query in ten that divided by zero got `57014` in place of `22012`.

**Cause.** A thread of DuckDB that fails interrupts the others. A fetch that sees the interrupt first reports that, and the C API then has no way to the error.

**Fix.** After an interrupt that nobody asked for, `LaneRun` runs the query again and drops its rows, until it meets the error. If none comes, the client gets `XX000`.

**Cost.** Such a query takes twice as long to fail, or longer.

**Test.** `ResultsTest.anErrorAmidALargeResultIsNotTakenForACancel`. It is a race, so without the fix it fails only on some runs.
