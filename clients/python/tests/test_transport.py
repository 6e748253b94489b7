"""Runs the client against mock nodes and gateways."""

import http.server
import json
import multiprocessing
import pickle
import socket
import threading
import unittest

from dockslip import Client, DockslipError

UNAVAILABLE = {"type": "urn:dockslip:problem:unavailable", "detail": "", "outcome": "not_applied"}
FOREIGN_ANSWERS = [
    (504, b'{"message": "upstream timed out"}'),
    (500, b'{"type": "about:blank", "detail": "", "outcome": "not_applied"}'),
    (502, b"[]"),
    (503, b"{"),
    (202, b'{"message": "queued"}'),
    (200, b"null"),
]


class TransportTest(unittest.TestCase):
    def start_node(self, answer_request):
        """Serves the status and body that answer_request returns for the client's port."""
        entity_tags = self.entity_tags = []

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                entity_tags.append(self.headers.get("If-Match"))
                status, body = answer_request(self.client_address[1])
                self.send_response(status)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_POST

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def create_client(self, urls, **options):
        client = Client(urls, **options)
        self.addCleanup(client.close)
        return client

    def test_forked_worker_has_its_own_connection(self):
        url = self.start_node(lambda port: (200, json.dumps({"values": port}).encode()))
        client = self.create_client([url])
        parent_port = client.read_key("item", "a")["values"]
        context = multiprocessing.get_context("fork")
        ports = context.Queue()

        worker = context.Process(target=lambda: ports.put(client.read_key("item", "b")["values"]))
        worker.start()

        self.assertNotEqual(ports.get(timeout=60), parent_port)
        worker.join()
        self.assertEqual(client.read_key("item", "a")["values"], parent_port)

    def test_gateway_answer_is_retried_and_leaves_the_outcome_unknown(self):
        for foreign_answer in FOREIGN_ANSWERS:
            answers = [foreign_answer, (409, json.dumps(UNAVAILABLE).encode())]
            client = self.create_client([self.start_node(lambda _, rest=answers: rest.pop(0))])
            with self.subTest(foreign_answer):
                with self.assertRaises(DockslipError) as raised:
                    client.submit_event("item", "a", {}, "1")
                self.assertEqual((raised.exception.outcome, answers), ("unknown", []))

    def test_error_survives_pickling(self):
        error = pickle.loads(pickle.dumps(DockslipError(UNAVAILABLE, may_be_applied=True)))

        self.assertEqual((error.type, error.outcome), ("unavailable", "unknown"))

    def test_claim_of_a_deleted_subscription_is_confirmed(self):
        refusal = {**UNAVAILABLE, "type": "urn:dockslip:problem:precondition-required", "etag": '"1"'}
        documents = [(200, {"founding_partitions": [0]}), (428, refusal), (200, {"cursor": "a"}), (200, {})]
        answers = [(status, json.dumps(document).encode()) for status, document in documents]
        client = self.create_client([self.start_node(lambda _: answers.pop(0))])

        self.assertEqual(client.subscribe("updates", "billing").cursor, "a")
        self.assertEqual(self.entity_tags, [None, None, '"1"', None])

    def test_client_leaves_a_hung_node(self):
        hung_node = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(hung_node.close)
        hung_url = f"http://127.0.0.1:{hung_node.getsockname()[1]}"
        answers = [(200, b'{"values": 1}'), (503, json.dumps(UNAVAILABLE).encode())]
        url = self.start_node(lambda _: answers.pop() if len(answers) > 1 else answers[0])
        client = self.create_client([hung_url, url], timeout=1)
        failure_count = 0
        while True:
            try:
                self.assertEqual(client.read_key("item", "a")["values"], 1)
                break
            except DockslipError:
                failure_count += 1
                self.assertLess(failure_count, 10)

    def test_token_from_a_file_is_trimmed_and_an_invalid_one_is_not_printed(self):
        client = self.create_client([self.start_node(lambda _: (200, b'{"values": 1}'))], token="\ufeffa\r\n")
        self.assertEqual(client.read_key("item", "a")["values"], 1)
        with self.assertRaisesRegex(ValueError, "^token must be printable ASCII$"):
            Client(["http://127.0.0.1:1"], token="secret\nsecret")


if __name__ == "__main__":
    unittest.main()
