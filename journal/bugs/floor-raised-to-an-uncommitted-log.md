# Two of three members could not elect a leader

**Found by** the project's own tests.

**How it showed.** `InterruptedSnapshotTest` found no leader for 60 s, once, on an overloaded machine. Two members refused each other's votes while the third was cut off.

**Cause.** A member that has had no leader for 2 s learns its floor again, in case the only log that reached the floor was lost. If all members answered, it took the longest log, with a deposed leader's uncommitted entries.
If that leader then failed before it won again, no other log reached the floor, and a floor is lowered only when all answer. One failed node stopped the group until it returned.

**Fix.** A floor bounds what a member promised before it started, so it stays true. Learning it again may now lower its log, and never raises it (`Admission.highestOf`).

**Test.** `AdmissionTest` fails without the fix.

**Tried to break it.** By reading, the lower of two floors is safe, since each bounds what was promised before the start. Three voters with two wiped disks elected a leader and lost nothing. The race itself was not staged.
