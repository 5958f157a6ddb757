# A parameter of 9 kB ran past its time-out

**Found by** an independent tester (a model), on limits.

**How it showed.** An array of 1,000 numerics such as `1e131000` kept a core busy for over 18 s after its time-out and a cancel request.

**Cause.** Each was multiplied out and printed, outside any `Work`, just to learn its size.

**Fix.** The zeros are appended instead. The protocol's server runs each statement and each piece of `COPY` as `Work`, also at the built-in source. Arrays charge each element, and a value that grows as it is decoded stays charged.

**Test.** `SessionLimitsTest.aParameterIsCountedAsItsExponentsAreWrittenOut`.
