"""A client for oncekv. `Client` blocks, and `AsyncClient` has the same methods as coroutines."""

from ._clients import AsyncClient, Client
from ._errors import ConditionFailed, Error, OutcomeUnknown, PointGone, Refused, ScanBroken, Unavailable
from ._operations import Operation
from ._results import Deleted, Download, Folder, Object, Record, Scan, Version

__all__ = [
    "AsyncClient",
    "Client",
    "ConditionFailed",
    "Deleted",
    "Download",
    "Error",
    "Folder",
    "Object",
    "Operation",
    "OutcomeUnknown",
    "PointGone",
    "Record",
    "Refused",
    "Scan",
    "ScanBroken",
    "Unavailable",
    "Version",
]
