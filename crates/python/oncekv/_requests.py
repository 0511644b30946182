"""Every request, written once for both clients."""

import os
from collections.abc import Iterable, Mapping
from datetime import timedelta
from functools import partial
from pathlib import Path

from . import _native
from ._calls import Call
from ._operations import Operation, WriteOptions, described
from ._results import Deleted, Download, Folder, Object, Record, Scan, Version, record, scan_with, version_of

_native.warm_up((WriteOptions(), {"values": False, "attributes": False}, timedelta(), Path(), [""]))


class Base:
    def __init__(
        self,
        endpoint: str | Iterable[str] = "http://127.0.0.1:7400",
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 30,
        deadline: float | None = None,
        bulk: bool = False,
        zone: str | None = None,
        cache_bytes: int | None = None,
        whole_values: bool = False,
    ) -> None:
        """Checks the settings, and connects to nothing yet.

        `endpoint` is any node's URL, or those of several. `ca_file` has certificates to trust in place of the system's.
        No new attempt at a request begins after `timeout` seconds, and `deadline` also ends one that is under way.
        The requests of a `bulk` client get only what others leave. Reads and puts go to the replicas in `zone`.

        A put sends only what has changed in a value that the client has lately read or saved, and other text goes
        compressed. `cache_bytes` bounds the memory for that, by default to 256 MiB. `whole_values` turns both off.
        """
        urls = [endpoint] if isinstance(endpoint, str) else list(endpoint)
        pem = None if ca_file is None else Path(ca_file).read_bytes()
        limit = None if deadline is None else timedelta(seconds=deadline)
        settings = timedelta(seconds=timeout), limit, bulk, zone, cache_bytes, whole_values
        self._new = partial(_native.Client, urls, token and token.strip(), pem, *settings)
        self._made = os.getpid(), self._new()

    @property
    def _native(self) -> _native.Client:
        # A forked process must not share its parent's connections.
        if self._made[0] != os.getpid():
            self._made = os.getpid(), self._new()
        return self._made[1]


def head(self: Base, key: str) -> Call[Record | None]:
    """All about the key's latest value but its bytes. `None` if it has none."""
    return Call(self._native.head(key), lambda found: record(found) if found else None)


def _check_range(start: int, end: int | None) -> None:
    if start < 0 or (end is not None and end <= start):
        raise ValueError("a range needs 0 <= start < end")


def get(
    self: Base,
    key: str,
    *,
    version: str | None = None,
    start: int = 0,
    end: int | None = None,
    if_version: str | None = None,
    unless_version: str | None = None,
) -> Call[Object | None]:
    """The key's latest value, or that `version` of it. `None` if it has none.

    It gives only the bytes from `start` and before `end`. It raises `ConditionFailed` if the key doesn't have
    `if_version`, or still has `unless_version`.
    """
    _check_range(start, end)
    call = self._native.get(key, (version, start, end, if_version, unless_version))
    return Call(call, lambda found: Object(*found) if found else None)


def download(
    self: Base,
    key: str,
    *,
    version: str | None = None,
    start: int = 0,
    end: int | None = None,
    if_version: str | None = None,
    unless_version: str | None = None,
) -> Call[Download | None]:
    """As `get`, for a value that may be too large for memory. Its `size` is that of the range."""
    _check_range(start, end)
    call = self._native.download(key, (version, start, end, if_version, unless_version))
    return Call(call, lambda found: Download(*found) if found else None)


def put(
    self: Base,
    key: str,
    value: bytes | os.PathLike[str],
    *,
    if_version: str | None = None,
    if_absent: bool = False,
    content_type: str | None = None,
    attributes: Mapping[str, str] | None = None,
    expires: str | None = None,
    idempotency_key: str | None = None,
) -> Call[str]:
    """Stores some bytes, or the file at a `Path`, and gives the new version. It `expires` after a time such as `1h`.

    Every write is tried again safely. With your own `idempotency_key`, you can repeat it too, for five minutes.
    """
    options = WriteOptions(
        if_version=if_version,
        if_absent=if_absent,
        attributes=described(content_type, attributes),
        expires=expires,
        idempotency_key=idempotency_key,
    )
    if isinstance(value, os.PathLike):
        return Call(self._native.put_file(key, value, options), str)
    return Call(self._native.put(key, value, options), str)


def save(
    self: Base, key: str, version: str, old: bytes, new: bytes, *, idempotency_key: str | None = None
) -> Call[str]:
    """Sends only the edits that turn `old`, which must be the bytes of `version`, into `new`. Gives the new version.

    It raises `ConditionFailed` if the key has another version by now.
    """
    return Call(self._native.save(key, version, old, new, WriteOptions(idempotency_key=idempotency_key)), str)


