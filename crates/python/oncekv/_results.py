"""What reads give."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Generic, Self, TypeVar

from . import _native
from ._calls import Call
from ._errors import ScanBroken

T = TypeVar("T")


@dataclass(frozen=True, slots=True)
class Object:
    """A key's value. Its content type is among the `attributes`, as `content-type`."""

    value: bytes
    version: str
    modified: datetime
    attributes: dict[str, str]


@dataclass(frozen=True, slots=True)
class Record:
    """One key of a scan. It has `attributes` and a `value` only if those were asked for."""

    key: str
    version: str
    size: int
    modified: datetime
    attributes: dict[str, str] | None
    value: bytes | None


@dataclass(frozen=True, slots=True)
class Version:
    """The current one has not been `replaced`. One that is `deleted` stands for a delete, and has no value."""

    version: str
    size: int
    modified: datetime
    replaced: datetime | None
    deleted: bool


@dataclass(frozen=True, slots=True)
class Folder:
    prefix: str


@dataclass(frozen=True, slots=True)
class Deleted:
    """A key that has no value now. It may have had none at the earlier point either."""

    key: str


class _Stream(Generic[T]):
    def __init__(self, native: _native.Stream, convert: Callable[[Any], T]) -> None:
        self._native: _native.Stream | None = native
        self._convert = convert
        self._items: deque[Any] = deque()
        self._end: tuple[str | None, str | None] | None = None

    def _next_page(self) -> Call[None]:
        # A page that fails or is cancelled loses its items, so no later one may seem to follow the one before.
        native, self._native = self._native, None
        if native is None:
            raise ScanBroken("another read of it has failed, was cancelled, or is still under way")

        def receive(page: Any) -> None:
            self._items, self._end, self._native = deque(page[0]), page[1], native

        return Call(native.page(), receive)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        if not self._items and self._end is None:
            self._next_page().wait()
        if not self._items:
            raise StopIteration
        return self._convert(self._items.popleft())

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> T:
        if not self._items and self._end is None:
            await self._next_page().run()
        if not self._items:
            raise StopAsyncIteration
        return self._convert(self._items.popleft())


class Scan(_Stream[T]):
    """Entries in the order of their keys, as of one point in the commit order. Read it with `for` or `async for`."""

    def _ended(self) -> tuple[str | None, str | None]:
        if self._items or self._end is None:
            raise RuntimeError("read the scan to its end first")
        return self._end

    @property
    def cursor(self) -> str | None:
        """What to give `resume`, if the limit left something out."""
        return self._ended()[0]

    @property
    def point(self) -> str | None:
        """What to give `changes` as `since`. There is none beside a cursor, or before format 5."""
        return self._ended()[1]


class Download(_Stream[bytes]):
    """One version of a value, piece by piece. Read it with `for` or `async for`."""

    def __init__(
        self, size: int, version: str, modified: datetime, attributes: dict[str, str], native: _native.Stream
    ) -> None:
        super().__init__(native, bytes)
        self.size, self.version, self.modified, self.attributes = size, version, modified, attributes


def record(item: Any) -> Record:
    key, version, size, modified, attributes, value = item
    return Record(key, version, size, datetime.fromisoformat(modified), attributes, value)


def version_of(item: Any) -> Version:
    version, size, modified, replaced, deleted = item
    return Version(
        version, size, datetime.fromisoformat(modified), replaced and datetime.fromisoformat(replaced), deleted
    )


def scan_with(named: Callable[[str], T]) -> Callable[[_native.Stream], Scan[Record | T]]:
    return lambda native: Scan(native, lambda item: named(item) if isinstance(item, str) else record(item))
