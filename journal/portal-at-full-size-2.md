# The portal at full size, with large work held back

## The questions

[The last runs](portal-at-full-size.md) passed no gate, and the model did not show why: it lacks the largest tenants, the peak's density and the network. So only the full size can answer these.

1. How long do the first indexes take, now that they are smaller and more uploads are open?
2. Once large work yields, pages are kept by column and masks last, at which load do tenants miss the gate? What do analysts and the largest tenants get, and are their answers right?
3. Do the answers a second stay level under overload? What do a killed, paused, cut-off or wiped query node, a killed committer and a killed leader of the source cost at the peak?
