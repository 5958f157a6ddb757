# `pg_cancel_backend` stopped a stranger's query

**Found by** a tester (a model) of the clients.

**How it showed.** Behind the load balancer, a tool cancelled by pid on a second connection. That reached the other node, where the call returned true and stopped another session's query.

**Cause.** Each node numbered its sessions from 1, and the balancer kept the counters in step.

**Fix.** Pids are drawn at random from 31 bits. On another node the call now returns false. The protocol's own cancel request is passed between nodes, as before.

**Test.** `PgServerTest.twoServersGiveTheirSessionsDifferentIds`, which fails without the fix. The fix has no cost.

**Tried to break it.** With 20 sessions on each of two real nodes, every cancel by the other node's pid returned false. On the session's own node, the function and the protocol's request both stopped it, and its pid matched the protocol's and `pg_stat_activity`.
