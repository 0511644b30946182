"""The two ways to wait for a request."""

import asyncio
import os
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from typing import Any, ClassVar, Generic, TypeVar

from . import _native

T = TypeVar("T")

os.register_at_fork(before=_native.before_fork, after_in_parent=_native.after_fork, after_in_child=_native.after_fork)


class _Waiters:
    """One event loop's calls, for as long as any is under way."""

    _all: ClassVar[dict[tuple[int, asyncio.AbstractEventLoop], "_Waiters"]] = {}

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._pid, self._loop, self._inbox, self._numbers = os.getpid(), loop, _native.Inbox(), count()
        self._futures: dict[int, asyncio.Future[tuple[Any, BaseException | None]]] = {}
        loop.add_reader(self._inbox.fileno(), self._settle)
        self._all[self._pid, loop] = self

    @classmethod
    def of_running_loop(cls) -> "_Waiters":
        loop = asyncio.get_running_loop()
        return cls._all.get((os.getpid(), loop)) or cls(loop)

    def _settle(self) -> None:
        for number, result, error in self._inbox.take():
            if (future := self._futures.get(number)) and not future.cancelled():
                future.set_result((result, error))

    async def run(self, call: _native.Call) -> tuple[Any, BaseException | None]:
        number = next(self._numbers)
        self._futures[number] = self._loop.create_future()
        try:
            call.start(self._inbox, number)
            return await self._futures[number]
        finally:
            call.cancel()
            del self._futures[number]
            # A forked process shares its parent's selector.
            if not self._futures and self._pid == os.getpid():
                del self._all[self._pid, self._loop]
                self._loop.remove_reader(self._inbox.fileno())


@dataclass(slots=True)
class Call(Generic[T]):
    native: _native.Call
    convert: Callable[[Any], T]

    def wait(self) -> T:
        return self.convert(self.native.wait())

    async def run(self) -> T:
        result, error = await _Waiters.of_running_loop().run(self.native)
        if error is not None:
            raise error
        return self.convert(result)
