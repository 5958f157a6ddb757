"""PyIceberg and Spark behind one interface. The first argument chooses one, and the second names Spark's jars."""

import datetime
import glob
import itertools
import os
import sys

URI = os.environ["TIDEWATER_CATALOG_URI"]
TOKEN = os.environ["TIDEWATER_CATALOG_TOKEN"]
CONNECTIONS = itertools.count()
PAIR = ["shipments", "invoices"]


class PyIceberg:
    def __init__(self, **options):
        from pyiceberg.catalog.rest import RestCatalog

        self.catalog = RestCatalog("mirror", uri=URI, token=TOKEN, **options)
        self.kept = {}

    def position(self, name):
        return int(self.summary(name)["tidewater.position"])

    def summary(self, name):
        return self.catalog.load_table(("public", name)).current_snapshot().summary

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
        return int(self.summary(name)["tidewater.position"])

    def summary(self, name):
        return self.spark.table(f"{self.name}.public.`{name}`.snapshots").first().summary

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


client = {"pyiceberg": PyIceberg, "spark": Spark}[sys.argv[1]]
