"""Sends idempotent requests, and repeats them on other nodes."""

import contextlib
import http.client
import json
import os
import random
import ssl
import threading
import time
import urllib.parse
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

_TRANSIENT_STATUSES = (429, 502, 503, 504)
_ATTEMPT_TIMEOUT_SECONDS = 20
_MAX_BACKOFF_SECONDS = 1.0
_CHUNK_BYTES = 1 << 16
_PROBLEM_PREFIX = "urn:dockslip:problem:"
_OUTCOMES = ("not_applied", "failed", "unknown")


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

    def __reduce__(self) -> tuple[Any, ...]:
        """Lets the error pass from a worker process to its pool."""
        return type(self), (self.problem, self.outcome == "unknown"), vars(self)


class _Failure(NamedTuple):
    problem: Mapping[str, Any]
    is_transient: bool
    retry_after: float = 0
    is_untrusted: bool = False


def encode_json(value: Any) -> str:
    return json.dumps(value, separators=(",", ":"), allow_nan=False)


def format_path(*segments: str, **query: Any) -> str:
    """Percent-encodes each segment, and omits the query parameters that are None."""
    path = "".join("/" + urllib.parse.quote(segment, safe="") for segment in segments)
    parameters = {name: value for name, value in query.items() if value is not None}
    query_string = urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)
    return f"/v1{path}?{query_string}" if parameters else f"/v1{path}"


class Transport:
    """Each thread of each process keeps one connection, and leaves a node that fails."""

    def __init__(
        self, urls: Sequence[str], token: str | None, ca_file: str | None, timeout: float
    ) -> None:
        if isinstance(urls, str) or not urls:
            raise ValueError(f"urls is {urls!r}; expected a list with at least one URL")
        self._nodes = [urllib.parse.urlsplit(url) for url in urls]
        for node in self._nodes:
            if node.scheme not in ("http", "https") or not node.hostname or node.path.strip("/"):
                raise ValueError(f"url {node.geturl()!r} must have the form https://HOST:PORT")
        token = token and token.removeprefix("\ufeff").strip()
        if token and not (token.isascii() and token.isprintable()):
            raise ValueError("token must be printable ASCII")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._ca_file = ca_file and os.path.abspath(ca_file)
        self._tls_context = ssl.create_default_context(cafile=ca_file)
        self._timeout = timeout
        # A node that hangs leaves time for two others.
        self._attempt_timeout = min(timeout / min(len(urls), 3), _ATTEMPT_TIMEOUT_SECONDS)
        self._local = threading.local()

    def send_request(
        self,
        path: str,
        expected_member: str | None,
        body: str | None = None,
        headers: Mapping[str, str] | None = None,
        wait: float = 0,
    ) -> Any:
        """Sends a GET, or a POST of body. The node may hold the request for wait seconds.

        A node's success has expected_member, or is an empty object if that is None.
        """
        deadline = time.monotonic() + self._timeout + wait
        backoff = 0.05
        may_be_applied = False
        untrusted_count = 0
        while True:
            answer = self._send_attempt(path, expected_member, body, headers or {}, wait)
            if not isinstance(answer, _Failure):
                return answer
            if answer.is_transient:
                self.close()
                self._local.node_index += 1
            delay = max(answer.retry_after, random.uniform(backoff / 2, backoff))
            untrusted_count = untrusted_count + 1 if answer.is_untrusted else 0
            is_final = not answer.is_transient or untrusted_count == len(self._nodes)
            if is_final or time.monotonic() + delay >= deadline:
                raise DockslipError(answer.problem, may_be_applied)
            may_be_applied |= answer.problem["outcome"] == "unknown"
            time.sleep(delay)
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)

    def close(self) -> None:
        """Closes the calling thread's connection."""
        connection = vars(self._local).pop("connection", None)
        if connection is not None:
            connection.close()

    def _send_attempt(
        self,
        path: str,
        expected_member: str | None,
        body: str | None,
        headers: Mapping[str, str],
        wait: float,
    ) -> dict[str, Any] | _Failure:
        connection = self._get_connection()
        connection.timeout = self._attempt_timeout + wait
        if connection.sock is not None:
            connection.sock.settimeout(connection.timeout)
        origin = f"{connection.host}:{connection.port}"
        payload = memoryview((body or "").encode())
        # The socket's timeout covers a whole write, so one write would limit the upload's duration.
        chunks = (payload[start : start + _CHUNK_BYTES] for start in range(0, len(payload), _CHUNK_BYTES))
        content_headers = {"Content-Type": "application/json", "Content-Length": str(len(payload))}
        try:
            connection.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else chunks,
                {**self._headers, **({} if body is None else content_headers), **headers},
            )
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.close()
            if isinstance(error, ssl.SSLCertVerificationError):
                problem = {"type": "no-response", "detail": f"{origin}: {error}", "outcome": "not_applied"}
                return _Failure(problem, is_transient=True, is_untrusted=True)
            return _create_unknown_failure(f"{origin}: {error!r}")
        except BaseException:
            self.close()  # The connection may hold half of a request.
            raise
        document = _parse_object(content)
        header = response.getheader("Retry-After", "")
        retry_after = int(header) if header.isdecimal() else 0
        if document is not None:
            if response.status >= 300 and _is_problem(document):
                return _Failure(document, response.status in _TRANSIENT_STATUSES, retry_after)
            if response.status < 300 and (
                not document if expected_member is None else expected_member in document
            ):
                return document
        detail = f"{origin} answered with status {response.status}, and not as a Dockslip node"
        return _create_unknown_failure(detail, retry_after)

    def _get_connection(self) -> http.client.HTTPConnection:
        state = vars(self._local)
        if state.get("pid") != os.getpid():
            self.close()  # A forked child would read the responses to its parent's requests.
            state["pid"] = os.getpid()
        if "connection" in state and state["connection"].sock is None:
            self.close()  # It would reconnect by itself, with its earlier authorities.
        if "connection" not in state:
            index = state.setdefault("node_index", random.randrange(len(self._nodes)))
            node = self._nodes[index % len(self._nodes)]
            state["connection"] = (
                http.client.HTTPSConnection(node.netloc, context=self._load_tls_context())
                if node.scheme == "https"
                else http.client.HTTPConnection(node.netloc)
            )
        connection: http.client.HTTPConnection = state["connection"]
        return connection

    def _load_tls_context(self) -> ssl.SSLContext:
        """Reads ca_file again, and keeps the previous authorities while it is invalid."""
        if self._ca_file:
            with contextlib.suppress(OSError):
                self._tls_context = ssl.create_default_context(cafile=self._ca_file)
        return self._tls_context


def _parse_object(content: bytes) -> dict[str, Any] | None:
    try:
        document = json.loads(content)
    except ValueError:
        return None
    return document if isinstance(document, dict) else None


def _is_problem(document: Mapping[str, Any]) -> bool:
    return (
        str(document.get("type")).startswith(_PROBLEM_PREFIX)
        and document.get("outcome") in _OUTCOMES
        and "detail" in document
    )


def _create_unknown_failure(detail: str, retry_after: float = 0) -> _Failure:
    problem = {"type": "no-response", "detail": detail, "outcome": "unknown"}
    return _Failure(problem, is_transient=True, retry_after=retry_after)
