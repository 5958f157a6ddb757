# Four more forms of unseen DDL gave wrong answers

**Found by** reading the [rules for hidden DDL](../hidden-ddl.md). Each takes `event_triggers = off` while capture is behind.

| how it showed | cause | fix |
|---|---|---|
| A view that was created and then replaced kept its first query. | The first look noted the query as seen before the view's notice had come. | A query counts as seen only once it has been held against that notice. |
| A partition's rows were served while it was detached, if its table was altered later. | With a notice on its way, only the set of partitions was compared. | Whoever attached one anew must have written a notice. |
| The new name of a table or view gave `42P01`, or a namesake. | Only a description brought it. | The look lists it as awaited (`NewNames`). |
| Without its trigger, a partition's `TRUNCATE` hid that it had been unlogged. | Any coming truncation explained a new file. | Only a recorded one does. |

**Tests.** In `HiddenDdlTest`. Each failed before, on PostgreSQL 15 and 18.

**Cost.** Under `source.guard=off`, a table whose partition has no column such as `text` is closed from the look that sees its truncation until that commit.

**Still open,** each with a test that is marked as a known bug:

- Without the trigger, a truncation explains an unlogged load just after it. The catalog is the same either way, so the only cure is to close the table for a whole comparison at each ordinary truncation. That was not built.
- Dropping a partition hides that it was away. The statement would have to keep who had attached it, as it keeps the files.
