# Materialized views

**Problem.** A query of a materialized view was refused, so dashboards built on one could not leave the replica. PostgreSQL puts none of
its rows in the logical log, cannot publish it, and allows no trigger on it.

Options marked * were only reasoned.

| question | chosen | others |
|---|---|---|
| How to hold it | As a table without a key, copied again at each refresh. Closing, copying, resuming, grants, feeds and `verify` already existed. | Run its query here*: that gives newer rows than the source shows. Serve the old rows during the copy*: a read would be no prefix. Send only the difference*: a smaller feed, but the source is read whole all the same. |
| How to see a refresh that fired no event trigger | The `xmin` of its row in `pg_class`, which a concurrent refresh writes too (tested on 15 and 18). It takes the place of a table's entry in the publication. | Its file*: a concurrent refresh keeps that. |
| A grant or rename, which writes that row too | It keeps its rows if the announcing transaction wrote the row, and is compared in full meanwhile. | Copy it again*: `GRANT … ON ALL TABLES` would close every view. |
| How to lock it | A query with an unused `WITH` that names it. | `LOCK`*: refused. `SELECT … LIMIT 0`*: planning runs its owner's functions, and it fails on a view with no data. |
| Exclusions | Once the settings leave anything out, it is withheld until they spell out its name. | Follow its dependencies*: they tell what it would read now, and a view or function behind it may have been replaced since its last refresh. |
| Policies behind it | It is always restricted, for the same reason. So an upgrade shows nothing new to a user with `--all` and no role. | Restrict it only over a restricted table*. |

**What failed.** At first the row was judged only once no notice of the view was awaited. After a restart, receipts of notices that
were already read count as awaited for a moment, and `MaterializedViewTest` saw old rows then. Now a row whose writer has no receipt closes the view at once.

A review found that a view which is refreshed faster than it is copied kept a new copy of everything from ever being published. Never waiting for views was the
alternative, but then `up` would return before a small one could be read. So a view is awaited until a refresh overtakes it.
A view that Tidewater's role cannot reach also made `postgres install` refuse a database that 0.4.0 had accepted. It is now only left out.

**A refresh that a grant hid.** A receipt of the row's last writer said nothing of the writers before it, so old rows were served until the comparison ended.
Now each statement that writes the row tells which stamp it replaced, by its own snapshot, and only a notice that found the known stamp explains a new one. The old row's `xmax` shows a refresh that came in between.
Closing the view during every comparison* would also cover a refresh later in the grant's own transaction, but each `GRANT … ON ALL TABLES` would then fail reads.

**Cost.** A refresh costs a whole copy and an insert for each row in the feed. A view that is refreshed faster than it is copied never opens.
