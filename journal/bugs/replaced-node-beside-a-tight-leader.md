# A replaced node never caught up beside a leader that was short of disk

**Found by** an independent tester (a model), who tried to break [the bound on a leader's log](full-follower-stopped-the-source.md).

**How it showed.** With 300 MB free beside 105 MB of data, every transfer of a snapshot was cut short, though 200 MB stayed free. Release 0.5.0 caught up.

**Cause.** A hold ended after a fixed share of the free disk, at first an eighth and then a third, since the log reached back over two holds. That share also ignored the source's reserve: writes could be refused first, and the log then never grew to the hold's end.

**Fix.** `LogHold` watches the room that is left above the reserve, and ends when three quarters of it are gone. All the held log is then purged at once, so holds do not add up.

**Test.** `LogHoldTest`.

**What stays.** If the log of one transfer does not fit, the node catches up only once writes slow down or space is freed. Stopping writes for it would let a hung follower stop them too.
