"""A client for the HTTP API of a Dockslip cluster."""

from .client import BatchResult, Client, Event, EventResult
from .consumer import Consumer, Emit, Page
from .transport import DockslipError

__all__ = [
    "BatchResult",
    "Client",
    "Consumer",
    "DockslipError",
    "Emit",
    "Event",
    "EventResult",
    "Page",
]
