#!/usr/bin/env python3
"""Writes Kestrel's rows to a mirrored PostgreSQL from a procedure, and measures how the mirror follows.

Run it after `eval "$(tidewater env)"`, as a superuser of a scratch database on Linux. It empties its tables.
With --backlog, capture is stopped during the writes and then timed.
"""

import argparse
import json
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BEAT_SECONDS = 0.02
CPU = """SELECT pid, application_name = 'tidewater', (stat[14]::int + stat[15]::int) / 100.0 FROM pg_stat_activity,
  string_to_array(pg_read_file('/proc/' || pid || '/stat', 0, 1000, true), ' ') stat
  WHERE application_name IN ('tidewater', 'traffic') AND stat IS NOT NULL"""


def psql(url, *arguments, **options):
    return subprocess.Popen(["psql", "-XAtq", url, *arguments], stdout=subprocess.PIPE, text=True, **options)


def sql(url, statement):
    return subprocess.check_output(["psql", "-XAtq", url, "-c", statement], text=True).strip()


def watch(url, statement, interval, consume):
    """Repeats a statement until the returned process is ended, and passes on each row."""
    process = psql(url, stdin=subprocess.PIPE)
    process.stdin.write(f"{statement} \\watch {interval}\n")
    process.stdin.flush()

    def read():
        for line in process.stdout:
            if line.strip():
                consume(line.strip().split("|"))

    threading.Thread(target=read, daemon=True).start()
    return process


class Cpu:
    """The seconds that a server's processes have used since this began. Those that live under a second may be missed."""

    def __init__(self, url):
        self.before = {row.split("|")[0]: float(row.split("|")[2]) for row in sql(url, CPU).splitlines()}
        self.used = {}
        self.process = watch(url, CPU, 0.5, self.note)

    def note(self, row):
        self.used[row[0], row[1] == "t"] = float(row[2]) - self.before.get(row[0], 0)

    def seconds(self, of_mirror):
        return sum(used for (_, mirror), used in list(self.used.items()) if mirror == of_mirror)


def write(source, options):
    """Returns the rows written."""
    call = f"CALL traffic(%d, {options.rate / options.writers}, {options.seconds}, {options.run})"
    settings = (
        "SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off; SET plan_cache_mode = force_generic_plan"
    )
    environment = os.environ | {"PGAPPNAME": "traffic"}
    writers = [psql(source, "-c", settings, "-c", call % n, env=environment) for n in range(options.writers)]
    for _ in range(int((options.seconds - 1) // options.empty_every)):
        time.sleep(options.empty_every)
        sql(source, "TRUNCATE shipments, line_items, invoices")
    return sum(int(writer.communicate()[0]) for writer in writers)


def await_mirror(source, mirror):
    now = float(sql(source, "UPDATE beats SET at = extract(epoch FROM clock_timestamp()) RETURNING at"))
    seen = threading.Event()
    reader = watch(mirror, f"SELECT at >= {now - 0.001} FROM beats", 0.05, lambda row: row == ["t"] and seen.set())
    seen.wait()
    reader.terminate()


def follow(source, live, options):
    beats, ages = [], []
    start = time.time()

    def read(row):
        while len(ages) < len(beats) and beats[len(ages)][0] <= float(row[0]):
            acknowledged = beats[len(ages)][1]
            ages.append((acknowledged - start, time.time() - acknowledged))

    beat = "UPDATE beats SET at = extract(epoch FROM clock_timestamp()) RETURNING at"
    beater = watch(source, beat, BEAT_SECONDS, lambda row: beats.append((float(row[0]), time.time())))
    reader = watch(live, "SELECT at FROM beats", BEAT_SECONDS, read)
    rows = write(source, options)
    beater.terminate()
    await_mirror(source, live)
    time.sleep(1)
    reader.terminate()
    for begin in range(0, options.seconds, 10):
        print(f"{begin}s:{max((age for at, age in ages if begin <= at < begin + 10), default=0):.1f}", end=" ")
    measured = sorted(age for at, age in ages if at >= options.warm_up)
    print(f"\n{rows / options.seconds:,.0f} rows/s. Staleness after {options.warm_up} s:", end=" ")
    print(", ".join(f"p{p} {measured[(len(measured) - 1) * p // 100]:.2f} s" for p in (50, 99, 100)))
    return rows


def drain(source, live, options):
    status = json.loads(
        subprocess.run(
            [options.tidewater, "status", "--json", "--dir", options.dir], stdout=subprocess.PIPE, check=False
        ).stdout
    )
    os.kill(next(node["pid"] for node in status["nodes"] if node["role"] == "capture"), signal.SIGTERM)
    time.sleep(3)
    rows = write(source, options)
    start = time.time()
    starting = subprocess.Popen(
        [options.tidewater, "start", "capture-1", "--dir", options.dir], stdout=subprocess.DEVNULL
    )
    await_mirror(source, live)
    seconds = time.time() - start
    starting.wait()
    print(f"{rows:,} rows were readable {seconds:.1f} s after starting capture: {rows / seconds:,.0f} rows/s")
    return rows


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--rate", type=int, default=612_000, help="rows a second")
    parser.add_argument("--seconds", type=int, default=600, help="of writes")
    parser.add_argument("--warm-up", type=int, default=20, help="seconds whose staleness is left out")
    parser.add_argument("--writers", type=int, default=8, help="connections")
    parser.add_argument("--run", type=int, default=20, help="shipments in each commit")
    parser.add_argument("--empty-every", type=int, default=60, help="seconds between truncations, which bound the disk")
    parser.add_argument("--backlog", action="store_true", help="time a backlog")
    parser.add_argument("--dir", default=".tidewater", help="the cluster's folder, for --backlog")
    parser.add_argument("--tidewater", default=str(ROOT / "tidewater"), help="the launcher, for --backlog")
    options = parser.parse_args()
    source, live = os.environ["TIDEWATER_SOURCE_URL"], os.environ["TIDEWATER_LIVE_URL"]
    sql(source, "SET client_min_messages = error;" + (ROOT / "testing/bench/postgres/traffic.sql").read_text())
    sql(source, "TRUNCATE shipments, line_items, invoices, beats; INSERT INTO beats VALUES (1, 0)")
    time.sleep(5)
    await_mirror(source, live)
    cpu = Cpu(source)
    log = sql(source, "SELECT pg_current_wal_lsn()")
    rows = (drain if options.backlog else follow)(source, live, options)
    cpu.process.terminate()
    log_bytes = float(sql(source, f"SELECT pg_current_wal_lsn() - '{log}'"))
    print(f"For each million rows: {log_bytes / rows:.0f} MB of log, and of the primary's CPU", end=" ")
    print(f"{cpu.seconds(False) * 1e6 / rows:.2f} s to write and {cpu.seconds(True) * 1e6 / rows:.2f} s for the mirror")


if __name__ == "__main__":
    main()
