# A moving catalog refuses an engine that loads its tables slowly

**Open. Found by** an independent tester (a model), in a recorded run, and again in the last one.

**How it shows.** Under steady writes, PyIceberg loaded two tables a second or two apart and then scanned them. Five of six tries got `PositionMoved` in one run, and all six in another. No answer mixed positions.

**Cause,** by reading. The catalog moves on at the second load, and then refuses the first table's files.

**No fix was tried,** and it has no test.
