# An open writer's rows kept an old label or composite

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** In 0.3.0, rows of a transaction that was open during `ALTER TYPE` kept the old text, and were doubled if it was in the key.

**Cause.** PostgreSQL decodes such a transaction as before the DDL, and in a copy the stream has the last word.

**Fix.** The work that followed 0.3.0 had closed this: `EnumLabels` translates old labels, and `Waitlist` starts a copy only once the stream has brought the table's open writers. [A rename beside a new column](label-renamed-beside-new-column.md) was still open.

**Test.** `MigrationTest.aWriterThatIsOpenWhileATypeChanges…` adds arrays, keys, composites and a table without a key. It fails on 15 and 18 with that wait taken out. Its first form passed even so, because the stream resumed as text and dropped the copies in hand.

**Tried to break it.** On clusters: a writer that was open while a label in an array was renamed, two labels swapped in one transaction, a rename that was rolled back, and a label inside a domain over an array of multiranges. All were right. The outside check holds.
