"""Submits events, reads keys and opens consumers."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Literal, TypedDict

from .consumer import Consumer
from .transport import Transport, encode_json, format_path

_PROCESSING_WAIT_SECONDS = 10


@dataclass(frozen=True)
class Event:
    """A batch's line. It has a position if the batch has a producer, or else an idempotency key."""

    key_type: str
    key: str
    event: Any
    idempotency_key: str | None = None
    position: int | None = None


class EventResult(TypedDict, total=False):
    outcome: Literal["processed", "accepted", "failed"]
    reply: Any
    error: str
    line: int


class BatchResult(TypedDict, total=False):
    outcome: Literal["processed", "accepted", "position_used"]
    event_count: int
    failed_count: int
    resume_position: int
    results: list[EventResult]


class Client:
    """Retries each request on the nodes of urls for up to timeout seconds. Thread-safe."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str | None = None,
        ca_file: str | None = None,
        timeout: float = 60,
    ) -> None:
        self._transport = Transport(urls, token, ca_file, timeout)

    def submit_event(
        self, key_type: str, key: str, event: Any, idempotency_key: str
    ) -> EventResult:
        """Applies event once for each idempotency_key. A dead letter raises "event-failed"."""
        if not (idempotency_key.isascii() and idempotency_key.isprintable()):
            raise ValueError(f"idempotency_key {idempotency_key!r} must be printable ASCII")
        result: EventResult = self._transport.send_request(
            format_path("keys", key_type, key, "events"),
            "outcome",
            encode_json(event),
            {"Idempotency-Key": encode_json(idempotency_key)},
            _PROCESSING_WAIT_SECONDS,
        )
        return result

    def submit_batch(
        self,
        events: Iterable[Event],
        producer: str | None = None,
        previous_position: int | None = None,
    ) -> BatchResult:
        """Returns once every event is durable. Dead letters are among the result's lines."""
        lines = (
            {name: value for name, value in vars(event).items() if value is not None}
            for event in events
        )
        result: BatchResult = self._transport.send_request(
            format_path("events", producer=producer, previous_position=previous_position),
            "outcome",
            "\n".join(map(encode_json, lines)),
            {"Content-Type": "application/x-ndjson"},
            _PROCESSING_WAIT_SECONDS,
        )
        return result

    def read_key(self, key_type: str, key: str) -> dict[str, Any]:
        """Returns the key's "values", "timers" and "paused" flag, and what it waits for."""
        path = format_path("keys", key_type, key)
        state: dict[str, Any] = self._transport.send_request(path, "values")
        return state

    def read_map(self, key_type: str, key: str, name: str) -> Iterator[tuple[str, Any]]:
        """Yields the entries of a map state. Each page of them is a separate read."""
        first_entry_key = None
        while True:
            path = format_path("keys", key_type, key, "maps", name, first_entry_key=first_entry_key)
            page = self._transport.send_request(path, "entries")
            yield from page["entries"].items()
            first_entry_key = page.get("next_entry_key")
            if first_entry_key is None:
                return

    def subscribe(
        self,
        output: str,
        subscription: str,
        cursor: str | None = None,
        member_index: int = 0,
        member_count: int = 1,
        rewind: bool = False,
    ) -> Consumer:
        """Claims share member_index of member_count, at cursor or else the acknowledged one.

        A cursor behind the acknowledged one raises "conflict", unless rewind is set.
        """
        member = "founding_partitions"
        partitions = self._transport.send_request(format_path("application"), member)[member]
        if not 0 <= member_index < member_count <= len(partitions):
            raise ValueError(
                f"member_index {member_index} and member_count {member_count} must satisfy"
                f" 0 <= member_index < member_count <= {len(partitions)}"
            )
        claim = {"cursor": cursor, "partitions": partitions[member_index::member_count]}
        if rewind:
            claim["rewind"] = True
        return Consumer(self._transport, output, subscription, claim)

    def close(self) -> None:
        """Closes the calling thread's connection. The client stays usable."""
        self._transport.close()
