# Starved nodes never connected to each other

**Found by** a tester (a model) who looked for the cause of "Waited in vain until all nodes serve".

**How it showed.** With a cold JVM on a third of a core, three of three store tests failed to start. All nodes stayed in term 0, and calls to peers timed out while still connecting.

**Cause.** `PeerChannels` abandons a connection that has been silent for 3 s, so that TCP's back-off does not prolong a partition. That also ended TLS handshakes that took longer, and began others.

**Fix.** Until a peer has answered once, the wait doubles, up to 12 s. After that it is 3 s, as before.

**Test.** `PeerChannelsTest`, whose relay holds each connection for 5 s. It fails without the fix. Beside a busy loop on their one core, the three store tests all passed with it and all failed without, in one run each.

**Cost.** A node that starts while it is cut off may take some seconds longer to notice that the partition has healed.

**Tried to break it.** A store node and a source node were started while cut off from their groups, for 14 s and for 33 s. Both served within 6.4 s and 2.2 s of the cure. A starved machine was not tried.
