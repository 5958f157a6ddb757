# Two tests assumed a quick machine

**Found by** a model, by reading. Neither was seen to fail by chance.

| test | what it assumed | now |
|---|---|---|
| `SpansTest.aShapeThatComesToBeAskedOftenTakesItsRowsBack` | That it could run over eight queries a second by the wall clock. | Its clock shows only the time that it skips. Its batch has no DDL or truncation, so only the rate can rebuild the shape. It fails if the shape never asks for its rows. |
| `RowSearchTest.norDoTheWaitsOfManyCommits` | That a batch ends among its commits. None need, if the first lookup spends all the time for indexing. | It checks that the metalog reaches from before them to after them. The upper bound is the same, and it fails without `IndexingBudget`. |
