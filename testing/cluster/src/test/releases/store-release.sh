#!/usr/bin/env bash
# Stores a small stopped cluster of this release, which StoredReleaseIT makes every later release open.
# Its secrets protect nothing. Usage: store-release.sh VERSION
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
dir=$(mktemp -d)
tidewater() { "$here/../../../../../tidewater" "$@" --dir "$dir"; }
trap 'tidewater down; rm -rf "$dir"' EXIT

tidewater up --store-nodes 1 --source-nodes 1 --apply-nodes 1 --query-nodes 1 --store-latency none --set apply.interval=1s
eval "$(tidewater env)"
sql() { psql -XAtq -v ON_ERROR_STOP=1 "$1"; }
sql "$TIDEWATER_SOURCE_URL" <<'SQL'
CREATE TABLE kinds (id uuid PRIMARY KEY, b boolean, s smallint, r real, n numeric(30,4), y bytea, d date, z timestamptz, j json);
INSERT INTO kinds VALUES ('ffffffff-0000-0000-0000-000000000002', true, -7, 'NaN', -1234567890123456789.1234, '\x00ff', 'infinity',
  '1969-07-20 20:17:40.000001+00', '{"a": [1]}');
CREATE TABLE items (shipment integer, line text, amount numeric(8,2), obsolete text, PRIMARY KEY (shipment, line));
INSERT INTO items VALUES (9, 'gone', 0, NULL);
TRUNCATE items;
INSERT INTO items VALUES (1, 'a', 1.50, 'x'), (1, 'b', 2.50, 'x'), (2, 'größe', 3.50, 'x'), (3, 'a', 4.50, 'x');
SQL
sql "$TIDEWATER_APPLIED_URL" <<<"SET tidewater.min_position = 6; SELECT 1"
sql "$TIDEWATER_SOURCE_URL" <<<"DELETE FROM items WHERE shipment = 3"
sql "$TIDEWATER_APPLIED_URL" <<<"SET tidewater.min_position = 7; SELECT 1"
tidewater user add ana items >/dev/null
tidewater pause apply
sql "$TIDEWATER_SOURCE_URL" <<'SQL'
ALTER TABLE items DROP COLUMN obsolete;
ALTER TABLE items ADD COLUMN priority integer DEFAULT 3;
ALTER TABLE items ALTER COLUMN amount TYPE numeric(24,2);
UPDATE items SET line = 'c', amount = amount + 10 WHERE shipment = 1 AND line = 'b';
SQL
sql "$TIDEWATER_LIVE_URL" <<<"SET tidewater.min_position = 11; SELECT 1"
tidewater down
tar -C "$dir" --owner=0 --group=0 --exclude='LOG*' --exclude='OPTIONS-*' -czf "$here/${1:?the version}.tar.gz" cluster.conf data/store-1 data/source-1
