# A5: any role could end capture with one large logical message

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** `pg_logical_emit_message` with 270 MB ended a capture of 256 MB at every start. The guard then stopped the application's writes.

**Cause.** The driver allocates each message of a copy whole, before anyone can look at it.

**Fix.** `CopyStream` reads those messages from the driver's socket, above TLS, and leaves only the copy's end to the driver. `Intake` reads the first 64 kB, and passes over the rest of a message
that lacks the mirror's prefix, however long its own prefix is. A stub takes its place, because overlapping readings of a transaction are matched by counting messages.
That covers the stream, the lanes of a catch-up, and the brief stream that moves a slot, whose ending used to gather whatever was on its way. While it passes over a message, the stream still answers the sender.

A message past an eighth of the heap that has the mirror's prefix is passed over too. It counts only if it has a receipt, and then capture stops and says to raise its heap.

**Test.** `HardLogTest.whatIsTooLargeStaysAtTheSocket`, by the stream and by a catch-up. Without the fix the receiving thread allocated 120 MB; it may have 20.
The outside check `foreign-message-ends-capture` passes.

**Costs.** The driver's socket is a protected field, which `DriverSocket` reads by reflection. A driver that renames it fails every test that connects.
A socket factory was no way, since it sits below TLS. The installed functions leave out a view's query past 1 MB; no other way to a notice that large was tried.

**Tried to break it.** A prefix without a form in UTF-8 forced a new copy, and one a second stopped the mirror. [That is fixed](message-without-a-form-in-utf8.md). After that, a capture of 256 MB passed over a prefix of 50 MB in `WIN1252`. A message near 1 GB was not tried. The outside check holds.
