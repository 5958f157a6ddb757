# An upgraded standby took the compactions of an earlier release

**Found by** a tester (a model) who read the code. It was not shown on a cluster.

**How it would show.** The earlier committer would publish files that it cannot read: format 3 stores most `numeric` columns of over 18 digits in fewer than 16 bytes. A committer of format 1 would also misread the report of a file that is laid out by column.

**Cause.** Jobs had the same name in every format.

**Fix.** The name of a job has the format, so each node sees only those of its own.

**Test.** `JobBoardTest.theJobsOfAnEarlierFormatAreLeftToItsNodes`.

**Cost.** Until it is upgraded, a committer whose standbys are upgraded does its compactions itself.

**A new tester (a model) tried the code at `8cc60f23`.** An upgraded standby ran beside a committer of 0.2.0, and of 0.3.0, for over 40 s under updates of a table with `numeric(24,4)`; answers stayed right. Whether a job was offered in that time was not checked.
