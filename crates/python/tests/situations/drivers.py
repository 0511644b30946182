"""Has a new client of each kind make one call. That comes to "ok", "failed" or "unknown", or to what it has read."""

import os
import shutil
import subprocess

import pytest
from playwright.sync_api import sync_playwright
from proxy import ROOT

import oncekv
from cluster import BINARY

BUILT_ON_RUST, TYPESCRIPT = ("rust", "python", "command"), ("node", "chromium")
CLIENTS = BUILT_ON_RUST + TYPESCRIPT
ONE_CALL = os.environ.get("ONCEKV_ONE_CALL", ROOT / "target/debug/examples/one_call")
MODULE = "crates/python/tests/situations/one_call.mjs"


@pytest.fixture(scope="module")
def page():
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        yield browser.new_page()
        browser.close()


def output_of(*command):
    return subprocess.run(map(str, command), stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


def python(url, timeout_s, operation, key):
    client = oncekv.Client(url, timeout=timeout_s)
    calls = {
        "put": lambda: client.put(key, b"mine"),
        "put for an hour": lambda: client.put(key, b"mine", expires="1h"),
        "create": lambda: client.put(key, b"mine", if_absent=True),
        "delete": lambda: client.delete(key),
        "get": lambda: client.get(key),
        "scan to nothing": lambda: client.scan(key, end=""),
        "scan nothing": lambda: client.scan(None),
        "resume nothing": lambda: client.resume(None),
    }
    try:
        got = calls[operation]()
    except oncekv.OutcomeUnknown:
        return "unknown"
    except (oncekv.Error, TypeError, ValueError):
        return "failed"
    return "ok" if operation != "get" else got.value.decode() if got else "absent"


def command(url, timeout_s, operation, key):
    words = {
        "put": ["put"],
        "put for an hour": ["put", "--expires=1h"],
        "create": ["put", "--if-absent"],
        "delete": ["rm"],
        "get": ["get"],
    }
    line = [BINARY, f"--endpoint={url}", f"--timeout={timeout_s}s", *words[operation], key]
    done = subprocess.run(line, input="mine", capture_output=True, text=True, check=False)
    assert done.returncode in (0, 1), done.stderr
    if done.returncode == 0:
        return done.stdout if operation == "get" else "ok"
    return "unknown" if "outcome is unknown" in done.stderr else "absent" if "no value" in done.stderr else "failed"


def call(client, page, *arguments):
    """The arguments are an endpoint, a timeout in seconds, an operation and a key."""
    match client:
        case "rust":
            return output_of(ONE_CALL, *arguments)
        case "node":
            program = f"import('{ROOT / MODULE}').then((it) => it.call(...process.argv.slice(1))).then(console.log)"
            return output_of("node", "-e", program, *arguments)
        case "chromium":
            page.goto(f"{arguments[0]}/files/typescript/")
            return page.evaluate(f"(all) => import('/files/{MODULE}').then((it) => it.call(...all))", list(arguments))
    return {"python": python, "command": command}[client](*arguments)
