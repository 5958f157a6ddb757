# `uninstall` never got a busy table's lock

**Found by** a review of release 0.5.0.

**How it showed.** It waited without end for a table whose readers overlapped and each took over 0.4 s.

**Cause.** Every try gave up after 0.4 s, so as not to hold up the application, and new readers then came in.

**Fix.** Every fourth try waits twice as long, every eighth four times, and so on up to 6.4 s. Doubling each wait would keep the application out nearly all the time beside one long reader, such as a dump.

**Test.** `InstallationTest.uninstallingGetsATableThatSlowReadersNeverLeaveFree`.

**Cost.** The table's users wait as long. Transactions that always overlap by over 6.4 s still keep it waiting, and it names the table.
