# Damage that apply meets stops all tables

**Found by** an independent tester (a model), who tried to break the naming of damaged files.

**How it showed.** With one damaged byte in a key column and an apply node that had lost its disk, `applied` stood still. `status` named neither file nor table.

**Cause.** Only query nodes report a damaged file under `suspects/`.

**Open.** No fix was tried, and it has no test.
