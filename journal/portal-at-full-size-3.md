# The portal at full size, for the release

## The questions

[The last runs](portal-at-full-size-2.md) passed no gate, and three of five collapsed on cold nodes. The model lacks the largest tenants, the peak's density, the network and the deletes of 20 billion rows. So only the full size can answer these.

1. Do eight empty query nodes now warm without a collapse, and how soon?
2. With cheaper scans and a share for large work, at which load do tenants miss the gate, and what do analysts and the largest tenants get?
3. Do sixteen query nodes serve 1.8 times as many, and does any query fail while they join and leave? What do a restart of all in turn and overload cost?
