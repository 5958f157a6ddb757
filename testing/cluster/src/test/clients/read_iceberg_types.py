"""Prints, as JSON, what an engine reads of the columns that the mirror holds in another type than the source's."""

import json

from iceberg_engines import client, lines

engine = client()


def answer(*query):
    try:
        return sorted(lines(engine.rows(*query)))
    except Exception as error:  # noqa: BLE001 (each engine has errors of its own)
        return [f"error: {error}"]


read = {
    "above": answer("prices", "id,amount,wide", "amount > 100.000"),
    "padded": answer("prices", "id,code", "code = 'ab'"),
    "added": answer("prices", "id,fee", "id < 3"),
    "feed": answer("prices$changes", "amount,_op", "id = 4"),
    "large": answer("many", "amount", "amount > 49998.5"),
    "mended": answer("mended", "amount,due"),
}
for column in ["amount", "due", "wait"]:
    read[column] = answer("odd", column)
    read[column + "_as_stored"] = answer("odd", column + "_as_stored", "id = 1")
print(json.dumps(read))
