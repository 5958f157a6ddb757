# Capture waited for ever on a frozen backend

**Found by** a model that read [an earlier fix](lost-connection-holds-a-catch-up.md).

**How it showed.** A call on a connection whose backend got `SIGSTOP` never returned, since the system still answers its probes.

**Cause.** Copies, the audit and the making of slots may rightly be silent for long, so their connections had no limit.

**Fix.** Every such connection is watched at its socket (`BackendWatch`). After each 10 s of silence, a second connection asks what the backend does. It is given up after three looks that find it idle or gone, and after 60 that find it busy.
That number doubles whenever it is reached. Only a lock that somebody holds is awaited without end. The companion's own statements, such as a rollback, get two minutes, and its cancel requests 5 s.

**Cost.** A brief extra connection. A statement that rightly sends nothing for over ten minutes fails, and capture tries it again.

**Test.** `BackendWatchTest`. The companion's deadlines have none, since the node wakes a paused companion.
