# `status` is healthy while every read waits for the source's description

**Found by** two testers (models), in upgrades from 0.2.0 under traffic. It is open.

**How it shows.** With PostgreSQL, an upgraded query node answers no read until capture is upgraded and has described the source, as the changelog says. `status` exits 0 meanwhile, so a rolling upgrade that waits for health sees no sign. No answer is wrong.

**Cause.** The node does not list that wait among its problems.

**Why it is open.** Query nodes are upgraded first, so a problem there must not keep `start` or a balancer's probe waiting. No fix has been tried.

**Test.** `DescriptionGateTest.theStatusNamesTheWait`, a known bug.
