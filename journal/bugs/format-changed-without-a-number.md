# The stored format changed without a new number

**Found by** a model that was mending the code nearby.

**How it showed.** By reading. The work that followed 0.3.0 added feed pages, two kinds of change, hashed object names and shorter decimals, and still wrote format 2. A node of 0.3.0 would have taken such entries for damage, or read a checkpoint without its feed's pages.

**Cause.** That work was begun before 0.3.0 counted as released.

**Fix.** Entries are written in format 3, which 0.3.0 refuses with "Upgrade Tidewater".

**Test.** `StoredReleaseIT` opens a cluster that 0.3.0 stored, and checks that a newer format is refused.

**Cost.** As in the last upgrade, `applied` stands still from capture's upgrade until apply's.
