"""The two clients, which differ only in how they wait."""

from collections.abc import Callable, Coroutine
from functools import wraps
from typing import Any, ParamSpec, TypeVar

from . import _requests
from ._calls import Call

P = ParamSpec("P")
T = TypeVar("T")


def _blocking(request: Callable[P, Call[T]]) -> Callable[P, T]:
    @wraps(request)
    def method(*args: P.args, **kwargs: P.kwargs) -> T:
        return request(*args, **kwargs).wait()

    return method


def _awaited(request: Callable[P, Call[T]]) -> Callable[P, Coroutine[Any, Any, T]]:
    @wraps(request)
    async def method(*args: P.args, **kwargs: P.kwargs) -> T:
        return await request(*args, **kwargs).run()

    return method


class Client(_requests.Base):
    """A client that blocks. Threads and forked processes may share one, and it needs no closing."""

    head = _blocking(_requests.head)
    get = _blocking(_requests.get)
    download = _blocking(_requests.download)
    put = _blocking(_requests.put)
    save = _blocking(_requests.save)
    append = _blocking(_requests.append)
    delete = _blocking(_requests.delete)
    delete_prefix = _blocking(_requests.delete_prefix)
    versions = _blocking(_requests.versions)
    delete_version = _blocking(_requests.delete_version)
    set_rule = _blocking(_requests.set_rule)
    remove_rule = _blocking(_requests.remove_rule)
    batch = _blocking(_requests.batch)
    scan = _blocking(_requests.scan)
    list_folder = _blocking(_requests.list_folder)
    resume = _blocking(_requests.resume)
    changes = _blocking(_requests.changes)


class AsyncClient(_requests.Base):
    """A client for asyncio. A write that is cancelled may still be applied."""

    head = _awaited(_requests.head)
    get = _awaited(_requests.get)
    download = _awaited(_requests.download)
    put = _awaited(_requests.put)
    save = _awaited(_requests.save)
    append = _awaited(_requests.append)
    delete = _awaited(_requests.delete)
    delete_prefix = _awaited(_requests.delete_prefix)
    versions = _awaited(_requests.versions)
    delete_version = _awaited(_requests.delete_version)
    set_rule = _awaited(_requests.set_rule)
    remove_rule = _awaited(_requests.remove_rule)
    batch = _awaited(_requests.batch)
    scan = _awaited(_requests.scan)
    list_folder = _awaited(_requests.list_folder)
    resume = _awaited(_requests.resume)
    changes = _awaited(_requests.changes)
