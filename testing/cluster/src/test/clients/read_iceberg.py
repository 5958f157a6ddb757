"""Reads with PyIceberg or Spark, and prints two JSON lines: what a pinned catalog sees, then how a kept one moves."""

import datetime
import glob
import itertools
import json
import os
import sys
import time

URI = os.environ["TIDEWATER_CATALOG_URI"]
TOKEN = os.environ["TIDEWATER_CATALOG_TOKEN"]
CONNECTIONS = itertools.count()
PAIR = ["shipments", "invoices"]


class PyIceberg:
    def __init__(self, **options):
        from pyiceberg.catalog.rest import RestCatalog

        self.catalog = RestCatalog("mirror", uri=URI, token=TOKEN, **options)
        self.kept = {}
        assert ("public", "shipments") in self.catalog.list_tables("public")

    def position(self, name):
        return int(self.catalog.load_table(("public", name)).current_snapshot().summary["tidewater.position"])

    def rows(self, name, columns="*", where="true"):
        scan = self.catalog.load_table(("public", name)).scan(row_filter=where, selected_fields=columns.split(","))
        return [row.values() for row in scan.to_arrow().to_pylist()]

    def refresh(self, name):
        self.kept[name] = self.kept[name].refresh() if name in self.kept else self.catalog.load_table(("public", name))

    def oldest_ids(self):
        return [min(self.kept[name].scan().to_arrow()["id"].to_pylist()) for name in PAIR]


class Spark:
    def __init__(self, **options):
        from pyspark.sql import SparkSession

        os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
        self.spark = (
            SparkSession.builder.master("local[2]")
            .config("spark.jars", ",".join(glob.glob(sys.argv[2] + "/*.jar")))
            .config("spark.ui.enabled", "false")
            .config("spark.ui.showConsoleProgress", "false")
            .getOrCreate()
        )
        self.name = f"mirror{next(CONNECTIONS)}"
        catalog = f"spark.sql.catalog.{self.name}"
        self.spark.conf.set(catalog, "org.apache.iceberg.spark.SparkCatalog")
        for key, value in {"type": "rest", "uri": URI, "token": TOKEN, **options}.items():
            self.spark.conf.set(f"{catalog}.{key}", value)

    def position(self, name):
        return int(self.spark.table(f"{self.name}.public.{name}.snapshots").first().summary["tidewater.position"])

    def rows(self, name, columns="*", where="true"):
        return self.spark.sql(f"SELECT {columns} FROM {self.name}.public.`{name}` WHERE {where}").collect()

    def refresh(self, name):
        self.spark.sql(f"REFRESH TABLE {self.name}.public.{name}")

    def oldest_ids(self):
        a, b = (f"{self.name}.public.{name}" for name in PAIR)
        return list(self.spark.sql(f"SELECT min(a.id), min(b.id) FROM {a} a, {b} b").first())


def text(value):
    if isinstance(value, bytes | bytearray):
        return value.hex()
    return str(value.replace(tzinfo=None) if isinstance(value, datetime.datetime) else value)


def lines(rows):
    return ["|".join(map(text, row)) for row in rows]


def follow(engine, refreshed):
    """What one catalog answers until it has moved twice, with None for a query that it refuses as mixed."""
    answers = []
    while len({str(answer) for answer in answers if answer}) < 3:
        for name in refreshed:
            engine.refresh(name)
        try:
            answers.append(engine.oldest_ids())
        except Exception as error:
            if "must not mix" not in str(error):
                raise
            answers.append(None)
            if refreshed == PAIR[:1]:
                break
    return answers


def connect():
    return client(**{"cache-enabled": "false"})


client = {"pyiceberg": PyIceberg, "spark": Spark}[sys.argv[1]]
engine = connect()
seen = engine.position("shipments")
shipments = lines(engine.rows("shipments"))
# The mirror moves on meanwhile, and this connection must not.
while connect().position("shipments") == seen:
    time.sleep(0.3)
newest = max(int(row.split("|")[0]) for row in shipments)
read = {
    "shipments": shipments,
    "invoices": lines(engine.rows("invoices")),
    "newest": lines(engine.rows("shipments", where=f"id >= {newest}")),
    "kinds": lines(engine.rows("kinds")),
    "reserved": lines(engine.rows("reserved")),
    "rates": lines(engine.rows("rates", "id,factor")),
    "open_ended": lines(engine.rows("rates", "id", "cap > 100")),
    "by_defaults": lines(engine.rows("rates", "id", "since < '2021-01-01'"))
    + lines(engine.rows("rates", "id", "checked = '2021-01-01T12:00:00'")),
    "feed": lines(engine.rows("kinds$changes", "s,_op")),
    "chunked_feed": lines(engine.rows("scans$changes", "id", "_position > 0")),
    "empty": lines(engine.rows("empty")),
    "photos": [len(photo) for (photo,) in engine.rows("photos", "jpeg")],
    "positions": [seen, engine.position("invoices"), engine.position("kinds")],
}
if client is Spark:
    lineage = "DISTINCT _row_id, _last_updated_sequence_number"
    read["lineage"] = lines(engine.rows("shipments", lineage)) + lines(engine.rows("kinds$changes", lineage))
print(json.dumps(read))


def open_moving(**options):
    return client(warehouse="moving", **options)


kept = open_moving()
moving = {"both_refreshed": follow(kept, PAIR), "one_refreshed": follow(kept, PAIR[:1])}
moving["refreshed_again"] = (
    follow(open_moving(**{"cache-enabled": "false"}), []) if client is Spark else follow(kept, PAIR)
)
caching = open_moving(**{"io.manifest.cache-enabled": "true"})
caching.refresh(PAIR[1])
moving["manifests_cached"] = follow(caching, PAIR[:1])
print(json.dumps(moving))
