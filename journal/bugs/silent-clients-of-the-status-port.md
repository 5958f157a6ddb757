# Silent connections to a node's HTTP port each held a thread for good

**Found by** a tester (a model) who read the fix of A7.

**How it showed.** 3,000 connections sent half a request to a store node. After 100 s it still had 3,100 threads, 3,200 open files and 370 MB more memory.
It went on answering, but nothing bounded that, and a node ends at its limit on threads. No password is needed.

**Cause.** As in A7, the JDK's server reads a request on the handler's thread, with no deadline. This pool had no bound either.

**Fix.** The catalog's rule is now `ClientWaits`, and both ports use it. Here a client has 30 s to send its request and 30 s to take the reply, and beyond 128 waiting clients the longest wait ends.

**Test.** `AdminServerTest`, with half a head and half a body. Both fail without the fix. The case above was run again after it.

**Cost.** None.

**Tried to break it.** 450 clients sent an apply node half a head, half a body or nothing. Its threads rose by 145, `status` stayed healthy, and after 43 s all had been hung up on. TLS was not tried.
