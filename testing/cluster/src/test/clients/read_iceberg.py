"""Reads with PyIceberg or Spark, and prints two JSON lines: what a pinned catalog sees, then how a kept one moves."""

import json
import time

from iceberg_engines import PAIR, Spark, client, lines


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


engine = connect()
assert client is Spark or ("public", "shipments") in engine.catalog.list_tables("public")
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
    "history_then": lines(
        engine.rows("shipments$history", "id,status,priority", f"_from_position <= {seen} AND _to_position IS NULL")
    ),
    "history_deleted": lines(engine.rows("shipments__history", "id", "_ended_by = 'delete'")),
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
