"""Forks, signals, and nodes that die."""

import json
import multiprocessing
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from oncekv import Client, Unavailable


def test_forked_processes_share_a_client_that_has_been_used(client, folder):
    def append(letter):
        with pytest.raises(RuntimeError, match="fork"):
            next(scan)
        for _ in range(50):
            client.append(folder, letter)

    client.put(folder, b"")
    scan = client.scan(folder)
    children = [multiprocessing.get_context("fork").Process(target=append, args=[it]) for it in (b"a", b"b")]
    for child in children:
        child.start()
    for child in children:
        child.join(timeout=300)
        child.kill()
    assert [child.exitcode for child in children] == [0, 0]
    assert (next(scan).size, sorted(client.get(folder).value)) == (0, sorted(b"ab" * 50))


def test_a_signal_ends_a_wait(client, folder):
    everything = client.changes(folder, None)
    assert list(everything) == []
    earlier = signal.signal(signal.SIGALRM, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        signal.alarm(1)
        list(client.changes(folder, everything.point, wait=3600))
    signal.signal(signal.SIGALRM, earlier)


def test_every_append_applies_once_though_its_leader_dies(own_cluster):
    def kill(node):
        os.kill(int((own_cluster.folder / f"n{node + 1}.pid").read_text()), signal.SIGKILL)

    def append(number):
        if number == 100:
            kill(nodes[-1])
        client.append("log", b"%d " % number)

    urls = [f"http://127.0.0.1:{own_cluster.port + node}" for node in range(3)]
    client = Client(urls)
    client.put("log", b"")
    leader = json.loads(own_cluster.http("GET", "/v1/routes?prefix=log").body)["routes"][0]["leader"]
    nodes = sorted(range(3), key=lambda node: urls[node] == leader)
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(append, range(400)))
    assert sorted(map(int, client.get("log").value.split())) == list(range(400))
    kill(nodes[0])
    with pytest.raises(Unavailable):
        Client(urls, deadline=1).get("log")


def test_the_example_backend_runs(own_cluster):
    example = Path(__file__).parents[3] / "examples/documents.py"
    output = subprocess.check_output([sys.executable, example, f"http://127.0.0.1:{own_cluster.port}"], text=True)
    assert output.splitlines() == [
        "After an autosave: {'plan': b'Write it twice.'}",
        "A save under the old name was refused",
        "After a restore and a rename: {'final': b'Write it once.'}",
    ]


SLOW_EXIT = """
import asyncio, atexit, sys, threading, time
atexit.register(lambda: print(asyncio.run(oncekv.AsyncClient(sys.argv[1]).get("absent"))))
import oncekv

class Slow:
    def __del__(self, sleep=time.sleep):
        sleep(1)

sys.dropped_while_finalizing = Slow()
"""
LINGERING_CALLBACK = """
class Loop(asyncio.SelectorEventLoop):
    def call_soon_threadsafe(self, *arguments):
        super().call_soon_threadsafe(*arguments)
        time.sleep(0.5)

Loop().run_until_complete(oncekv.AsyncClient(sys.argv[1]).get("absent"))
"""
BUSY_DAEMON_THREAD = """
def read(client):
    while True:
        client.get("absent")

threading.Thread(target=read, args=[oncekv.Client(sys.argv[1])], daemon=True).start()
time.sleep(0.2)
"""


@pytest.mark.parametrize("program", [LINGERING_CALLBACK, BUSY_DAEMON_THREAD], ids=["callback", "daemon"])
def test_a_program_exits_cleanly_while_another_thread_is_in_the_client(own_cluster, program):
    line = [sys.executable, "-c", SLOW_EXIT + program, f"http://127.0.0.1:{own_cluster.port}"]
    assert subprocess.check_output(line, text=True, timeout=300) == "None\n"


WAITING_EXIT = """
import asyncio, atexit, sys, threading
atexit.register(lambda: print(len(wait.result(60))))
import oncekv

async def read():
    changes = await oncekv.AsyncClient(sys.argv[1]).changes("", "now", wait=1)
    loop.call_soon(begun.set)
    return [change async for change in changes]

loop, begun = asyncio.new_event_loop(), threading.Event()
threading.Thread(target=loop.run_forever, daemon=True).start()
wait = asyncio.run_coroutine_threadsafe(read(), loop)
begun.wait()
"""
# PyO3 imports under a lock, which a process that is forked meanwhile would wait for.
IMPORTS_OF_FIRST_CALLS = """
import asyncio, builtins, contextlib, pathlib, sys
import oncekv

async def main(client, imported=[], real=builtins.__import__):
    builtins.__import__ = lambda name, *rest: imported.append(name) or real(name, *rest)
    await client.put("plan", pathlib.Path(oncekv.__file__))
    await client.get("plan")
    [record async for record in await client.scan("plan")]
    with contextlib.suppress(oncekv.ConditionFailed):
        await client.batch([oncekv.Operation.put("plan", b"", if_absent=True)])
    print(imported or 0)

asyncio.run(main(oncekv.AsyncClient(sys.argv[1])))
"""


@pytest.mark.parametrize("program", [WAITING_EXIT, IMPORTS_OF_FIRST_CALLS], ids=["exit", "fork"])
def test_calls_end_that_are_under_way_at_an_exit_or_a_fork(own_cluster, program):
    line = [sys.executable, "-c", program, f"http://localhost:{own_cluster.port}"]
    assert subprocess.check_output(line, text=True, timeout=300) == "0\n"


def test_a_file_that_is_rewritten_during_its_put_is_never_stored_as_a_mix(client, folder, tmp_path):
    def rewrite():
        number = 0
        while not puts.done():
            # So in each state of the file, its first number is its last, or the next.
            number += 1
            for offset in (0, size - 8):
                os.pwrite(file.fileno(), number.to_bytes(8), offset)

    def put():
        for _ in range(5):
            with suppress(ValueError):
                client.put(folder, path)
                value = client.get(folder).value
                assert int.from_bytes(value[:8]) - int.from_bytes(value[-8:]) in (0, 1)

    for size in (8 << 20, 17 << 20):
        (path := tmp_path / "plan").write_bytes(bytes(size))
        with path.open("r+b") as file, ThreadPoolExecutor(1) as threads:
            puts = threads.submit(put)
            rewrite()
        puts.result()
