"""Small helpers of the trials."""

import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar

A = TypeVar("A")
B = TypeVar("B")


class Missed(Exception):
    """The product falls short. The message has the figure."""


def require(holds: object, why: str) -> None:
    if not holds:
        raise Missed(why)


def say(*words: object) -> None:
    print(*words, flush=True)


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def wait_for(what: str, test: Callable[[], A | None], seconds: float) -> A:
    """The first true result of `test`."""
    end = time.monotonic() + seconds
    while not (result := test()):
        require(time.monotonic() < end, f"not within {seconds} s: {what}")
        time.sleep(0.1)
    return result


def parallel(function: Callable[[A], B], items: Iterable[A], workers: int = 16) -> list[B]:
    with ThreadPoolExecutor(workers) as pool:
        return list(pool.map(function, items))


@contextmanager
def repeating(*actions: Callable[[], object]) -> Iterator[None]:
    """Each action runs over and over, in a thread of its own."""
    done = threading.Event()

    def repeat(action: Callable[[], object]) -> None:
        while not done.is_set():
            action()

    with ThreadPoolExecutor(max(1, len(actions))) as pool:
        running = [pool.submit(repeat, action) for action in actions]
        try:
            yield
        finally:
            done.set()
        for it in running:
            it.result()
