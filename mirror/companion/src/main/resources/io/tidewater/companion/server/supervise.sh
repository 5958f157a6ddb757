#!/bin/sh
# Runs an empty PostgreSQL until standard input ends, as it does when the query node dies. Then deletes its folder.
programs=$1 folder=$2 superuser=$3 kilobytes=$4
shift 4
trap '' PIPE
trap 'rm -rf "$folder"' EXIT
# The lock keeps systemd from deleting old files there.
exec 9<"$folder"
flock 9
"$programs/initdb" -D "$folder/data" -U "$superuser" --auth-local=trust --auth-host=reject -E UTF8 --locale=C --no-sync \
  </dev/null >/dev/null || exit
setpriv --pdeathsig QUIT prlimit --core=0 --data=$((kilobytes * 1024)) nice -n 5 \
  "$programs/postgres" -D "$folder/data" -k "$folder" "$@" </dev/null &
server=$!
# The node learns of the server's end from that of its output.
exec >/dev/null 2>&1
read -r _
while kill -QUIT "$server"; do
  kill -CONT "$server"
  sleep 0.05
done
