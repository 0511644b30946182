#!/usr/bin/env python3
"""Runs one trial of the slowest saves, on nodes that each have a network of their own. Needs root, `nft` and `gcc`.

    bench/trial.py                       # lists them
    bench/trial.py lost-zone cuts=2      # NAME=VALUE sets an argument of the trial's `main`
    bench/trial.py lost-zone control     # leaves the fault out

It exits 1 if the trial misses its goal, or if any answer is wrong. ONCEKV_BIN names the nodes' binary, and ONCEKV_LOAD
the example `trial_load`, which has the client. Without them, both are built. With REAL_DISKS=1 each node has a capped
loop device in place of a modelled drive.
"""

import importlib
import inspect
import pkgutil
import signal
import sys

import trials
from trials.tools import Missed


def main() -> None:
    modules = (importlib.import_module(f"trials.{it.name}") for it in pkgutil.iter_modules(trials.__path__))
    known = {it.__name__.removeprefix("trials.").replace("_", "-"): it for it in modules if hasattr(it, "main")}
    if len(sys.argv) < 2 or sys.argv[1] not in known:
        lines = (f"{name:24} {(module.__doc__ or '').splitlines()[0]}" for name, module in known.items())
        sys.exit("\n".join([__doc__ or "", *lines]))
    trial = known[sys.argv[1]].main
    defaults = {name: it.default for name, it in inspect.signature(trial).parameters.items()}
    given = {name: value for name, _, value in (word.partition("=") for word in sys.argv[2:])}
    if unknown := given.keys() - defaults.keys():
        sys.exit(f"no argument {', '.join(unknown)}; the trial has {defaults}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped by a signal"))
    try:
        trial(**{name: type(defaults[name])(value) if value else True for name, value in given.items()})
    except Missed as missed:
        sys.exit(f"MISSED: {missed}")


if __name__ == "__main__":
    main()
