# S1: the stream from a local PostgreSQL fell to 150 kB/s

**Found by** the search of 0.3.0, by models that read and ran it.

**How it showed.** With rows of about 1 kB, live views fell minutes behind and stayed there.

**Cause.** On loopback the stream's socket had a receive buffer of 32 kB, to make the kernel gather rows. Linux could settle on a window just under the sender's segment, and then sent one window for each probe.

**Fix.** `PacedSockets` is gone, and no code sets a receive buffer.

**Test.** `HardLogTest.theStreamsReceiveBufferIsLeftToTheKernel` asks `ss` for the buffer of the real stream's socket. With `PacedSockets` put back it failed, at 65,536 bytes.
It tests the cause, since the collapse itself depends on timing. The outside check `loopback-stream-collapses` passes.

**Cost.** One stream over loopback was up to twice as fast with pacing, while it did not collapse. The tests now need iproute2.

**Tried to break it.** Nothing beyond the outside check, which holds.
