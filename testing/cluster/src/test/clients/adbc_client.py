"""Reads a table into Arrow through ADBC."""

import sys

import adbc_driver_postgresql.dbapi

with adbc_driver_postgresql.dbapi.connect(sys.argv[1]) as link, link.cursor() as cursor:
    cursor.execute("SELECT id, tags FROM parcels WHERE id = 1")
    print(cursor.fetch_arrow_table().to_pylist())
    for table in "parcels", "customers", "events", "events_low", "monthly", "articles":
        print(link.adbc_get_table_schema(table).names)
