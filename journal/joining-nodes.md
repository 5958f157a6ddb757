# Nodes that join with no line in the file

**Problem.** Adding a node meant editing a file on every machine, which no autoscaler does. Query nodes already learnt of each other when called, but `status`, `env` and the guards against restored buckets went by the file.
Apply nodes call nobody, so nothing knew of them.

| where joined nodes are listed | |
|---|---|
| In the query nodes, by gossip | It leaves out apply nodes, and fails once the listed nodes have gone. |
| One object for each, deleted as it stops | A machine that is simply removed stays for ever, and costs each `status` its time-out. |
| **One object for each, renewed every 10 s, with the time in its key** | One listing shows who lives. It costs a joined node two writes in 10 s, and each query node and capture a listing in 3 s. |

The list is only a hint of whom to call. [The order of reads](three-of-five.md) has its own members, and apply its own log.

- **A silent joined node is no problem in `status`.** It is left out, since it is free to go. The price is that a paused one vanishes too.
- **A copy of the bucket has the original's entries.** One counts only if its node has an address of the store in common with the reader, or has been seen to renew it. A node's report also names its `store.url`, so a drill whose file still lists the original's nodes takes no position from them.
  If only the endpoint differs, those listed nodes still count for `status` and for that guard. [Their calls are refused either way.](bugs/copy-of-the-bucket-joins-the-original.md)
- **Commands ask a listed node for the list,** and the store only if none answers. The first version asked the store and waited 3 s, and on a busy machine its client had not even started by then.

## What going back showed

Both were found by reading.

- **Buckets were dealt among all nodes ever met.** After 16 nodes had become 8, the absent ones' buckets went by the plain hash, and a restarted node disagreed with the others for good. A node that has been gone for 55 s is now forgotten, just before heirs begin to fetch.
- **A query node that was left alone looked at the store for every read, for good,** so that another could replace it. It now stops once the cluster has no other. Whoever would replace it needs the same place in the log, so a wrong belief costs only that replacement.
  In 1,500 seeds of the simulation where nodes believed this half of the time, no read went back.

## Watching

Each report read all of `/proc` twice to find the node's children, which was 6 to 19% of a node while `up` polled it. A node now remembers the processes that it starts.

**Tested** by `TenantOwnersIT`: two query nodes become four and two again under checked traffic, and a joined apply node takes the lead and is killed. Going from 8 to 16, and what 16 serve, has not been run.
