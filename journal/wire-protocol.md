# One protocol server for the source and the query nodes

## The problem

Both roles must look like PostgreSQL to unmodified drivers, and no well-kept Java library serves the protocol. The source takes about 4M bound
parameters a second at the peak, and query nodes stream large results, so nothing may be allocated for each parameter or cell.

## The choices

None of these was measured against its alternative. They were chosen for the reasons given.

| question | choice | why not the other |
|---|---|---|
| Netty or a thread for each connection | Blocking I/O on a thread each | A statement waits for row locks, for a sync or for the store. On Netty it would have to hop to a thread anyway. Query nodes then needed platform threads, because DuckDB's native calls pin a carrier, and that was one option. |
| When parameters are decoded | When the backend asks, straight into the column's type | Decoding at Bind needs an object for each value, and a second conversion once the target is known. |
| Rows pushed or pulled | Pulled by the server | Suspended portals and slow readers then need no buffer and no second thread. |
| Who runs BEGIN, SET and SHOW | The server | The rules of implicit and failed transactions are easy to get subtly wrong, and would have been written twice. |
| Settings that change how values print | Only the value that the codecs implement is accepted | Ignoring `IntervalStyle` would be a silently different answer. |

We first fixed a statement's columns at Parse. On a query node DDL can land between Parse and Execute, so describing a portal now starts it, and the
columns are fixed only once the client has been told them.

## What the tests found

`CodecsAgainstPostgresTest` gives the same input to the codecs and to PostgreSQL 15, and compares text, binary and SQLSTATE. Its first run found four faults: infinite
numerics have a display scale of 32 in binary, an interval overflow is `22015`, `2024-Mar-09` was refused, and printing an array of `timestamptz` recursed for ever.

Java's shortest printing of floats is not PostgreSQL's. Java prints at least two digits (`4.9E-324` for `5e-324`) and accepts a decimal that lies exactly between two
doubles (`1e23` for `9.999999999999999e+22`). Both occur only for subnormal and very large values, which take a slow exact path.
