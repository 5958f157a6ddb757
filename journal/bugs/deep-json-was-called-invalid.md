# Valid JSON of over 1,000 levels was called invalid

**Found by** a tester (a model) who tried [deep values](deep-json-in-a-shape.md).

**How it showed.** `json::jsonb` and `jsonb_strip_nulls` of a value 10,000 levels deep gave `22P02`. PostgreSQL answers, or gives `54001` once its stack is full.

**Cause.** `JsonText` took the parser's limit on depth for an error of syntax.

**Fix.** The limit gives `54001`, and the manual names it. It stays, since `jsonb` is brought into its normal form by a recursion that copies each level's text.

**Test.** `DifferentialTest.jsonThatIsTooDeepIsNotCalledInvalid`.

**Cost.** None. A deeper value of PostgreSQL's is still mirrored and read as text.

**A new tester (a model) tried the code at `94f2e61d`.** Ten operations at 1,000, 1,001 and 3,000 levels gave the source's answer or `54001`, and bad syntax still `22P02`. It changes no test.
