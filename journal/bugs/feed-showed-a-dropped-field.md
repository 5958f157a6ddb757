# A feed showed a field that had been dropped

**Found by** an independent tester (a model), on reads of the past.

**How it showed.** After `ALTER TYPE … DROP ATTRIBUTE`, older entries still had the field, also for a user who was granted the feed later.

**Cause.** A composite is held as text. The table's rows were read again, but its column kept its id, so old entries passed for values of the new type. The dropped field stood in the place of the next.

**Fix.** Losing a field, at any depth, counts as a change of type that no old value can follow. Those entries give `22000` to all readers, as after other such changes.

**Not chosen.** Refusing by the time of the grant closes the column for good. Cutting the field from the text needs each nested layout in the stored schema.

**Test.** `FeedTest.noEntryShowsAFieldThatHasBeenDropped`, with a refill and with a new copy.

**Cost.** A reader that is behind such a drop must leave the column out, or read the table again. Drops that 0.5.0 saw left no record, so [they have a rule of their own](feed-showed-a-field-dropped-before-the-upgrade.md).
