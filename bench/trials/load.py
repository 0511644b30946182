"""An open loop on the Rust client, which checks every answer: `crates/bench/examples/trial_load`."""

import itertools
import subprocess
from collections import Counter
from typing import NamedTuple

from .site import CLIENTS, Site
from .tools import require

NUMBERS = itertools.count()


class Op(NamedTuple):
    """It was due at that Unix time, and took `wait` seconds from then."""

    kind: str
    due: float
    wait: float
    outcome: str
    key: str


class Figures:
    """In ms."""

    def __init__(self, ops: list[Op]) -> None:
        waits = sorted(1000 * op.wait for op in ops) or [0]
        self.ops, self.errors = ops, Counter(op.outcome for op in ops if op.outcome != "ok")
        self.count, self.failed = len(ops), self.errors.total()
        self.p50, self.p99, self.p999 = (waits[int(len(waits) * part)] for part in (0.5, 0.99, 0.999))
        self.longest = waits[-1]

    def over(self, ms: float) -> int:
        return sum(1000 * op.wait > ms for op in self.ops)

    def __str__(self) -> str:
        return (
            f"n={self.count} failed={self.failed}{dict(self.errors) or ''} p50={self.p50:.1f} p99={self.p99:.0f} "
            f"p99.9={self.p999:.0f} max={self.longest:.0f} >50ms={self.over(50)} >200ms={self.over(200)}"
        )


class Load:
    """It first puts that many keys. `options` are the program's, with `_` for `-`, and its `--help` has their defaults."""

    def __init__(self, site: Site, keys: int, rate: float = 0, prefix: str = "user/", **options: object) -> None:
        name = f"load{next(NUMBERS)}"
        self._trace, self._read_bytes = site.dir / f"{name}.trace", 0
        self._seen: list[Op] = []
        endpoints = ",".join(map(site.url, site.up()[:6]))
        options = {"endpoints": endpoints, "prefix": prefix, "keys": keys, "trace": self._trace} | options
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        with (site.dir / f"{name}.errors").open("w") as errors:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": errors, "bufsize": 0}
            self.process = site.spawn(*site.on(CLIENTS), site.load_binary, *arguments, **pipes)
        self._expect(b"loaded\n")
        self.rate(rate)

    def _expect(self, line: bytes) -> None:
        said = self.process.stdout and self.process.stdout.readline()
        require(said == line, f"the load broke off: {self._trace.with_suffix('.errors').read_text()[-500:]}")

    def rate(self, each_second: float) -> None:
        assert self.process.stdin
        self.process.stdin.write(b"%d\n" % each_second)

    def ops(self) -> list[Op]:
        """All that have ended. Raises if an answer was wrong."""
        with self._trace.open("rb") as trace:
            trace.seek(self._read_bytes)
            lines = [line for line in trace if line.endswith(b"\n")]
        self._read_bytes += sum(map(len, lines))
        for kind, due, wait, outcome, key in (line.decode().split() for line in lines):
            require(outcome != "WRONG", f"A WRONG ANSWER to the {kind} of {key} at {due}")
            self._seen.append(Op(kind, float(due), float(wait), outcome, key))
        return self._seen

    def between(self, start: float, end: float, *kinds: str) -> Figures:
        """Of the operations that were due then, and have ended."""
        kinds = kinds or ("put", "get", "list")
        return Figures([op for op in self.ops() if start <= op.due < end and op.kind in kinds])

    def timeline(self, start: float, end: float, step: float, *kinds: str) -> str:
        """The p99 of each step."""
        starts = (start + at * step for at in range(round((end - start) / step)))
        return " ".join(f"{self.between(at, at + step, *kinds).p99:.0f}" for at in starts)

    def end(self) -> None:
        """Waits for what is under way, and reads every key back."""
        assert self.process.stdin
        self.process.stdin.close()
        self._expect(b"checked\n")
        checks = self.between(0, float("inf"), "check")
        require(not checks.failed, f"reading back: {checks}")
