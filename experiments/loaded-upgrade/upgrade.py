"""Upgrades a loaded three-node cluster by the changelog's steps, and checks every effect.

Usage: JAVA_HOME=... upgrade.py OLD_INSTALLATION NEW_INSTALLATION WORK_DIRECTORY BASE_PORT
"""

import collections
import http.client
import http.server
import json
import os
import pathlib
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Callable
from typing import Any

OLD, NEW, DIRECTORY = (pathlib.Path(argument).resolve() for argument in sys.argv[1:4])
BASE_PORT = int(sys.argv[4])
NODE_IDS = (1, 2, 3)
CLUSTER_ID = uuid.uuid4()
KEY_COUNT = 20_011
BATCH_SIZE = 1000
SUBSCRIPTION = "/v1/outputs/effects/subscriptions/reader"
ENVIRONMENT = dict(os.environ, DOCKSLIP_JAVA_OPTIONS="-Xms256m -Xmx1g")

is_service_down = threading.Event()
call_ids: dict[int, set[str]] = collections.defaultdict(set)
answered_calls: set[int] = set()
effects_by_key: dict[str, list[dict[str, Any]]] = collections.defaultdict(list)
processes: list[subprocess.Popen[bytes]] = []


class PaymentService(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        call_ids[int(body)].add(self.headers["Idempotency-Key"].strip('"'))
        if is_service_down.is_set():
            self.send_response(503)
        else:
            answered_calls.add(int(body))
            self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: Any) -> None:
        pass


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 300
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout while waiting until {description}")
        time.sleep(0.1)


def send_request(method: str, path: str, body: str | None = None, node_id: int = 1) -> Any:
    """Repeats an idempotent request until it has a definite answer, which must be a success."""
    content_type = "application/x-ndjson" if path.startswith("/v1/events") else "application/json"
    for _ in range(600):
        connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + 3 * node_id + 1, timeout=70)
        try:
            connection.request(method, path, body, {"Content-Type": content_type})
            response = connection.getresponse()
            text = response.read()
            if response.status == 200:
                return json.loads(text) if path.startswith("/v1") else text
            if response.status not in (429, 503, 504):
                raise RuntimeError(f"{method} {path} returned status {response.status}: {text!r}")
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        time.sleep(0.5)
    raise TimeoutError(f"{method} {path} had no definite answer")


def build_application(installation: pathlib.Path) -> pathlib.Path:
    classes = DIRECTORY / f"classes-{installation.name}"
    services = classes / "META-INF/services"
    services.mkdir(parents=True)
    (services / "dev.dockslip.api.ApplicationProvider").write_text("LedgerApplication\n")
    tools = pathlib.Path(os.environ["JAVA_HOME"], "bin")
    source = pathlib.Path(__file__).with_name("LedgerApplication.java")
    subprocess.run([tools / "javac", "-proc:none", "-cp", f"{installation}/lib/server/*", "-d", classes, source], check=True)
    jar = DIRECTORY / f"ledger-{installation.name}.jar"
    subprocess.run([tools / "jar", "cf", jar, "-C", classes, "."], check=True)
    return jar


def start_nodes(installation: pathlib.Path, jar: pathlib.Path, is_new_cluster: bool) -> None:
    for node_id in NODE_IDS:
        settings = {
            "node.id": node_id,
            "node.data-directory": DIRECTORY / f"node-{node_id}",
            "cluster.id": CLUSTER_ID,
            "listen.http": f"127.0.0.1:{BASE_PORT + 3 * node_id + 1}",
            "log.retention": "64MiB",
            "application.jar": jar,
            "application.property.url": f"http://127.0.0.1:{BASE_PORT}/holds",
        }
        for member_id in NODE_IDS:
            settings[f"member.{member_id}.client-address"] = f"127.0.0.1:{BASE_PORT + 3 * member_id}"
            settings[f"member.{member_id}.peer-address"] = f"127.0.0.1:{BASE_PORT + 3 * member_id + 2}"
        file = DIRECTORY / f"node-{node_id}.properties"
        file.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
        command = installation / "bin/dockslip"
        if is_new_cluster:
            subprocess.run([command, "bootstrap", "--config", file], check=True, env=ENVIRONMENT, stdout=subprocess.DEVNULL)
        with open(DIRECTORY / f"node-{node_id}.log", "ab") as log:
            processes.append(subprocess.Popen([command, "server", "--config", file], stdout=log, stderr=log, env=ENVIRONMENT))
    for node_id in NODE_IDS:
        send_request("GET", "/health/ready", node_id=node_id)


