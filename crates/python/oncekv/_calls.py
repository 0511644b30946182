"""The two ways to wait for a request."""

import asyncio
import atexit
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from . import _native

T = TypeVar("T")

atexit.register(_native.begin_exit)


@dataclass(slots=True)
class Call(Generic[T]):
    native: _native.Call
    convert: Callable[[Any], T]

    def wait(self) -> T:
        return self.convert(self.native.wait())

    async def run(self) -> T:
        loop = asyncio.get_running_loop()
        future: asyncio.Future[tuple[Any, BaseException | None]] = loop.create_future()

        def settle(result: Any, error: BaseException | None) -> None:
            if not future.cancelled():
                future.set_result((result, error))

        def done(result: Any, error: BaseException | None) -> None:
            with suppress(RuntimeError):  # The loop has been closed.
                loop.call_soon_threadsafe(settle, result, error)

        self.native.start(done)
        try:
            result, error = await future
        finally:
            self.native.cancel()
        if error is not None:
            raise error
        return self.convert(result)
