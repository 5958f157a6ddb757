# A process for shares that stands still holds up all large totals

**Found by** a model that was mending the code nearby.

**How it showed.** Only by reading. `ShareProcess` waited for a reply, and for room in the pipe, for as long as its child lived. One that was stopped would have held every place for shares.

**Fix.** A child that has not answered a share in two minutes is killed. The node runs that share itself, and starts another child for the next.

**Test.** None but the run below.

**Tried to break it.** On a real node the child got `SIGSTOP`. A total with a time-out of 2 s ended after 2.3 s, and one without gave the right answer after 120 s. The next took 0.2 s, and a new child was started.
