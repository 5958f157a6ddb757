# Query nodes divide the tenants

## The problem

Every query node held and followed every tenant, so six nodes served three times what one did. At full size the tenants outside the largest
hundred take about 130 GB, and a node has 21 GB of disk. A miss costs a request to the store, whose p99 alone is over the target of 100 ms.

## What goes to the owner

| option | for | against |
|---|---|---|
| The client's connection, by a balancer that knows tenants. Not built. | No hop | A pool's connection serves many tenants. |
| The statement, run in a session of the same user there. Not built. | Little code | The owner would go by its own users, policies and defaults, which may be older or newer. |
| The statement's text, with the asking node's meaning | The owner picks its own parameters | It is lexed twice, and can take kilobytes. |
| **The digest of the plan's definition, and the run's values** | About 100 bytes, and no text is read twice | A cache of definitions, and a second round trip when it misses |
| The scans' rows, computed by the asking node. Not built. | Needs no plan | A megabyte for a mean tenant, where its answer has a few hundred bytes |

The definition names the asking node's record of access by its digest, and an owner that has another is sent the record. Declining instead would have
sent seven queries in eight to a cold node for up to a second after each change of a grant.

## The hop's cost

The roofline is two writes and two reads of a socket with their TLS, at about 5 µs each, six wake-ups at about 5 µs, and a second binding of about 10 µs:
60 µs, or 1% of the 6 ms that a node has for a query. That is an estimate. The round trip overlaps the round that confirms the position.

`OwnerHopBenchmark`, at 1,500 queries a second on a shared machine at a load of 55 to 60. Each figure is both nodes' CPU time for a query in µs, in four alternating rounds.

| | rounds | mean |
|---|---|---|
| Computed by the asking node | 440, 383, 365, 378 | 392 |
| **By the owner, from a digest** | 660, 688, 680, 637 | 666 |
| By the owner, from the text | 657, 775, 627, 658 | 679 |
| From a digest, with each sender writing to the socket itself | 667, 713, 635, 804 | 705 |

So the hop took 275 µs there, about half of it on the links' threads. That is 4.5 times the roofline, and was not measured on a quiet machine. The differences between the
rivals are within the noise. Both are in `b770bc4a`, and the next commit removes them. The digest stayed for its bytes. The writing thread stayed because no session then waits for a peer that is cut off.

## Caches add up

One cluster with 8M rows of lived-in history, S3's latency and no writes, on the same machine at a load of 120 to 270. Each node had `query.memory_cache = 40MB` and `query.disk_cache = 8MB`, with no shapes and no reused answers.
pgbench offered 500 joins of shipments and line items a second, for evenly drawn tenants, spread over all nodes. Each row is one run of 15 s. Trust the counts more than the times.

| tenants | nodes | passed on | slices loaded for a query | store requests for a query | p50, p90, p99 in ms |
|---|---|---|---|---|---|
| 7,000, which nearly fit four nodes | 1 | | 1.30 | 2.78 | It answered only half the rate. |
| | 2 | 51% | 0.63 | 1.14 | 3.0, 68, 115 |
| | 4 | 75% | 0.13 | 0.29 | 3.8, 15, 102 |
| 2,000, which fit two | 1 | | 0.81 | 0.69 | 2.2, 61, 108 |
| | 2 | 50% | 0.017 | 0.047 | 2.0, 6.1, 43 |
| | 4 | 75% | 0.012 | 0.035 | 5.3, 13, 52 |
| | 4, with `query.divide_tenants = never` | | 0.86 | 0.74 | 11, 75, 149 |

## When to pass a query on

| option | |
|---|---|
| Always | Costs the hop where every node holds everything: 392 µs become 666. It remains as a setting. |
| Never | See the last row above. It remains as a setting. |
| Only if this node does not hold the tenant. Not built. | It feeds itself: after a hedge or an outage a node would keep the tenant for good, and follow its writes. |
| **Once the tenants' tables exceed a quarter of the memory cache** | It follows from metadata, so all nodes decide alike. The quarter is an estimate. |

## Faults

Four nodes with 200 MB of each cache, 2,000 tenants and 500 queries a second, at a load of about 110. Clients used only two nodes that did not fail. Second owners were cold.

| | worst p99 of 5 s |
|---|---|
| No fault | 64 ms |
| An owner is paused for 8 s | 139 ms |
| It is killed | 66 ms |
| It starts again, and takes 10,000 tenants over in about 25 s | 55 ms |
| Another is stopped | 13 ms |

An earlier run at a load of 225 had 380 ms with no fault while it was still loading ahead, and 1.3 s around the end of the pause. A healthy node also sent its clients away. Neither was traced.

## What went wrong

- Tenants' costs were kept by hash alone, so small tenants were taken for the large one that shared their place.
- A pause of 50 ms made a second owner repeat a long query to its end. It is now stopped once the first answers probes again.
- A node with a shape of all tenants kept small runs too, which then passed the shape by and loaded every tenant there.
- Loading ahead ended before a child table had runs, which left the p99 at one request to the store. Each newly built index now starts another pass.

## Open

- Eight nodes against one, and the five panels with divided tenants, were not measured.
- A tenant that is cold at its owner looks late, and its hedge finds the second owner cold too. With 100,000 tenants on 8M rows, 2% of the passed queries were hedged.
- A search by a unique indexed column is passed on like a tenant's, and gains nothing.
- Cancel requests, the activity views and the warm-up keep a connection for each exchange. They are rare, and a node of 0.4.0 understands the first and the last.

## An independent try

A tester (a model) used two query nodes, mostly over PostgreSQL 18 and briefly over 15.

| what | result |
|---|---|
| 11,000 generated statements, each sent to both nodes and the source: 15 settings, roles, JSON claims, text and binary parameters, temporary tables, `applied`, and changing policies, grants, views and columns. Tenants were integers, UUIDs and text. | The two nodes never differed, in rows or in errors. |
| 34,000 reads beside commits and DDL, some from shapes | One answer for each position, and none went backward. |
| Time-outs, a role's time-out, cancelling, a revoked grant, a removed user | The same on both nodes. |

Both nodes differed from the source in four rare forms:

- `current_setting` of a missing or malformed value fails even where no row needs it, as in a `CASE`.
- It sees a `set_config` of the same statement in plans where PostgreSQL's does not.
- `current_schemas` omits a `pg_temp` that the search path names.
- A missing privilege is reported before a malformed parameter.

**Loading ahead fed overloads.** At 2 billion rows, each flap of the serving nodes began a pass with the absent node's tenants, and six nodes never recovered from loading new second copies at 140 to 230 MB/s.
Now an absent node counts for 30 s more. Waiting for the whole set to last would have let one flapping node hide another's end. Loading pauses while light queries wait; heavy ones are ignored, since they queue on an idle node too.
All but the first pass over a node's own tenants goes at 50 tenants a second, an eighth of the measured 400. These rules have tests, but the tester did not measure them at size.

`TenantOwnersIT` rightly turns shapes off. A run's size is judged partly by its time, so on a busy machine the asking node may keep all runs for its own shape. `TenantOwnersTest` makes an owner answer `POSITION_PASSED`.
