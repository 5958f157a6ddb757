# What one failed node cost

The targets are 250 ms for clients of other nodes, 2 s for a query node's own clients, and 2 s without writes. Bold figures miss them. No read failed, all 600 checked answers were right, and `verify` passed on a tenth of the keys.

This is one run of [a tenth of the full size](../docs/reference/benchmark.md#at-full-size) at 25,000 offered commits/s, on 16 virtual AMD EPYC machines: three source and three query nodes of 8 cores, two apply nodes, seven store nodes and the load generator.
The 200 analysts read through [HAProxy](../docs/guides/deployment.md#one-address-for-analysts). Writers list all source nodes and give up on a silent one after 2 s. Each fault hit the leader, or one query node, for 7 s, and the next came 14 s or more later.

```sh
tidewater bench --dir DIR --balancer HOST:5432 --patience 2s --training 20s --warm-up 80s --duration 9m --timeline faults.csv    # you cause the faults
```

| role | fault | longest time without a commit | worst second's staleness p99 | slowest dashboard that kept its connection | slowest that was moved |
|---|---|---|---|---|---|
| Source | killed | 0.8 s | 5.5 s | 69 ms | |
| | wiped | 1.0 s | 4.1 s | 208 ms | |
| | paused | **4.2 s** | 1.5 s | 41 ms | |
| | cut off; in one direction | **4.1 s; 4.2 s** | 1.6 s | 75; 111 ms | |
| | slow disk | 1.7 s | 1.7 s | 48 ms | |
| | lossy link | under 0.1 s | 4.5 s | 79 ms | |
| Store | killed; wiped | under 0.1 s | 3.1; 1.8 s | 75; 198 ms | |
| | paused | under 0.1 s | 2.3 s | 88 ms | |
| | cut off; in one direction | under 0.1 s | 1.6; 3.3 s | 109; 30 ms | |
| | slow disk; lossy link | under 0.1 s | 2.5; 1.6 s | 65; 60 ms | |
| Apply | killed; paused; cut off | under 0.1 s | 5.9; 3.1; 2.9 s | 69; 22; 68 ms | |
| Query | killed; wiped | under 0.1 s | 1.5; 1.8 s | 171; 186 ms | none; 0.6 s |
| | paused | under 0.1 s | 2.0 s | 204 ms | 0.7 s |
| | cut off; in one direction | under 0.1 s | 2.0; 2.2 s | **613**; 245 ms | 1.6; 0.7 s |
| | slow disk | under 0.1 s | 4.3 s | **2.7 s** | none |
| | lossy link | under 0.1 s | 1.6 s | **1.2 s** | none |

- A slow disk allowed 20 operations and 2 MiB a second, and a lossy link lost a tenth of what the node sent. The balancer kept such a query node, so those two rows include its own clients.
  This run is from before nodes [shed their clients](../docs/reference/cluster.md#a-slow-or-stopping-query-node). The journal has [later figures from one machine](slow-nodes.md).
- The killed query node had few clients or none, since the fault before had moved them. Connections do not move back by themselves.
- **A new source leader works off its queue slowly**, because these machines take only about 30,000 commits/s. The faults came faster than that, so commits waited up to 28 s, and the run missed its commit gates.
- The commits that were under way when the source's leader failed, one for each connection, got an error or lost their connection.
- A silent source leader has a successor after about 1.2 s. The rest of the 4.2 s is the writers' own time-out and reconnection.
- Without a balancer, a silent query node's clients wait out their own time-outs.

On one machine, `sudo ./tidewater bench failure --isolate` causes such faults by itself.
