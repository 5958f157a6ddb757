# Reading the past

A page whose panels run on several connections showed several positions, and a `REPEATABLE READ` block covers only one connection.

| option | for | against |
|---|---|---|
| Keep every snapshot in memory for the retention | No request | 3,600 batches and 90 versions at the defaults, on every node, used or not. A node that starts later has none. |
| Undo the feed from the present | Needs no old version | The feed has new rows only, so an update cannot be undone. |
| Cut a compacted span | One version serves more positions | Its masks belong to no batch, so even a position that was served would share nothing with other reads. |
| **Load the last version that had not compacted the position, and its batches** | Cleanup already keeps exactly these for one and a half retentions. It is the snapshot that `live` had. | The first read searches the version log. |

The last was built, and the others only reasoned about. Three layers keep the common case off the store: the 32 snapshots that peers already ask for, the last 8 histories, and the places that were found before.
Age goes by the version log's clock, as cleanup does. By the source's clock, a mirror that lags an hour would refuse the position that it showed a second ago.

A read of the past still takes its round among the query nodes. Without it, a node that is cut off would apply old policies, and one that is a batch behind would call a peer's position the future.

Positions inside a batch existed for `verify`, which has caches of its own and reads no feed. Queries needed two more things. The key of cached results was a table's last segment, which is the same for two positions
when only an earlier segment is cut. And a feed took the whole last batch.

A dropped column and an excluded one look alike in the log. So what has left the mirror stays readable in the past only while the choice of tables and columns is the same.

## An independent try

A tester (a model) closed two holes.

- A place among commits that capture lost showed the rows from before them. The commit that publishes the new copy now changes an attribute, and a place between it and the batch before is refused.
- A view or `SECURITY DEFINER` function lent rows by an old membership, and a view by its old definition. Refusing all that is lent would close the past to every user who has only views.
  So it goes as for policies: one that reads one table once, and is unchanged, still works.

It also compared 19 positions with PostgreSQL 18, across `TRUNCATE`, DDL, new copies and paused apply.
A position at which a table or column was being copied gets `55000` for good, though the message says "still".
Left open: a function without `SECURITY DEFINER` that a lending view calls keeps its old body in the past.
