# What a page's panels share

## The problem

[At full size](portal-at-full-size-2.md), a tenant's row cost 127 ns, and the gate needs a factor of two to three. A page's nine panels come together, and each opened and masked the same pages.

**The scans now take a quarter less, which is about a twelfth of a node.** They were a third of it, so no change to them alone could have closed the gap.

## How it was measured

`--model 128`, with apply patched to leave the full size's runs: 14 of each parent and 22 of line items. We recorded the scans of 7,100 statements from a running node, for ranks 228 and up, and then stopped apply with 22 s pending.
One thread replayed them through two or three builds in one process, taking turns every 180 statements, and compared the counts of rows. The harness is not kept.

The machine had a load of 100 to 280, so a pass took 420 to 800 µs a statement. The ratios of two builds held within about 2%. The collector's time is not in them.
The model has a 260th of the deletes and of the tail, so it understates cache misses. About a tenth of the replay scanned files without runs, which a node that follows its tail does not.

| change | processor time, against the build before | garbage for a statement | |
|---|---|---|---|
| At first | | 138 kB | |
| A block's mask is kept for the other queries at that position | 0.82 to 0.84 | 5 kB more | Taken |
| So are the verified bytes of pages and chunks up to 32 kB | 0.95 to 0.99 | 43 kB more | Taken |
| Both, with the vector loops that the two rows above lacked | **0.72 to 0.78** of the first | 183 kB | |
| A block of which most rows are chosen is unpacked whole | 0.97 to 0.99 | | Taken |
| A shared chunk is verified once, and a label's pages take one search | 0.96 to 0.99 | | Taken |
| Chunks up to 128 kB, and tenants four times as large, share bytes | 0.97 to 1.03 | 9 kB more | Dropped |
| Parents' keys are sought in the tail 128 at a time | 0.99 to 1.03 | | Dropped |
| A loop of its own for remembered codes | No change in its share | | Dropped |
| Blocks between a few keys are skipped, and a sieve is reached in fewer steps | 0.96 to 1.06 | | Taken, for the full size |
| All, against the first | **0.72 to 0.79** | 184 kB | |

Two whole nodes of one build, given the same pages in turn, differed by up to 4%. The first two changes gave 0.94 to 0.96 there, on nodes that were too idle to say more.

## The choices

| question | chosen | why not the other |
|---|---|---|
| For how long a mask holds | One position, and one view of the index | A tenant comes back after 90 s. Bringing a mask forward over that time takes a look for each row, as making it does. |
| Which rows it has | All of the tenant's in the block, unless a query chooses under a quarter | Panels differ in their filters, so a mask of the chosen rows would seldom serve another. |
| What leaves first | The older half of 8 MB of masks, or of 16 MB of bytes, however often it was used | More would only give the collector more to copy. A ring outside the heap needs pins, or a slow reader could be given another page. |
| Sharing the parents' keys | Not built | Their filters differ too, and making the keys is 2% of the scans. |
| Reading parents once | They already are, up to 262,144 rows | A larger tenant's second pass now finds its masks. |
| Fewer runs | Not done | Finding and opening pages is about 5% of a node, and halving the parents' runs would save under 2% (computed). |

Three faults were put into the masks' key in turn, and the tests caught each: no position, the version in its place, and no block.

## What stands in the way

These are shares of two whole nodes at full size, at 7,500 and 12,500 queries a second, with the first two changes and 2 MB for masks.

| | share | |
|---|---|---|
| Masks | 7.9% | **No less than before, as far as two runs can tell.** Sharing spares the looks that the processor had cached anyway. Over half is in streamed scans, such as those of line items, which under two panels of nine read. |
| Reading and verifying pages | 6.6% | Two thirds of that is the system's call. |
| Unpacking | 2.4% | |
| Seeking parents' keys in the tail | 1.0% | |
| Looking again for rewritten parents | 0.7% | Their few keys now rule out most blocks. |

A small tenant's line items lie in another file for nearly every parent, and the way to that file's sieve took four cache misses in a row. It now takes two. A loop over 4,500 cold sieves went from 68 to 99 ns a look to 53 to 89.
Masks lasted only about 50 ms there (computed), and so got four times the room. Neither was measured at that size.
