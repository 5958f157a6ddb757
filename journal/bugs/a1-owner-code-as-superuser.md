# A1: a table's owner ran code as the installing role

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** An owner wrote the name of an index on an expression into the comment of their table's guard. The event trigger then ran `REPLICA IDENTITY USING INDEX` as the definer, and
PostgreSQL computed the expression before it refused the index.

**Cause.** The comment was believed. The review that followed asked of every input who can write it, and found more of the kind.

| input | who could write it | what followed | now |
|---|---|---|---|
| The guard's comment, as an index's name | The table's owner | Code ran as the definer. | Only an index that can be an identity is taken. |
| The same, as JSON | The table's owner | By reading: text that does not parse failed others' DDL, and capture. | What is no note is passed over. |
| The database's `search_path` | The database's owner | Their `<>` ran as the mirror's role, in the connection that reads the server's defaults. | That query uses no operator. |
| A schema or publication under the mirror's name | A role with `CREATE` on the database, after `uninstall` | Its functions ran at the next `install`. | Every connection first checks their owner. |
| Default privileges | Whoever had set them for the installing role | Others could put triggers on `commit_hook`, use `on_commit`, create in the schema and read the prefix. | Each start takes back every grant but six. |
| `commit_hook` | `pg_write_all_data` | It could have tables announced. | A trigger refuses it. |
| Three advisory locks | Any role | View DDL, the publishing of new tables and capture's start waited for good. | They are locks on the schema's own relations, in modes that need a privilege. |
| A comment or view of over 20 MB | Its owner | Capture could not parse the notice, and stopped for good. | One past 1 MB is left out. |
| A comment or view with no form in UTF-8, as `SQL_ASCII` allows | Its owner | Capture stopped, or the `CREATE VIEW` failed. | It is left out (`UnusualDatabasesTest`). |
| Temporary collations | Any role | By reading: capture examined each on all of Unicode, between two ticks. | They do not count. This has no test. |

**Tests.** `OtherRolesTest`, on 15 and 18. The comment is tried with the mirror's role a superuser and not. Each case failed on the former functions, except
`aStatementOnOnesOwnTableTakesNoOtherOutOfThePublication`, which guards [P5](p5-ordinary-migrations-fail.md)'s fix. `UpgradeTest.theInstallationOfTheThirdReleaseIsMendedWithoutACopy` starts from 0.3.0's script.

**Read, and found sound.** `on_ddl` qualifies every name, and the other definers set their path. No value of a user's type reaches a JSON cast. `views.sql` and `ViewWatch` only print and look up.
The search of a statement's text acts only on tables that its author may alter.

**Left.** Any role can hold a weak lock on a table that it may not use, with `PREPARE`, and so hold up DDL on it, Tidewater's too. That is PostgreSQL's. It also lets a role delay the re-describing of views,
and the moment at which a changed exclusion is in force. A member of `pg_maintain` can empty the view that holds the prefix, which costs a new copy.

The outside check `owner-code-as-superuser` holds.

**Tried to break it.** A tester (a model) put an owner's function into a partition key, a domain's check, casts to `text` and `json`, a generated column, an index, statistics, a policy and a view. On 18, with the mirror's role a superuser,
it never ran as another role through `up`, DDL, `verify`, `postgres check`, a restart and `uninstall`. The test of the oversized view is stricter than it was: it could pass with no view at all.
