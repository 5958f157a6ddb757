# The portal at full size, on pages

## The questions

One machine cannot answer these, since [the model](where-the-time-goes.md#what-the-model-does-not-show) has a 37th of the commits, no large tenants and no network.

1. **On 102 cores, with a twentieth of the rows:** do three source machines take 25,000 commits a second, and if not, what stops them? What does it cost a query node to follow all of them? Do `up` and `bench` work across machines?
2. **At full size:** how long do the first indexes and the warming take? At which load do tenants miss the gate, beside the peak's writes, analysts and the largest tenants, and what do they then wait for?
