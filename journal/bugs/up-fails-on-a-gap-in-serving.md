# `up` failed when a node stopped serving for a moment

**Found by** a tester (a model) who upgraded from 0.2.0, and saw it once.

**How it showed.** `up` exited 1 with "No capture node serves any more", while capture went on.

**Cause.** Once all nodes had served, `up` asked them for their positions, and gave up at the first status in which none of a role served. Capture does not serve during a new copy or description, and a slow reply counts the same. Which of those the tester met is not known.

**Fix.** That step waits for the nodes to serve as the first does, with the same three minutes of patience.

**Test.** `PostgresIT.mirrorsPgbenchIntoMinio` begins that step while capture is stopped, and then starts capture.

**Cost.** If a node dies in that step, `up` says so only after three minutes.

**Tried to break it.** By reading, the last step now waits for every node, so one dead query node fails `up` after three minutes.
