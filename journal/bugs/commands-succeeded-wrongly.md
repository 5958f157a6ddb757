# A revocation did nothing, and a setting made the cluster's file unreadable

**Found by** an independent tester (a model), on the operator's commands.

| command | cause | fix |
|---|---|---|
| `user revoke ann --schema sales --unrestricted` exited 0, and she still read every tenant's rows. | Only tables given by name were taken out. | It takes out that schema's tables, and refuses an unknown schema. |
| After `up --set 'source.allow_tables="Invoices"'`, no command could read the file. | The writer did not refuse what the reader does. | It refuses such a value before it writes. |

**Tests.** `GrantOptionsTest.revokingUnrestrictedFromASchemaClosesItsTablesRows` and `ConfigFileTest.writesNothingThatItWouldNotReadBack` fail without the fixes. They cost nothing.
