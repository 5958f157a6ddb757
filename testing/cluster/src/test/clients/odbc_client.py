"""Prints what psqlODBC tells of the database at a URL."""

import sys
from urllib.parse import urlparse

import pyodbc

url = urlparse(sys.argv[1])
login = f"Server={url.hostname};Port={url.port};Database={url.path[1:]};Uid={url.username};Pwd={url.password or ''}"
cursor = pyodbc.connect("Driver=PostgreSQL Unicode;" + login).cursor()


def show(rows, first, last):
    for row in rows:
        print(tuple(row)[first:last])


for table in "parcels", "monthly", "events":
    show(cursor.tables(table, schema="public"), 1, 4)
    show(cursor.columns(table), 1, 11)
    show(cursor.primaryKeys(table), 1, 6)
show(cursor.foreignKeys(foreignTable="parcels"), 5, 13)
show(cursor.statistics("parcels"), 1, 10)
show(cursor.procedureColumns(procedure="net"), 1, 7)
print(cursor.execute("SELECT *, {fn ucase(note)} FROM customers WHERE id = ?", 2).fetchall(), cursor.description)
