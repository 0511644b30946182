"""The example editor, and so the TypeScript client, in two tabs. Run `npm ci` in typescript/ first."""

import os
import shutil
import signal
import sys
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import quote, unquote, urlencode

import pytest
from playwright.sync_api import expect, sync_playwright

ROOT = Path(__file__).parents[4]
sys.path.append(str(ROOT / "crates/s3/tests/clients"))

from cluster import Cluster

KEY = "ada/plan"
expect.set_options(timeout=60_000)


@pytest.fixture
def origin():
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=ROOT)) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://localhost:{server.server_port}"
        server.shutdown()


@pytest.fixture
def cluster(tmp_path, origin):
    with Cluster(tmp_path, True, f'http.cors_origins=["{origin}"]') as cluster:
        yield cluster


@pytest.fixture
def tabs(cluster, origin):
    token = cluster.issue(cluster.token, ["ada/"], ["read", "write"])["token"]
    endpoints = [f"https://127.0.0.1:{cluster.port + node}" for node in range(3)]
    settings = urlencode({"endpoint": endpoints, "key": KEY, "token": token}, doseq=True)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        tabs = [browser.new_page(ignore_https_errors=True) for _ in range(2)]
        for tab in tabs:
            tab.goto(f"{origin}/examples/editor/#{settings}")
            expect(tab.get_by_role("status")).to_have_text("Saved")
        yield tabs
        browser.close()


def write(tab, text):
    tab.get_by_label("Document").fill(text)


def expect_everywhere(tabs, text):
    for tab in tabs:
        expect(tab.get_by_label("Document")).to_have_value(text)
        expect(tab.get_by_role("status")).to_have_text("Saved")


def test_two_tabs_send_only_their_edits_and_follow_each_other_as_the_node_in_use_is_killed(cluster, tabs):
    first, second = tabs
    text = "".join(f"Line {number} of the plan, à propos 日本.\n" for number in range(1000))
    write(first, text)
    expect_everywhere(tabs, text)
    with second.expect_request(lambda request: request.method == "PATCH") as save:
        write(second, text := f"A title\n{text}An end")
    expect_everywhere(tabs, text)
    assert len(save.value.post_data_buffer) < 50 and unquote(save.value.url).endswith(KEY)

    node = int(save.value.url.split(":")[2].split("/")[0]) - cluster.port
    os.kill(int((cluster.folder / f"n{node + 1}.pid").read_text()), signal.SIGKILL)
    for tab in (second, first):
        write(tab, text := text.replace("plan", "PLAN", 3))
        expect_everywhere(tabs, text)
    url = f"https://127.0.0.1:{cluster.port + (node + 1) % 3}/v1/kv/{KEY}"
    assert cluster.fetch("GET", url, headers={"Authorization": f"Bearer {cluster.token}"}).body.decode() == text
    assert [tab.get_by_role("alert").inner_text() for tab in tabs] == ["", ""]


def test_the_text_of_a_tab_that_saves_second_is_kept_in_a_copy(cluster, tabs):
    first, second = tabs
    write(first, "shared")
    expect_everywhere(tabs, "shared")
    second.context.set_offline(True)
    write(second, "written offline")
    write(first, "written online")
    expect_everywhere([first], "written online")
    second.context.set_offline(False)
    expect_everywhere(tabs, "written online")
    copy = second.get_by_role("alert").inner_text().split('"')[1]
    assert cluster.http("GET", f"/v1/kv/{quote(copy)}").body == b"written offline"
