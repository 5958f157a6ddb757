# U8: a peer that hangs up is logged as "A split is damaged"

**Found by** the search of 0.3.0, by models that read and ran it.

**Cause.** `RemoteWorker` read up to a message's length and decoded whatever had come. A peer hangs up as a matter of course, when another node finishes its share first.

**Fix.** A short message is an end of file, like any other broken connection.

**Test.** `RemoteWorkerTest`. It failed without the fix.

**Tried to break it.** Only by reading: both directions use the one `read`, and a short length or body is an end of file. No peer was cut off on a real cluster.
