# A starting member learns a floor before it votes

Raft assumes that a member remembers its votes and entries. Operators wipe disks and restore old ones, and a restored disk looks
current. In the design's prototype, two wiped Ratis peers elected a leader and lost 100 acknowledged entries (a prototype figure).

## Options

| option | why not, or why |
|---|---|
| Detect empty disks only. Ratis 3.3 does a little of this: some candidates ignore votes from empty logs. | It misses old disks, and candidates that know of no commit. |
| Rejoin under a new peer id, as the design proposed. | Each restart becomes two configuration changes, and the all-members case must first agree on which ids exist. Not built. |
| Stay silent until caught up with a fresh entry, also as proposed. | Safe, but when nobody can vouch it needs a second mechanism, to let the highest log lead before anyone has caught up. |
| **Fixed ids, and a floor.** | Chosen. One mechanism serves both cases. |

A floor is a term and a log position that bound all that the member may have forgotten. It comes from a fresh entry that a majority
commits without the member, or from the highest term and log among all members. Before it has one, a gate in front of Ratis refuses
every append and vote. After that, Ratis's term is raised to the floor's, and the gate passes a vote only for a candidate whose log
reaches the floor. Voting for such a candidate is as safe as voting after catching up. A candidate votes for itself where no gate sees
it, so each voter also asks for the candidate's floor.

A quorum check cannot stand in for the fresh entry. With five members, a candidate may hold the restarted member's forgotten vote, and
win a third vote after the check. The entry makes its log too short.

The design wanted new ids because Ratis remembers what a follower has acknowledged. That is safe, since those entries are all below
the floor. We replace that follower's sender when it reports a shorter log, which we thought it needed in order to catch up at all. It
does not: Ratis 3.3 steps back on the second refusal. The replacement stays because purging must know that the follower is behind.

`--accept-data-loss` forks history: an absent member may have applied entries that the group will now reuse the indexes of. The floor's
term therefore jumps to the next multiple of 2^20. A member whose log is from an earlier era, and was not weighed in that decision,
discards its state when it meets the new one.

Damage reduces to the same case. A log cut before its first bad record is just an old disk.

## Which test catches which missing rule

Each rule was removed in turn.

| rule removed | test that fails |
|---|---|
| Waiting for a floor | `twoWipedMembersWaitForTheOneThatHasTheLog`, `anOldDiskAndALaggardDoNotOutvoteTheOnlyCompleteLog` |
| The quorum round | `onlyAdmittedPeersThatKnowNoLaterTermConfirmALeader`. It was added because the older test passed without the round: Ratis had stepped down by then. It checks the round alone, so `aLeaderThatCanStillCommitConfirmsNothingWithoutAQuorumRound` checks that `confirm` waits for it. |
| Replacing the sender | None. See above. |

## Bugs

- **The one surviving disk could never lead.** Found by `allMembersRestartAtOnceOnAMixOfDisks`, seed 1. With a snapshot, the survivor
  knew of a commit, so Ratis ignored the votes of its two empty peers for ever. The simpler test had passed because it wrote too little
  for a snapshot. The gate now leaves the voter's log out of its reply.
- **A member that was cut off, and not restarted, would have kept its forked history.** Found by rereading: eras were compared only at
  admission. The gate now compares them on each append.
- **A crash while Ratis swaps snapshots leaves none,** beside a purged log, and the member would wait for ever for its first entry. Found
  by reading Ratis's source. It now counts as a damaged snapshot.

A later review of the code found four more. Each has a test that failed before its fix.

- **A lone source node could vouch for its own old disk.** With no floor to reach, it counted as caught up once elected, in the middle of
  replaying its log. The source takes entries applied after that moment for news, and old entries say that the history was checked. It
  could so have taken writes before comparing itself with the metalog. A lone member has now caught up only with an entry of its own term.
- **One flipped bit in a record's length cut a lone member's log in silence.** Ratis takes a length that points past the end of the file
  for a torn write, and starts without an error, so our repair never ran. We now scan the open segment first, and a record is torn only
  if no sound record follows it before the hole.
- **A cut log is not always just an old disk.** A snapshot's state is newer than its label. If the log is cut between the two and nobody
  else has those entries, new ones take their indexes, and are passed over as already applied. A snapshot's name now says how far its
  state reaches, and a member stops at an entry of a later term within that reach. A lone store node can [go on from the snapshot](changing-leaders.md#a-log-that-ends-within-its-snapshot).
- **A query could be answered from a restored state,** if its thread stalled between the quorum round and the lookup while the replica
  restarted. The leadership is now checked again after the lookup.

## The price

In a group of three, a restart is a failure until both others have answered. One node down and another restarting stops the group,
where plain Raft would go on. That is the cost of never trusting a disk.
