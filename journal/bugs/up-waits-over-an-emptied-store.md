# `up` fails only after three minutes over an emptied built-in store

**Open. Found by** a recorded run of an operator's steps (a model), and repeated on a cluster with PostgreSQL: it exited with 1 after 201 s.

**How it shows.** Capture refuses the empty store, as it should, and `up` prints that and the remedy while it waits. With the built-in source, `up` succeeded in 18 to 34 s.

**Cause.** `Preflight` cannot ask a built-in store, which is not yet running. Afterwards `up` takes capture's refusal for any other problem, and waits out `Standstill.LIMIT`.

**Not built.** `up` could end as soon as capture reports it. But the remedy is to drop the slot and run `up`, which could then meet the report before capture has tried again. It has no test, since one would take those minutes.
