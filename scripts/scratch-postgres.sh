# shellcheck shell=bash disable=SC2034,SC2154
# Sourced by the PostgreSQL benchmarks, after toolchain.sh. It starts a server from the programs in PG_BIN, on PG_PORT,
# in a temporary folder. On exit it removes that, and stops every cluster in it.
programs=${PG_BIN:-$tools/postgresql-18/bin}
port=${PG_PORT:-15432}
tidewater=${TIDEWATER:-$root/tidewater}
dir=$(mktemp -d)
url=postgresql://postgres@127.0.0.1:$port/postgres
shape=(--source "$url" --store-nodes 1 --apply-nodes 1 --query-nodes 1)

sql() { psql -XAtq "$url" -c "$1"; }
now() { date +%s.%N; }
between() { awk -v start="$1" -v end="$2" 'BEGIN { print end - start }'; }
# PostgreSQL refuses to run as root.
as_owner() { if [ "$(id -u)" = 0 ]; then (cd / && runuser -u nobody -- "$@"); else "$@"; fi; }
clean_up() {
  for cluster in "$dir"/*/logs; do "$tidewater" down --dir "${cluster%/logs}" &>/dev/null || true; done
  as_owner "$programs/pg_ctl" stop -s -m immediate -D "$dir/postgres" || true
  rm -rf "$dir"
}
trap clean_up EXIT

[ "$(id -u)" != 0 ] || chown nobody "$dir"
as_owner "$programs/initdb" -D "$dir/postgres" -U postgres -A trust -E UTF8 --locale=C --no-sync >/dev/null
as_owner "$programs/pg_ctl" start -s -w -D "$dir/postgres" -l "$dir/postgres.log" -o "-p $port -k '' -h 127.0.0.1 \
  -c wal_level=logical -c fsync=off -c shared_buffers=2GB -c max_wal_size=3GB -c max_connections=1600"
