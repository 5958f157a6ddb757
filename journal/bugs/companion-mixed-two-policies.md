# A statement of the companion read under two versions of a policy

**Found by** an independent tester (a model), in a record of clients' requests.

**How it showed.** During an `ALTER POLICY`, a join that has 500 rows under either version gave 0, with no error. It took about one in a hundred statements that fill a temporary table, while the policy changed every second.

**Cause.** Each scan took the newest rights. Only the fetching of rows compared them, and a write to a temporary table fetches none.

**Fix.** Each scan must give what it would under the rights with which its statement began. Otherwise the statement gets `42501`.

**Test.** `SourceRolesIT.aStatementOfTheCompanionReadsUnderOneVersionOfThePolicies`.
