"""Sends idempotent requests, and repeats them on other nodes."""

import http.client
import json
import random
import ssl
import threading
import time
import urllib.parse
from collections.abc import Mapping, Sequence
from typing import Any

_TRANSIENT_STATUSES = (429, 502, 503, 504)
_ATTEMPT_TIMEOUT_SECONDS = 20
_MAX_BACKOFF_SECONDS = 1.0
_PROBLEM_PREFIX = "urn:dockslip:problem:"


class DockslipError(Exception):
    """A request has failed, or has not succeeded within the client's timeout.

    type is the end of the problem's type, such as "fenced". outcome is "not_applied", "failed",
    or "unknown" if any attempt may have had an effect. problem is the node's whole document.
    """

    def __init__(self, problem: Mapping[str, Any], may_be_applied: bool) -> None:
        super().__init__(problem["detail"])
        self.problem = problem
        self.type: str = problem["type"].removeprefix(_PROBLEM_PREFIX)
        is_uncertain = may_be_applied and problem["outcome"] == "not_applied"
        self.outcome: str = "unknown" if is_uncertain else problem["outcome"]


def encode_json(value: Any) -> str:
    return json.dumps(value, separators=(",", ":"), allow_nan=False)


def format_path(*segments: str, **query: Any) -> str:
    """Percent-encodes each segment, and omits the query parameters that are None."""
    path = "".join("/" + urllib.parse.quote(segment, safe="") for segment in segments)
    parameters = {name: value for name, value in query.items() if value is not None}
    query_string = urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)
    return f"/v1{path}?{query_string}" if parameters else f"/v1{path}"


class Transport:
    """Each thread keeps one connection, and moves to the next node after a transient failure."""

    def __init__(
        self, urls: Sequence[str], token: str | None, ca_file: str | None, timeout: float
    ) -> None:
        if isinstance(urls, str) or not urls:
            raise ValueError(f"urls is {urls!r}; expected a list with at least one URL")
        self._nodes = [urllib.parse.urlsplit(url) for url in urls]
        for node in self._nodes:
            if node.scheme not in ("http", "https") or not node.hostname or node.path.strip("/"):
                raise ValueError(f"url {node.geturl()!r} must have the form https://HOST:PORT")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._tls_context = ssl.create_default_context(cafile=ca_file)
        self._timeout = timeout
        self._local = threading.local()

    def send_request(
        self,
        path: str,
        body: str | None = None,
        headers: Mapping[str, str] | None = None,
        wait: float = 0,
    ) -> Any:
        """Sends a GET, or a POST of body. The node may hold the request for wait seconds."""
        deadline = time.monotonic() + self._timeout + wait
        backoff = 0.05
        may_be_applied = False
        while True:
            status, document, retry_after = self._send_attempt(path, body, headers or {}, wait)
            if status < 300:
                return document
            delay = max(retry_after, random.uniform(backoff / 2, backoff))
            if status not in _TRANSIENT_STATUSES or time.monotonic() + delay >= deadline:
                raise DockslipError(document, may_be_applied)
            may_be_applied |= document["outcome"] == "unknown"
            self.close()
            self._local.node_index += 1
            time.sleep(delay)
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)

    def close(self) -> None:
        """Closes the calling thread's connection."""
        connection = vars(self._local).pop("connection", None)
        if connection is not None:
            connection.close()

    def _send_attempt(
        self, path: str, body: str | None, headers: Mapping[str, str], wait: float
    ) -> tuple[int, Any, float]:
        connection = self._get_connection()
        connection.timeout = min(self._timeout, _ATTEMPT_TIMEOUT_SECONDS) + wait
        if connection.sock is not None:
            connection.sock.settimeout(connection.timeout)
        origin = f"{connection.host}:{connection.port}"
        content_type = {} if body is None else {"Content-Type": "application/json"}
        try:
            connection.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else body.encode(),
                {**self._headers, **content_type, **headers},
            )
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.close()
            if isinstance(error, ssl.SSLCertVerificationError):
                raise
            return 504, _create_problem(f"{origin}: {error!r}"), 0
        except BaseException:
            self.close()  # The connection may hold half of a request.
            raise
        if "json" not in response.getheader("Content-Type", ""):
            detail = f"{origin} answered with status {response.status}, and without JSON"
            return max(response.status, 300), _create_problem(detail), 0
        retry_after = response.getheader("Retry-After", "")
        return response.status, json.loads(content), int(retry_after) if retry_after.isdigit() else 0

    def _get_connection(self) -> http.client.HTTPConnection:
        state = vars(self._local)
        if "connection" not in state:
            index = state.setdefault("node_index", random.randrange(len(self._nodes)))
            node = self._nodes[index % len(self._nodes)]
            state["connection"] = (
                http.client.HTTPSConnection(node.netloc, context=self._tls_context)
                if node.scheme == "https"
                else http.client.HTTPConnection(node.netloc)
            )
        connection: http.client.HTTPConnection = state["connection"]
        return connection


def _create_problem(detail: str) -> dict[str, str]:
    return {"type": "no-response", "detail": detail, "outcome": "unknown"}
