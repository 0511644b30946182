"""The steps of a batch, and the options that they share with single writes."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Self

from . import _native


@dataclass(slots=True, kw_only=True)
class WriteOptions:
    if_version: str | None = None
    if_source_version: str | None = None
    if_absent: bool = False
    idempotency_key: str | None = None
    attributes: dict[str, str] | None = None
    expires: str | None = None


def described(content_type: str | None, attributes: Mapping[str, str] | None) -> dict[str, str] | None:
    return {**(attributes or {}), **({} if content_type is None else {"content-type": content_type})} or None


class Operation:
    """One step of a batch. Each is as the client's method of that name, where there is one."""

    def __init__(self, native: _native.Operation, **options: Any) -> None:
        self._native = native.with_options(WriteOptions(**options))

    @classmethod
    def put(
        cls,
        key: str,
        value: bytes,
        *,
        if_version: str | None = None,
        if_absent: bool = False,
        content_type: str | None = None,
        attributes: Mapping[str, str] | None = None,
    ) -> Self:
        attributes = described(content_type, attributes)
        return cls(_native.Operation.put(key, value), if_version=if_version, if_absent=if_absent, attributes=attributes)

    @classmethod
    def save(cls, key: str, version: str, old: bytes, new: bytes) -> Self:
        return cls(_native.Operation.save(key, version, old, new))

    @classmethod
    def append(cls, key: str, added: bytes) -> Self:
        return cls(_native.Operation.append(key, added))

    @classmethod
    def delete(cls, key: str, *, if_version: str | None = None) -> Self:
        return cls(_native.Operation.delete(key), if_version=if_version)

    @classmethod
    def check(cls, key: str, version: str | None) -> Self:
        """Fails the batch unless the key has this version, or for `None`, no value."""
        return cls(_native.Operation.check(key), if_version=version, if_absent=version is None)

    @classmethod
    def copy(
        cls,
        source: str,
        key: str,
        *,
        version: str | None = None,
        if_source_version: str | None = None,
        if_version: str | None = None,
        if_absent: bool = False,
    ) -> Self:
        """Gives `key` the value and attributes of `source`, which must exist, or of that `version` of it."""
        native = _native.Operation.copy(source, version, key)
        return cls(native, if_source_version=if_source_version, if_version=if_version, if_absent=if_absent)

    @classmethod
    def move(
        cls,
        source: str,
        key: str,
        *,
        if_source_version: str | None = None,
        if_version: str | None = None,
        if_absent: bool = False,
    ) -> Self:
        """As `copy`, and deletes `source`."""
        native = _native.Operation.rename(source, key)
        return cls(native, if_source_version=if_source_version, if_version=if_version, if_absent=if_absent)
