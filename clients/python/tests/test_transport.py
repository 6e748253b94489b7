"""Runs the client against mock nodes and gateways."""

import http.server
import json
import multiprocessing
import pathlib
import pickle
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import unittest

from dockslip import Client, DockslipError

MIB = 1 << 20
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
    def start_node(self, answer_request, certificate_file=None, chunk_delay=0):
        """Serves the status and body that answer_request returns for the client's port.

        chunk_delay is the time in seconds before it reads each MiB of a request.
        """
        entity_tags = self.entity_tags = []

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                for remaining_bytes in range(int(self.headers.get("Content-Length", 0)), 0, -MIB):
                    time.sleep(chunk_delay)
                    self.rfile.read(min(remaining_bytes, MIB))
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
        if certificate_file:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate_file, certificate_file.with_suffix(".key"))
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"{'https' if certificate_file else 'http'}://127.0.0.1:{server.server_port}"

    def create_certificate(self):
        """Returns the file of a self-signed certificate, which has its key beside it."""
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout node.key"
            " -out node.crt -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
        )
        subprocess.run(command.split(), cwd=directory.name, check=True, capture_output=True)
        return pathlib.Path(directory.name, "node.crt")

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

    def test_client_leaves_a_node_with_an_untrusted_certificate(self):
        trusted_file = self.create_certificate()
        answers = [(200, b'{"values": 1}'), (503, json.dumps(UNAVAILABLE).encode())]
        urls = [
            self.start_node(lambda _: answers.pop(), file) for file in (trusted_file, self.create_certificate())
        ]

        self.assertEqual(self.create_client(urls, ca_file=trusted_file).read_key("item", "a")["values"], 1)

    def test_client_reads_its_authorities_for_each_connection(self):
        ca_file, certificate_file = self.create_certificate(), self.create_certificate()
        url = self.start_node(lambda _: (200, b'{"values": 1}'), certificate_file)
        client = self.create_client([url], ca_file=ca_file, timeout=3600)
        with self.assertRaisesRegex(DockslipError, "certificate verify failed") as raised:
            client.read_key("item", "a")
        self.assertEqual(raised.exception.outcome, "not_applied")

        for content in (certificate_file.read_text(), ""):
            ca_file.write_text(content)
            self.assertEqual(client.read_key("item", "a")["values"], 1)
            client.close()

    def test_upload_that_advances_outlasts_the_timeout(self):
        url = self.start_node(lambda _: (409, json.dumps(UNAVAILABLE).encode()), chunk_delay=0.2)

        with self.assertRaises(DockslipError) as raised:
            # An attempt's timeout includes the 10 s in which a node may process the event.
            self.create_client([url], timeout=0.5).submit_event("item", "a", "x" * (72 * MIB), "1")

        self.assertEqual(raised.exception.type, "unavailable")

    def test_token_from_a_file_is_trimmed_and_an_invalid_one_is_not_printed(self):
        client = self.create_client([self.start_node(lambda _: (200, b'{"values": 1}'))], token="\ufeffa\r\n")
        self.assertEqual(client.read_key("item", "a")["values"], 1)
        with self.assertRaisesRegex(ValueError, "^token must be printable ASCII$"):
            Client(["http://127.0.0.1:1"], token="secret\nsecret")


if __name__ == "__main__":
    unittest.main()
