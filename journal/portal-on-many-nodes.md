# The portal on many nodes

## Questions for more machines

**1. What sets the commit p99 when the source has three machines?** It was 102 to 313 ms at full size, with stalls that nobody traced. On 32 cores three source nodes share one disk and no network,
and compete with the mirror for cores, so a run there cannot tell. The smallest cluster that can: three source machines, one for the writers, one each for apply and queries, and three small ones for the store.