def stop_nodes() -> None:
    for process in processes:
        process.terminate()
    while processes:
        processes.pop().wait()


def submit_events(first_position: int, last_position: int) -> None:
    for start in range(first_position, last_position, BATCH_SIZE):
        lines = (
            json.dumps({"position": position, "key_type": "ledger", "key": str(position % KEY_COUNT), "event": position})
            for position in range(start, start + BATCH_SIZE)
        )
        send_request("POST", "/v1/events?producer=source&acknowledgement=accepted", "\n".join(lines))


def count_effects() -> int:
    return sum(map(len, effects_by_key.values()))


def consume_effects(cursor: str, expected_count: int) -> str:
    def fetch_page() -> bool:
        nonlocal cursor
        page = send_request("POST", SUBSCRIPTION + "/fetch?wait_ms=500", json.dumps({"cursor": cursor}))
        for emit in page["emits"]:
            effects_by_key[emit["key"]].append(emit["value"])
        cursor = page["cursor"]
        return count_effects() >= expected_count

    wait_until(f"{expected_count} effects have arrived", fetch_page)
    return cursor


def list_expected_effects(event_count: int) -> list[str]:
    divisors = {"event": 1, "timer": 7, "call": 101}
    return [f"{kind} {position}" for kind, step in divisors.items() for position in range(step, event_count + 1, step)]


def check_effects(event_count: int) -> None:
    effects = [value["lastEffect"] for values in effects_by_key.values() for value in values]
    assert sorted(effects) == sorted(list_expected_effects(event_count)), "an effect is missing or repeated"
    for key, values in effects_by_key.items():
        assert [value["effectCount"] for value in values] == list(range(1, len(values) + 1)), f"key {key} lost state"
        positions = [int(value["lastEffect"][6:]) for value in values if value["lastEffect"].startswith("event")]
        assert positions == sorted(positions), f"the events of key {key} are out of order"
    assert all(len(ids) == 1 for ids in call_ids.values()), "a call has two ids"
    listed_keys, query = [], ""
    while True:
        page = send_request("GET", f"/v1/keys/ledger?limit=1000{query}")
        listed_keys += [entry["key"] for entry in page["keys"]]
        if not page.get("next_cursor"):
            break
        query = "&cursor=" + page["next_cursor"]
    assert sorted(listed_keys) == sorted(effects_by_key), "the listing differs from the keys with effects"


def run_upgrade() -> None:
    old_jar, new_jar = build_application(OLD), build_application(NEW)
    start_nodes(OLD, old_jar, is_new_cluster=True)
    cursor = send_request("POST", SUBSCRIPTION + "/claim")["cursor"]
    submit_events(1, 100_000)
    cursor = consume_effects(cursor, 50_000)
    is_service_down.set()
    submit_events(100_001, 150_000)
    wait_until("a call has failed", lambda: len(call_ids) > len(answered_calls))
    stop_nodes()
    open_call_count = 150_000 // 101 - len(answered_calls)
    consumed_count = count_effects()

    subprocess.run([NEW / "bin/dockslip", "check-values", "--app", new_jar], check=True, env=ENVIRONMENT)
    is_service_down.clear()
    # The calls that were open finish with the old jar, as the upgrade from format 2 requires.
    start_nodes(NEW, old_jar, is_new_cluster=False)
    resume_position = send_request("POST", "/v1/events?producer=source", "")["resume_position"]
    assert resume_position <= 150_000, f"resume_position is {resume_position}"
    submit_events(resume_position + 1, 200_000)
    cursor = send_request("POST", SUBSCRIPTION + "/claim", json.dumps({"cursor": cursor}))["cursor"]
    wait_until("all calls are answered", lambda: len(answered_calls) == 200_000 // 101)
    stop_nodes()
    start_nodes(NEW, new_jar, is_new_cluster=False)
    submit_events(200_001, 220_000)
    consume_effects(cursor, len(list_expected_effects(220_000)))
    check_effects(220_000)
    print(f"{OLD.name}: {count_effects()} effects once each. At the stop, {open_call_count} calls were unanswered, "
          f"{consumed_count} effects were consumed, and resume_position was {resume_position}")


DIRECTORY.mkdir(parents=True)
server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT), PaymentService, bind_and_activate=False)
server.request_queue_size = 1024
server.server_bind()
server.server_activate()
threading.Thread(target=server.serve_forever, daemon=True).start()
try:
    run_upgrade()
finally:
    stop_nodes()
