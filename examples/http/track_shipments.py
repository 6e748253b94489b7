#!/usr/bin/env python3
"""Submits pings to the freight example, and consumes their emits into SQLite exactly once."""

import json
import sqlite3
import sys
import time
import urllib.error
import urllib.request

SUBSCRIPTION = "/v1/outputs/shipment-updates/subscriptions/python"
MAX_ATTEMPT_COUNT = 10


def send_request(url, body, content_type="application/json"):
    """Posts body, and repeats it after a transient failure. Every request here is idempotent."""
    request = urllib.request.Request(url, body.encode(), {"Content-Type": content_type})
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            with urllib.request.urlopen(request, timeout=60) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            failure = json.load(error)["detail"]
            if "Retry-After" not in error.headers:
                break
            time.sleep(int(error.headers["Retry-After"]))
        except OSError as error:
            failure = error
            time.sleep(1)
    sys.exit(f"{url}: {failure}")


def submit_pings(base_url):
    lines = []
    for position in range(1, 101):
        event = {"type": "gps_ping", "event_id": f"py-{position}", "lat": 41.9, "lon": -87.6}
        key = f"SHP-{90_000_000 + position % 10}"
        line = {"position": position, "key_type": "shipment", "key": key, "event": event}
        lines.append(json.dumps(line))
    url = f"{base_url}/v1/events?producer=python"
    result = send_request(url, "\n".join(lines), "application/x-ndjson")
    print(f"submitted {result['event_count']} events, {result['duplicate_count']} duplicates")


def replace_cursor(database, old_cursor, new_cursor):
    """Fails the transaction if another instance has replaced old_cursor."""
    query = "UPDATE progress SET cursor = ? WHERE cursor IS ?"
    if database.execute(query, (new_cursor, old_cursor)).rowcount != 1:
        sys.exit("another instance has claimed the subscription")


def consume_updates(base_url, database):
    def call_subscription(action, cursor):
        return send_request(f"{base_url}{SUBSCRIPTION}/{action}", json.dumps({"cursor": cursor}))

    (stored_cursor,) = database.execute("SELECT cursor FROM progress").fetchone()
    cursor = call_subscription("claim", stored_cursor)["cursor"]
    with database:
        replace_cursor(database, stored_cursor, cursor)
    # After a split, the new partition's emits wait for an acknowledgement that a crash can omit.
    call_subscription("acknowledge", cursor)
    # A page of erased emits is empty, and still advances the cursor.
    while (page := call_subscription("fetch?wait_ms=500", cursor))["cursor"] != cursor:
        rows = [(emit["key"], json.dumps(emit["value"])) for emit in page["emits"]]
        with database:
            database.executemany("INSERT INTO updates VALUES (?, ?)", rows)
            replace_cursor(database, cursor, page["cursor"])
        cursor = page["cursor"]
        call_subscription("acknowledge", cursor)


def main():
    if len(sys.argv) != 3:
        sys.exit(f"usage: {sys.argv[0]} NODE_URL DATABASE_FILE")
    base_url, database = sys.argv[1], sqlite3.connect(sys.argv[2])
    database.executescript("""
        CREATE TABLE IF NOT EXISTS updates (key TEXT, value TEXT);
        CREATE TABLE IF NOT EXISTS progress AS SELECT NULL AS cursor;""")
    submit_pings(base_url)
    consume_updates(base_url, database)
    print(f"stored {database.execute('SELECT count(*) FROM updates').fetchone()[0]} updates")


if __name__ == "__main__":
    main()
