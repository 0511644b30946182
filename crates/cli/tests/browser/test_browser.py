"""The status page, and what other pages can do to a `dev` cluster, in a real Chromium found on PATH.

ONCEKV names the binary; the default is the debug build.
"""

import os
import random
import re
import shutil
import signal
import subprocess
import threading
from contextlib import contextmanager
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

BINARY = os.environ.get("ONCEKV", Path(__file__).parents[4] / "target/debug/oncekv")
expect.set_options(timeout=60_000)


@contextmanager
def dev(folder, *options):
    """Gives the first node's port."""
    for port in random.sample(range(13000, 13990, 10), 10):
        command = [
            BINARY,
            "dev",
            "--dir",
            folder / str(port),
            f"--port={port}",
            "--set=storage.capacity=1GiB",
            *options,
        ]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                if process.stdout.readline().startswith("ready"):
                    yield port
                    return
            finally:
                process.terminate()
                process.wait()
                shutil.rmtree(folder / str(port))
    pytest.fail("the cluster did not start")


def oncekv(port, *arguments, value=""):
    command = [BINARY, f"--endpoint=http://127.0.0.1:{port}", *arguments]
    return subprocess.run(command, input=value, capture_output=True, text=True, check=True).stdout


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        rebinding = "--host-resolver-rules=MAP rebound.test 127.0.0.1"
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=[rebinding])
        yield browser.new_page(ignore_https_errors=True)
        browser.close()


def test_the_page_follows_the_cluster(page, tmp_path):
    errors = []
    page.on("pageerror", lambda error: errors.append(error))
    with dev(tmp_path) as port:
        oncekv(port, "put", "k", value="x" * 5000)
        page.goto(f"http://127.0.0.1:{port}/")
        expect(page.get_by_role("status")).to_contain_text("Healthy")
        expect(page.locator("#totals")).to_contain_text("Live data5.0 kB")
        expect(page.locator("#nodes tr")).to_have_count(3)

        os.kill(int((tmp_path / str(port) / "n3.pid").read_text()), signal.SIGKILL)
        expect(page.get_by_role("status")).to_contain_text("Degraded")
        expect(page.locator("#problems")).to_contain_text("n3 has been unreachable")
    expect(page.get_by_role("status")).to_contain_text("No status")
    assert not errors


def test_the_page_lists_each_drive_and_names_one_that_is_away(page, tmp_path):
    with dev(tmp_path, "--drives=2") as port:
        page.goto(f"http://127.0.0.1:{port}/")
        expect(page.locator("#devices .up")).to_have_count(9)
        (tmp_path / str(port) / "n2-drive1").rename(tmp_path / str(port) / "aside")
        expect(page.locator("#devices tr", has_text="n2-drive1")).to_contain_text("away")
        expect(page.locator("#problems")).to_contain_text("n2-drive1 (away): mount it")
        expect(page.get_by_role("status")).to_contain_text("not every drive is up")


def test_the_page_plots_requests_errors_and_latency(page, tmp_path):
    with dev(tmp_path) as port:
        page.goto(f"http://127.0.0.1:{port}/")
        # Through another node than the page's own.
        endpoint = f"--endpoint=http://127.0.0.1:{port + 1}"
        bench = [BINARY, endpoint, "bench", "--size=8KB", "--load=1MB", "--rate=100", "--duration=5m"]
        with subprocess.Popen(bench, stdout=subprocess.DEVNULL) as load:
            try:
                expect(page.locator("b.rate")).to_have_text(re.compile(r"^(9\d|1[01]\d)(\.\d)?$"))
                expect(page.locator("b.p99")).to_have_text(re.compile(r"^p99 [\d.]+ m?s$"))
                expect(page.locator("b.failed")).to_have_text("0")
                expect(page.locator("path.median")).to_have_attribute("d", re.compile(r"^M[\d.,]+h0L"))
            finally:
                load.kill()


def test_the_page_puts_trouble_first_among_120_nodes(page, tmp_path):
    def enlarge(route):
        status = route.fetch().json()
        model = status["nodes"][0]
        status["nodes"] = [
            model | {"name": f"kv{n}", "zone": f"z{n % 3}", "up": n < 100, "replicas": n} for n in range(120)
        ]
        route.fulfill(json=status)

    with dev(tmp_path, "--nodes=1") as port:
        page.route("**/v1/status*", enlarge)
        page.goto(f"http://127.0.0.1:{port}/")
        expect(page.locator("#map button")).to_have_count(120)
        expect(page.locator("#problems li")).to_have_text([re.compile("^kv100 has been unreachable.* and 13 more.$")])
        expect(page.locator("#nodes .down")).to_have_count(12)
        page.get_by_role("button", name="Replicas").click()
        expect(page.locator("#nodes td").first).to_have_text("kv119")
        page.get_by_title("kv57: up").click()
        expect(page.locator("#nodes tr")).to_have_text([re.compile("^kv57")])
        page.get_by_label("Find nodes").fill("")
        page.get_by_role("button", name="Show all").click()
        expect(page.locator("#nodes tr")).to_have_count(120)
        page.unroute_all(behavior="ignoreErrors")


def test_a_secured_page_asks_for_a_token(page, tmp_path):
    with dev(tmp_path, "--secure", "--nodes=1") as port:
        page.goto(f"https://127.0.0.1:{port}/")
        expect(page.get_by_role("status")).to_contain_text("needs a valid access token")
        page.get_by_label("Access token").fill((tmp_path / str(port) / "secrets/admin.key").read_text().strip())
        page.get_by_role("button").click()
        expect(page.locator("#nodes tr")).to_have_count(1)
        assert page.url == f"https://127.0.0.1:{port}/"


def test_other_pages_can_neither_read_nor_change_it(page, tmp_path):
    with dev(tmp_path, "--nodes=1") as port:
        oncekv(port, "put", "k", "--content-type=text/javascript", value="window.leaked = true")
        url = f"http://127.0.0.1:{port}/v1/kv/k"
        attempts = """async url => {
            const script = Object.assign(document.createElement("script"), { src: url });
            await new Promise(done => document.head.append(Object.assign(script, { onload: done, onerror: done })));
            const works = method => fetch(url, { method }).then(answer => answer.ok, () => false);
            return [Boolean(window.leaked), await works("GET"), await works("PUT"), await works("DELETE")];
        }"""
        with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as other:
            threading.Thread(target=other.serve_forever, daemon=True).start()
            page.goto(f"http://localhost:{other.server_port}/")
            assert page.evaluate(attempts, url) == [False] * 4
            other.shutdown()

        page.goto(f"http://rebound.test:{port}/")
        assert page.evaluate(attempts, "/v1/kv/k") == [False] * 4
        assert oncekv(port, "get", "k") == "window.leaked = true"


def test_stored_html_is_shown_but_does_not_run(page, tmp_path):
    with dev(tmp_path, "--nodes=1") as port:
        html = "<p>as stored</p><script>document.querySelector('p').textContent = 'ran'</script>"
        oncekv(port, "put", "page", "--content-type=text/html", value=html)
        page.goto(f"http://127.0.0.1:{port}/v1/kv/page")
        assert (page.inner_text("p"), page.evaluate("origin")) == ("as stored", "null")
