# Four more forms of unseen DDL gave wrong answers

**Found by** reading the [rules for hidden DDL](../hidden-ddl.md). Each takes `event_triggers = off` while capture is behind.

| how it showed | cause | fix |
|---|---|---|
| A view that was created and then replaced kept its first query. | The first look noted the query as seen before the view's notice had come. | A query counts as seen only once it has been held against that notice. |
| A partition's rows were served while it was detached, if its table was altered later. | With a notice on its way, only the set of partitions was compared. | Whoever attached one anew must have written a notice. |
| The new name of a table or view gave `42P01`, or a namesake. | Only a description brought it. | The look lists it as awaited (`NewNames`). |
| Without its trigger, a partition's `TRUNCATE` hid that it had been unlogged. | Any coming truncation explained a new file. | Only a recorded one does. |

**Tests.** In `HiddenDdlTest`. Each failed before, on PostgreSQL 15 and 18.

**Two more forms** were closed later, by one rule: what a partition's own records do not show is taken to have been hidden.

- Without its trigger, a truncation explained an unlogged load just after it. The catalog is the same either way. Now only a recorded truncation explains a file, and the trigger is there under `source.guard=off` too.
- Dropping or detaching a partition, or dropping its table, hid that it had been away. Each such statement now keeps who had attached it, and the table is closed until then if that is not the known transaction.

**Cost.** A partition that was too busy to get its trigger is closed after a `TRUNCATE`, until its table has been compared.
