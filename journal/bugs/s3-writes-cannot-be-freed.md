# S3: the application's writes could not be freed

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** With the bucket away, `up --set source.guard=off` and a higher `source.max_backlog` did nothing. And the guard of a mirror whose folder was lost refused writes while the new mirror said "Healthy".

**Cause.** Only a resume recorded the settings in the database, and it reads the metalog first. Nothing looked at other mirrors' slots.

**Fix.** `up` records the two settings before it touches the store, and so does a capture node as it starts (`LogBound.record`). `up`, `postgres check` and `status` name each other mirror's slot that nobody reads,
with the statement that drops it. Capture reports one that is past three quarters of its own bound, which makes `status` unhealthy (`OtherMirror`). That bound is read from the text of the other mirror's function, which is never run.

**Tests.** `GuardTest.theBoundCanBeRaisedAndLiftedWhileTheStoreIsAway` and `aForgottenMirrorThatStopsWritesIsNamed`; both failed without the fix. `PostgresIT` checks that `up` records the bound.
The outside checks `bound-cannot-be-lifted-while-store-is-away` and `forgotten-mirror-stops-writes` pass.

**Costs.** One more small query each second. Dropping a forgotten mirror's slot frees writes, but leaves its schema and triggers. Only `postgres uninstall` with its file removes those.

**Tried to break it.** A tester (a model) stopped the cluster, and had a role without rights fill the log past the bound, on 15 with the role demoted. Writes were refused until `up --set source.guard=off`, and the mirror was right. A store that is away was tried only by the outside check.
