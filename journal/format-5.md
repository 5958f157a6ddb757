# Format 5

## The problem

Four things need a change of the stored format: packed pages, strays, several sources, and the past of tables. Each change of format costs an ordered upgrade, and code that reads the older one for ever.
So all four share one number, and are designed together here. All are built, but [history](history.md) and [shards](shards.md) differ from the designs on this page, which were made by reading the code.

Until it is released, format 5 may change in place. Formats 1 to 4 each have a stored cluster that every build must open, and 0.5.1's was added for this.

## What is in it

| | where | an older bucket |
|---|---|---|
| [Packed pages](packed-pages.md), sorted by a hash of the tenant | A run says that it is packed, and names its dictionaries. | Its runs are read as they are, while apply builds them again. |
| Strays | A part of each child's index in the state, and a change that edits it. | Its runs are not vouched for, so readers search their links. |

## Several sources

[They are built](several-sources.md). An entry's payload goes on after the voided objects, and a watermark lists each source's own position. A mirror with one source has neither, so its payloads are those of format 4.
The first source's cursor stays where it was. Moving it into the list would be tidier, but then every entry would have two layouts, for no gain.

[Shards](shards.md) need only attributes. They share ordinary tables, whose keys end with the shard.

## Room for the past

This design was not built. [The past of tables](history.md) says what was, and why.

History needs, for each row that has gone, the positions at which it came and went. Neither is in the tables today: compaction drops `_position`, and a change that deletes rows has no position.

| option | cost | |
|---|---|---|
| A position for each deleted row, in the state | 8 bytes for each of 200,000 rows a second at the peak, in every node's heap until compaction. | No. |
| Keep the feed for 400 days, and replay it | A read of the past would deduplicate a year of changes. | No. |
| **Apply writes a small file of endings** for a table with history: file, row, position, time and cause, for the rows that a round deletes. The state names it beside the file's deletes. | One more range of a pack for each round, and only for such tables. | Yes. |

For such a table, compaction keeps `_position` and `_commit_time`, and moves each dead row with its ending into a **history file**. A truncation, a dropped partition or a new copy retires whole files, with one ending for all their rows.
The state then needs three more changes, whose tags follow those of strays: endings added, history file added and history file removed. A checkpoint gets one more section at its end, as it did in every earlier format.
A table's history begins at a position, which is an attribute, so an older bucket simply has none.

Tables of the mirror's own need no change of the logs. Their files are named in the `views/` chain, whose entries are JSON.

## Large values that an update leaves out

They need nothing in the format: [capture resolves them](copies-and-standbys.md#values-that-an-update-leaves-out-and-the-next-one-replaces).

## Upgrading

Query nodes go first, since they read both formats, then capture, then apply. An older apply node stops at capture's first entry of format 5, and `live` goes on meanwhile.

### A trial from 0.5.1

One run, of three query nodes that divide their tenants, two apply nodes, capture and PostgreSQL 15, all on three cores of a shared machine. The store's node stayed at 0.5.1.
Two pairs of tables had row security, each with 100,000 parents and 300,000 children: one with integers, and one with UUID keys and tenants of text. About 30 transactions a second inserted, changed, moved and deleted parents, and added children late or before their parents.
Each also stored PostgreSQL's own answers to four queries for the tenants that it touched. Readers of `live` and `applied` on every node compared with those at one position.

| | |
|---|---|
| Reads | 5,732, beside 13,077 transactions. None was wrong, and none had an earlier position than a read that had ended on any node. |
| Owners | Queries went to owners in both directions between the two releases. |
| Failures on a node that was not restarting | Six, all in one episode. While the second node started on the saturated cores, the first sent its clients away. The third was still of 0.5.1, which counts the machine's idle cores as its own, so it seemed to have room. That fits the log, and was not shown apart. |
| `applied` | It stood still from capture's restart until the older committer had stopped, about 100 s. An upgraded apply node does not take over from one that runs. `status` said to upgrade that node. |
| Indexes | All six were packed, with every run vouched for, within a minute of that. Until then query nodes keep no pages ahead of their queries. |
| `verify` | Equal, under traffic. |

Not tried: the built-in source, capture's standbys, several hosts, and tables large enough for the rebuild to take long.

### Older releases

An upgrade under traffic is now promised only from 0.5.1. That removed three rules by which query nodes held back while one of 0.2.0, 0.3.0 or 0.4.0 might be serving,
and the built-in source's search for nodes of 0.5.0. What older releases *stored* is still read.
