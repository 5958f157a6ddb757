"""Prints, as JSON, what an engine reads of the columns that the mirror holds in another type than the source's."""

import json

from iceberg_engines import client, lines

engine = client()


def answer(*query):
    try:
        return sorted(lines(engine.rows(*query)))
    except Exception as error:  # noqa: BLE001 (each engine has errors of its own)
        return [f"error: {error}"]


oldest = engine.summary("fees$changes")["tidewater.oldest_position"]
read = {
    "above": answer("prices", "id,amount,wide", "amount > 100.000"),
    "padded": answer("prices", "id,code", "code = 'ab'"),
    "added": answer("prices", "id,fee", "id < 3"),
    "feed": answer("prices$changes", "amount,_op", "id = 4"),
    "past the gap": answer("fees$changes", "id,fee", f"_position >= {oldest} AND id > 0"),
    "by position": answer("fees$changes", "id", "_position > 1 AND id = 1 AND _op = 'insert'"),
    "by time": answer("fees$changes", "id", "_commit_time > '2020-01-01T00:00:00+00:00'"),
    "unbounded": answer("fees$changes", "id"),
    "large": answer("many", "amount", "amount > 49998.5"),
    "mended": answer("mended", "amount,due"),
    "alike": answer("alike", ",".join("abcdefghijkl"), "b < 2 AND f = 1.50 AND g > 'B' AND j = '2027-01-04'"),
    "unlike": answer("unlike", ",".join(name + "_as_stored" for name in "abcdefghijklm")),
}
for column in ["amount", "due", "wait"]:
    read[column] = answer("odd", column)
    read[column + "_as_stored"] = answer("odd", column + "_as_stored", "id = 1")
print(json.dumps(read))
