# A snapshot is labelled older than its state

Capture reads the source's Raft log, so every replica that can lead must hold the log back to what capture has published, even a replica
that caught up from a snapshot. Raft sends such a replica only the entries after the snapshot.

| option | why not, or why |
|---|---|
| A second log for capture | Writes the source's 70 MB/s twice. |
| Put the held segments into the snapshot | Needs a second way to read entries, and a snapshot as large as the backlog. |
| **Label the snapshot with an index below the hold** | Chosen. Ratis then sends the held log as ordinary entries. The state says which entry it really reached, and earlier ones are not applied again. |

Only the last was built. It also lets a snapshot be written in the background, since it need not match its label. Every start restores
the last snapshot and replays the log, so a state machine needs no log of its own, and is never ahead of what its disk can prove.

The log is purged to the snapshot before the last, so a short absence needs no snapshot. A follower that answers and is behind holds off both
snapshots and purging, or it could chase them for ever. One that is silent for 10 s does not.

Ratis deletes purged segments on the thread that syncs new entries. Deleting one 16 MB segment took 3 ms here, so a 256 MB purge would hold
commits for about 50 ms, every 4 s at peak. It is now done a segment or so at a time. The machine was too busy to measure the gain.
