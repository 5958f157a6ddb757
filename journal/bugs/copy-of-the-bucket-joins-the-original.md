# A query node on a copy of the bucket joined the original's ordering of reads

**Cause.** The copy's list of members names the original's nodes, and the key is the same. So the two exchanged memberships and log entries.

| option | |
|---|---|
| An id in the bucket | A copy has it too. |
| Comparing the store's addresses | Machines may reach one bucket by different addresses, and would then refuse each other. |
| A new field in the first message | 0.5.1 fails on unknown fields, which would stop a rolling upgrade. |
| **Addresses first, then a probe** | The caller offers digests of its addresses in the TLS handshake, which older nodes ignore. Only if none matches, it writes an object and asks whether the other finds it. |

The copy's nodes then wait for members that never answer them. `forget-query-nodes` counts a node of another bucket as gone.

**Test.** `LinkedPeersTest`.

**Left.** A node of 0.5.1 neither checks nor is checked.
