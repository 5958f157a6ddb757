"""Reads the mirror as an analyst's notebook would. ClientsIT compares what this prints."""

import datetime
import os

import pandas
import psycopg
import sqlalchemy

url = os.environ["TIDEWATER_LIVE_URL"]

with psycopg.connect(url) as connection:
    since = datetime.datetime(2026, 1, 1, tzinfo=datetime.timezone.utc)
    for binary in (False, True):
        cursor = connection.cursor(binary=binary)
        cursor.execute(
            "SELECT id, weight, ref, fragile FROM shipments WHERE id = ANY(%s) AND booked_at > %s", ([1, 9], since)
        )
        print(cursor.fetchall())
    with connection.cursor(name="scroll") as cursor:
        cursor.execute("SELECT id FROM shipments ORDER BY id")
        print(cursor.description[0].name, cursor.fetchmany(2), cursor.fetchall())
    with connection.cursor().copy("COPY (SELECT line, sku FROM line_items ORDER BY 1) TO STDOUT") as copy:
        print(list(copy.rows()))
    print(int(connection.info.parameter_status("tidewater.position")) > 0)

engine = sqlalchemy.create_engine(url.replace("postgresql://", "postgresql+psycopg://"))
inspector = sqlalchemy.inspect(engine)
print(sorted(inspector.get_table_names()), sorted(inspector.get_view_names()), sorted(inspector.get_schema_names()))
print(inspector.has_table("shipments"), inspector.has_table("missing"))

metadata = sqlalchemy.MetaData()
metadata.reflect(engine)
shipments, line_items = metadata.tables["shipments"], metadata.tables["line_items"]
print([f"{column.name} {column.type}{'' if column.nullable else ' NOT NULL'}" for column in shipments.columns])
print([column.name for column in line_items.primary_key])

by_status = sqlalchemy.select(shipments.c.status, sqlalchemy.func.sum(shipments.c.weight).label("weight"))
print(pandas.read_sql(by_status.group_by("status").order_by("status"), engine).to_csv(index=False), end="")
print(pandas.read_sql_table("shipments", engine).shape)
