# A locked table held up the descriptions of all others

**Found by** a tester (a model) who read the fix of [reloaded-table-is-never-copied](reloaded-table-is-never-copied.md).

**How it showed.** Two jobs kept reloading a table whose description was stale. It gave `55000` until they stopped, and so did an idle table that needed a description meanwhile.

**Cause.** One thread prepares and describes tables. It waited 0.4 s for a lock, lost its place in the queue, and tried the same table again for ever.

**Fix.** `Announcer` sets a locked table aside, and meets other requests between its tries. A later try waits 5 s for `ACCESS SHARE`, which holds up no reader or writer. Waits for stronger locks are as short as before, with the same rest after each.

**Test.** `OverlappingDdlTest.aTableIsDescribedWhileAnotherIsLocked` and `aTableThatIsAlwaysLockedByItsNextReloadIsDescribed`.

**Cost.** While a table is locked, another's description can wait for one try, about 6 s.

**Left.** Reloads that always keep the queue over 5 s long still win (`aDescriptionOutwaitsALongReload`): a longer wait would hold up the other tables again.
Until the description comes, a new column gets `42703` (`ShapeLimitsTest.aColumnThatATableUnderCopyMayHaveGainedGetsThatErrorToo`), since names are resolved before a read learns that its table is being copied. No fix of that was tried.

**A new tester (a model) tried `8ce082bf`.** On 15 the first case passes (7 of 7, at most 16 s; 42703 as known). Capture restarted beside two jobs that lock a table and partitions for 3 s: no deadlock, other writes took at most 0.2 s. No existing test changed.
