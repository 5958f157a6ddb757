# `user grant` followed a stale name that only one table had

**Found by** reading the fix in [grant-reached-a-namesake.md](grant-reached-a-namesake.md), and then shown on a cluster.

**How it showed.** `a` and `b` swapped names, PostgreSQL crashed with that unread, and locks kept capture from describing either. `user grant ana a` exited 0, and she could then read `b`. Two views did the same.

**Cause.** Both kept their old names, so no name was there twice.

**Fix.** Such a table is being copied again, and such a view gives `55000`. `user add`, `grant` and `revoke` wait 10 s for that to end, and then refuse the name (`NameDoubts`).

**Tests.** `GrantOptionsTest.aNameInDoubtIsRefused` and `aDoubtThatEndsWithARenameLeadsToTheNewHolderOfTheName`. The crash itself was rerun by hand.

**Cost.** A query node cannot tell why a table is copied again, so its name is refused during any such copy. A first copy, `--schema` and `--all` are not affected.