def append(self: Base, key: str, added: bytes, *, idempotency_key: str | None = None) -> Call[str]:
    """Adds bytes to the end of a value, which must exist, and gives the new version."""
    return Call(self._native.append(key, added, WriteOptions(idempotency_key=idempotency_key)), str)


def delete(self: Base, key: str, *, if_version: str | None = None, idempotency_key: str | None = None) -> Call[None]:
    """Deletes a key. It succeeds also if the key was absent."""
    options = WriteOptions(if_version=if_version, idempotency_key=idempotency_key)
    return Call(self._native.delete(key, options), lambda _: None)


def versions(self: Base, key: str) -> Call[list[Version]]:
    """The key's current version and those that a rule has kept, the newest first."""
    return Call(self._native.versions(key), lambda items: [version_of(item) for item in items])


def delete_version(self: Base, key: str, version: str) -> Call[None]:
    """Destroys a version for good, which takes an owner's key. If it was the newest, the one before becomes current."""
    return Call(self._native.delete_version(key, version), lambda _: None)


def _check_rule_prefix(prefix: str, is_for_all: bool) -> None:
    # As when a setting is missing.
    if (prefix == "") != is_for_all:
        raise ValueError("the rule for every key takes both an empty prefix and all=True")


def set_rule(
    self: Base,
    prefix: str,
    *,
    all: bool = False,
    history: bool = False,
    every: str | None = None,
    keep_for: str | None = None,
    expire: str | None = None,
) -> Call[None]:
    """As `oncekv rule set`, with times such as `10m`. It needs an admin key. An empty prefix needs `all=True`."""
    _check_rule_prefix(prefix, all)
    history = history or every is not None or keep_for is not None
    return Call(self._native.set_rule(prefix, history, every, keep_for, expire), lambda _: None)


def remove_rule(self: Base, prefix: str, *, all: bool = False) -> Call[None]:
    """As `oncekv rule remove`. An empty prefix needs `all=True`."""
    _check_rule_prefix(prefix, all)
    return Call(self._native.remove_rule(prefix), lambda _: None)


def delete_prefix(self: Base, prefix: str) -> Call[int]:
    """Deletes the keys that begin with a text, which may not be empty, in steps. Gives their number."""
    return Call(self._native.delete_prefix(prefix), int)


def batch(self: Base, operations: Iterable[Operation], *, idempotency_key: str | None = None) -> Call[list[str | None]]:
    """Applies all of up to 1,000 operations at one moment, or none. Gives each one's new version, if it has one."""
    return Call(
        self._native.batch([it._native for it in operations], WriteOptions(idempotency_key=idempotency_key)), list
    )


def scan(
    self: Base,
    prefix: str,
    *,
    start: str | None = None,
    end: str | None = None,
    limit: int | None = None,
    values: bool = False,
    attributes: bool = False,
) -> Call[Scan[Record]]:
    """The keys that begin with `prefix`, from `start` and before `end`."""
    options = {"prefix": prefix, "start": start, "end": end, "limit": limit, "values": values, "attributes": attributes}
    return Call(self._native.scan(options), lambda native: Scan(native, record))


def list_folder(
    self: Base,
    prefix: str,
    *,
    delimiter: str = "/",
    limit: int | None = None,
    values: bool = False,
    attributes: bool = False,
) -> Call[Scan[Record | Folder]]:
    """As `scan`, but each subfolder is one entry."""
    options = {"prefix": prefix, "delimiter": delimiter, "limit": limit, "values": values, "attributes": attributes}
    return Call(self._native.scan(options), scan_with(Folder))


def resume(
    self: Base, cursor: str, *, limit: int | None = None, values: bool = False, attributes: bool = False
) -> Call[Scan[Record | Folder]]:
    """Goes on from a scan's `cursor`, at the same point in the commit order. A cursor lasts for a minute unused."""
    if not cursor:
        raise ValueError("there is no cursor, so the scan has ended")
    options = {"cursor": cursor, "limit": limit, "values": values, "attributes": attributes}
    return Call(self._native.scan(options), scan_with(Folder))


def changes(
    self: Base,
    prefix: str,
    since: str | None,
    *,
    start: str | None = None,
    end: str | None = None,
    wait: float = 0,
    may_miss_deletes: bool = False,
    values: bool = False,
    attributes: bool = False,
) -> Call[Scan[Record | Deleted]]:
    """The keys that have changed since the `point` of a scan of the same span, or for `None` all. Some may be repeats.

    If there is none, it waits for up to `wait` seconds. It raises `PointGone` once the point is too old, unless it
    `may_miss_deletes` that the cluster has forgotten.
    """
    options = {"prefix": prefix, "start": start, "end": end, "values": values, "attributes": attributes}
    return Call(self._native.changes(since, timedelta(seconds=wait), may_miss_deletes, options), scan_with(Deleted))
