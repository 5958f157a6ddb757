#!/usr/bin/env bash
# Stores a stopped mirror of two PostgreSQL databases, with pages, a history and an own table, which StoredReleaseIT makes every
# later release read without those databases. Its secrets protect nothing. Usage: store-sources.sh VERSION
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
root=$(readlink -f "$here/../../../../..")
# shellcheck source=scripts/toolchain.sh
source "$root/scripts/toolchain.sh"
# shellcheck source=scripts/scratch-postgres.sh
source "$root/scripts/scratch-postgres.sh"
cluster=$dir/cluster
mirror() { psql -XAtq -v ON_ERROR_STOP=1 "$TIDEWATER_APPLIED_URL" -c "$1"; }
await() { until [ "$(mirror "$1" 2>/dev/null)" = t ]; do sleep 1; done; }

sql "CREATE DATABASE billing"
psql -Xq "${url%/*}/billing" -c "CREATE TABLE invoices AS SELECT i AS order_id, i * 10 AS total FROM generate_series(1, 3) i"
sql "CREATE TABLE orders (id int PRIMARY KEY, tenant int, note text);
  INSERT INTO orders SELECT i, i % 100, 'note ' || i % 7 FROM generate_series(1, 3000) i;
  CREATE TABLE lines (order_id int, line int, amount numeric(8,2), PRIMARY KEY (order_id, line));
  INSERT INTO lines SELECT id, line, line + 0.5 FROM orders, generate_series(1, 2) line;
  ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
  CREATE POLICY own ON orders USING (tenant = current_setting('app.tenant')::int);
  ALTER TABLE lines ENABLE ROW LEVEL SECURITY;
  CREATE POLICY own ON lines USING (order_id IN (SELECT id FROM orders));
  CREATE TABLE prices (id int PRIMARY KEY, price int);
  INSERT INTO prices VALUES (1, 10), (2, 20)"
"$tidewater" up --dir "$cluster" "${shape[@]}" --source "billing=${url%/*}/billing" --store-latency none \
  --set apply.interval=1s --set history.tables=prices
eval "$("$tidewater" env --dir "$cluster")"
await "SELECT count(*) = 2 FROM tidewater.indexes WHERE covered_rows = target_rows"
await "SELECT count(*) = 2 FROM \"prices\$history\""
sql "UPDATE orders SET tenant = 7 WHERE id = 8; DELETE FROM lines WHERE order_id = 107;
  UPDATE prices SET price = 11 WHERE id = 1; DELETE FROM prices WHERE id = 2"
await "SELECT count(*) = 1 FROM prices"
mirror "CREATE SCHEMA own; CREATE TABLE own.totals AS SELECT sum(total) FROM billing.invoices"
sleep 10 # Apply stores the ended versions and the new files' runs.
"$tidewater" down --dir "$cluster"
cd "$cluster"
tar --owner=0 --group=0 --exclude='LOG*' --exclude='OPTIONS-*' -czf "$here/${1:?the version}-sources.tar.gz" \
  cluster.conf data/store-1 data/query-1/highest-*
