# A damaged key run stopped apply for all tables

**Found by** a tester (a model) of the core, who replaced a run's object by its first half.

**How it showed.** `applied` stood still for as long as was watched, and `status` named the object. Deleting it by hand ended the stall. No answer was wrong.

**Cause.** Only a run that was missing was removed. One that was cut short or garbled failed every round that searched it, and every merge.

**Fix.** A search or a merge that cannot read a run removes it. Its files are then searched themselves. The inventory may remove a run at the same moment, so a removal now skips one that has gone.

**Test.** `ApplyTest.aDamagedKeyRunIsGivenUpByASearchOrAMerge`.

**Cost.** Finding keys is slower until those files get a new run, after the next large file or a restart.

**Tried to break it.** On real nodes a run that was cut short, and one with flipped bytes, were given up. `applied` moved within 5 s, and `verify` passed.
