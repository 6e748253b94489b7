"""Reads one share of a subscription."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, TypedDict

from .transport import DockslipError, Transport, encode_json, format_path


class Emit(TypedDict):
    partition: int
    sequence: int
    key_type: str
    key: str
    invocation_id: int
    value: Any


@dataclass(frozen=True)
class Page:
    """Emits in order for each key, and the cursor after them. It can advance without emits."""

    emits: list[Emit]
    cursor: str


class Consumer:
    """A claim from Client.subscribe. It fails with type "fenced" after a later one of its share."""

    def __init__(
        self, transport: Transport, output: str, subscription: str, claim: Mapping[str, Any]
    ) -> None:
        self._transport = transport
        self._segments = ("outputs", output, "subscriptions", subscription)
        self.cursor: str = self._claim_share(claim)["cursor"]
        # A split's new partition waits for an acknowledgement that a crash may have omitted.
        self.acknowledge(Page([], self.cursor))

    def fetch_page(self, wait: float = 5) -> Page:
        """Returns the emits after the last acknowledged page, waiting up to wait seconds for one."""
        path = format_path(*self._segments, "fetch", wait_ms=round(wait * 1000))
        body = encode_json({"cursor": self.cursor})
        page = self._transport.send_request(path, "emits", body, wait=wait)
        return Page(page["emits"], page["cursor"])

    def acknowledge(self, page: Page) -> None:
        """Moves past page, and lets the cluster delete its emits."""
        self.cursor = page.cursor
        path = format_path(*self._segments, "acknowledge")
        self._transport.send_request(path, None, encode_json({"cursor": page.cursor}))

    def _claim_share(self, claim: Mapping[str, Any]) -> Any:
        """Confirms a claim that creates a deleted subscription again, which a delayed one cannot."""
        path, body = format_path(*self._segments, "claim"), encode_json(claim)
        try:
            return self._transport.send_request(path, "cursor", body)
        except DockslipError as error:
            if error.type != "precondition-required":
                raise
            headers = {"If-Match": error.problem["etag"]}
        return self._transport.send_request(path, "cursor", body, headers)
