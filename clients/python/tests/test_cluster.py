"""Runs against the freight example on three nodes; bin/test-clients starts them."""

import os
import signal
import threading
import unittest

from dockslip import Client, DockslipError, Event

KEYS = [f"py {index}/ü?" for index in range(7)] + [".."]
ROUND_COUNT = 30


def create_client(token_variable="DOCKSLIP_TOKEN"):
    urls = os.environ["DOCKSLIP_URLS"].split(",")
    return Client(urls, os.environ.get(token_variable), os.environ["DOCKSLIP_CA_FILE"])


def create_ping(event_id):
    return {"type": "gps_ping", "event_id": event_id, "lat": 41.9, "lon": -87.6}


class ClusterTest(unittest.TestCase):
    def setUp(self):
        self.client = create_client()
        self.addCleanup(self.client.close)

    def test_events_and_emits_take_effect_once_while_a_node_is_killed(self):
        consumers = [self.subscribe_share(index) for index in range(2)]
        kill = threading.Timer(0.01, os.kill, (int(os.environ["NODE_PID"]), signal.SIGKILL))
        for index in range(ROUND_COUNT):
            if index == ROUND_COUNT // 3:
                kill.start()
            ping = create_ping(str(index))
            if index % 3 == 0:
                self.client.submit_batch(Event("shipment", key, ping, str(index)) for key in KEYS)
            elif index % 3 == 1:
                for key in KEYS:
                    self.client.submit_event("shipment", key, ping, f'"{index}\\')
            else:
                events = [
                    Event("shipment", key, ping, position=100 * index + offset)
                    for offset, key in enumerate(KEYS)
                ]
                position = self.client.submit_batch([], "python")["resume_position"]
                self.client.submit_batch(events, "python", position)

        event_ids = {key: [] for key in KEYS}
        for index, consumer in enumerate(consumers):
            while (page := consumer.fetch_page(wait=0.5)).cursor != consumer.cursor:
                for emit in page.emits:
                    event_ids.get(emit["key"], []).append(emit["value"]["source_id"])
                # The member stops after storing the page, and before acknowledging it.
                consumer = self.subscribe_share(index, page.cursor)
        expected_ids = [str(index) for index in range(ROUND_COUNT)]
        self.assertEqual(event_ids, {key: expected_ids for key in KEYS})
        for key in KEYS:
            shipment = self.client.read_key("shipment", key)["values"]["shipment"]
            self.assertEqual(shipment["event_count"], ROUND_COUNT)

    def test_errors_name_their_cause(self):
        earlier = self.client.subscribe("hub-updates", "python")
        self.client.subscribe("hub-updates", "python")
        self.client.submit_event("shipment", "py-error", create_ping("a"), "a")
        unauthenticated = create_client("ABSENT_VARIABLE")
        self.addCleanup(unauthenticated.close)
        for expected_type, action in {
            "fenced": earlier.fetch_page,
            "not-found": lambda: self.client.read_key("truck", "1"),
            "unauthenticated": lambda: unauthenticated.read_key("shipment", "1"),
            "event-failed": lambda: self.client.submit_event("shipment", "py-error", {}, "b"),
            "idempotency-key-reused": lambda: self.client.submit_event(
                "shipment", "py-error", {}, "a"
            ),
        }.items():
            with self.subTest(expected_type), self.assertRaises(DockslipError) as raised:
                action()
            self.assertEqual(raised.exception.type, expected_type)

    def test_cursor_behind_the_acknowledgement_needs_rewind(self):
        self.client.subscribe("shipment-updates", "python-lagging")
        consumer = self.client.subscribe("shipment-updates", "python-rescaled")
        stale_cursor = consumer.cursor
        self.client.submit_event("shipment", "py-rescaled", create_ping("a"), "a")
        page = consumer.fetch_page(wait=30)
        consumer.acknowledge(page)

        with self.assertRaisesRegex(DockslipError, "claim without the cursor") as raised:
            self.client.subscribe("shipment-updates", "python-rescaled", stale_cursor)

        self.assertEqual(raised.exception.type, "conflict")
        self.client.subscribe("shipment-updates", "python-rescaled", page.cursor)
        rewound = self.client.subscribe("shipment-updates", "python-rescaled", stale_cursor, rewind=True)
        self.assertIn(page.emits[0], rewound.fetch_page(wait=30).emits)

    def test_map_is_read_in_pages(self):
        names = [f"S{index:04}" for index in range(250)]
        scans = [{"type": "pallets_scanned", "shipment_id": name, "pallet_count": 1} for name in names]
        result = self.client.submit_batch(
            Event("hub", "py-hub", scan, scan["shipment_id"]) for scan in scans
        )
        self.assertEqual(result["failed_count"], 0)
        self.assertEqual(list(dict(self.client.read_map("hub", "py-hub", "pallets"))), names)

    def subscribe_share(self, index, cursor=None):
        return self.client.subscribe("shipment-updates", "python", cursor, index, member_count=2)


if __name__ == "__main__":
    unittest.main()
