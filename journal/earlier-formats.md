# Earlier formats

Every release opens the buckets of formats 1 to 4. This is how they differ from [the stored format](../docs/internals/format.md) of today.

## Objects

A job's key has the format's own number in place of 5, or none. Keys under `tables/` lack the two hex digits.

Up to format 3, `pins/<log>/<node>/<lock>/<first>-<last>` kept those slots from cleanup, which now deletes it.

## Indexes

Before format 4 a definition has no leading zero, no order and no ancestors. Before format 5 none is by tenant.

Runs of formats 3 and 4 are read until apply has built them again from their files. Only a child's has labels, which are unmixed codes, and it starts with one zero.
Their pages are Parquet files, in format 4 without the standard footer, and their directory is a list of those (`table/index/PageDirectory`). Four or more pages of one value may be stored column by column, as a **band** (`table/index/Band`).

## Checkpoints

A checkpoint has the database's after all that format 1 has, then each table's indexes, from format 3 each feed's pages, and from format 4 each feed's missing entry and successions, and the vacated names, each with the commit that gave it up. Then come each feed's gaps and the commit after which its table was closed, and for each vacated name whether its table may have gone on changing. Release 0.5.0 leaves those out, and all before a missing entry is then one gap. Format 5 adds each index's strays, and ends with the position up to which each feed's entries are from earlier formats. Format 1 has neither the zero nor attributes.

## Attributes

Up to format 3, `roles.ROLE` has JSON: the role that its sessions start as, and the schemas that it may use among those that `roles.` lists as not open to all. `routines.NAME` then has functions too.

Format 3 has `former.cast` and `former.size` in place of `former.from` and `former.to`: `SAME`, `PADDED` to `size` characters, a `NUMBER` with `size` digits after the point, `MIDNIGHT`, `INSTANT` or `WALL_CLOCK`. Its former id is 65,536 less.

Before format 5, the commit of `clock_falls.POSITION` is dated at the first time, and the middle one is that of the commit before it.

Release 0.3.0 wrote no `description.whole`, so without it the topic `roles` counts as `true`.

Format 4 brought successions, the functions that a view or generated column `calls`, and these: `session.equipment.*`, `zones.rules`, `zones.server`, `access.role.OID`, `functions.OID`, `partitions.OID`, `domain_types."SCHEMA"."NAME"`, `changed_domains.XID.KEY`, `unmirrored."SCHEMA"."NAME"`, `sequences.OID`, `types."SCHEMA"."NAME"`, `catalog`, `materialized`, `naming`, `lost_log.history`.

## Users

`as_source` and `unrestricted` came with the users' format 3. Format 1 has only `all_tables` and `table_ids`, which hold for tables and feeds alike.

## Parquet

A `numeric` of over 18 digits takes 16 bytes. In files of 0.5.0 and earlier the key leads a layout by column, and the footer has no checksum. All files of format 1 are laid out group by group.

Decimals of 19 to 35 digits that 0.2.0 stored take 16 bytes, more than Iceberg's specification allows, until their files are compacted.

## Feeds

Releases up to 0.5.0 kept no record of the fields that composite types lost. So once an upgraded capture node has described a table, a composite's values from before the upgrade get `22000` if its type has ever lost a field, if the column took another type under those releases, or if the upgrade began with a new copy, as after an uninstall. Under `tidewater.as_of` a position before the upgrade, so does the feed's whole column, also if it has since been retyped, copied again or dropped.
If 0.4.0 or earlier saw a change of type and showed null for it, the entries before it get `22000`. So does any null in that column from before the upgrade to format 5, since it may stand for a lost value.

A feed from 0.4.0 or earlier does not record whether entries had expired. Until more expire, `_position > 0` gets what it has, and any other bound before `oldest_position - 1` fails.
