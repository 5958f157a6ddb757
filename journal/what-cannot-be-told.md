# Wrong answers that nothing can tell

Each of these was weighed by reading, and stays a known issue. No option here was built.

## Missed entries through Iceberg

The first option was [built later](bugs/iceberg-feed-hid-its-gap.md), at the cost named here.

A read with a lower bound must fail if entries after it are gone, and a read without one must get what is kept. An engine applies its filter itself, and the files that `_position > last` selects are among those that no filter selects.

| option | why not |
|---|---|
| A file that stands for the missing positions, and fails when it is read | Every read without a bound would fail too, once anything has expired. Programs that follow 0.4.0's manual make those. |
| A row that marks the gap | Such reads would count it, and no existing reader knows it. |
| Iceberg's scan planning on the server, which sends the filter | PyIceberg 0.11 turns it on only for a whole catalog, so every table would take that route. In Java 1.12 a plain scan does not name its snapshot, so a moving catalog cannot tell which position the client holds. The filter also comes back as JSON without its types. It is the likeliest way, once those are mended. |

## Nulls that 0.4.0 stored

After a change of type, 0.4.0 merged older entries into files with the new column, as nulls. It stored neither that it had, nor the position of the change. Such a null has the same bytes as a true one.
Refusing every null in a column that was ever retyped would stop right readers of any such table for a whole retention. The entries expire within `changes.retention` of the upgrade.

## Edited text search files

Without the right to read files, capture can only ask a dictionary about given words. That [now shows](bugs/edited-dictionary-goes-unseen.md) a changed letter in `unaccent.rules`, but no added stop word or longer rule, since words cannot be listed.
Refusing text search whenever the files are unknown would refuse it on every managed server, where nobody can edit them.

## Positions after a return to a snapshot

If a machine goes back with its running processes or its clock, every byte and clock that Tidewater can read is as it was at that moment. Only a client has seen the lost positions. The same holds for the built-in source when its folders and the bucket are restored together: its positions are 1, 2, 3, so it cannot skip by the clock.
Skipping when the wall clock jumps ahead of the steady one was weighed too: the first commits after the return come before the clock is set. So this is a requirement, and the test that expected a volume's snapshot to be noticed is gone.
A reader's bound beyond the newest position is no proof either, since a reader of `applied` may take its bound from `live`.
