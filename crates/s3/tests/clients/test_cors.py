"""A page on another site uses presigned URLs, in a real Chromium found on PATH."""

import io
import shutil
import threading
import wave
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
from playwright.sync_api import sync_playwright

from cluster import Cluster, refused

SEND = """async ([method, url]) => {
    const body = method == "PUT" ? new File(["from the page"], "a.txt", { type: "text/plain" }) : null;
    try {
        const answer = await fetch(url, { method, body });
        return [answer.status, answer.headers.get("etag"), await answer.text()];
    } catch {
        return "blocked";
    }
}"""


@pytest.fixture
def site(tmp_path):
    """Gives its port."""
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server.server_port
        server.shutdown()


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        yield browser.new_page(ignore_https_errors=True)
        browser.close()


@pytest.mark.parametrize("signature", [None, "s3v4"])
def test_only_an_allowed_page_uploads_and_downloads(cluster, s3, bucket, site, page, signature):
    signer = cluster.s3(node=2, signature_version=signature)

    def send(method, key="a"):
        url = signer.generate_presigned_url(f"{method.lower()}_object", {"Bucket": bucket, "Key": key})
        return page.evaluate(SEND, [method, url])

    page.goto(f"http://localhost:{site}/")
    assert send("PUT") == "blocked"
    rule = {
        "AllowedOrigins": [f"http://localhost:{site}"],
        "AllowedMethods": ["GET", "PUT"],
        "AllowedHeaders": ["*"],
        "ExposeHeaders": ["ETag"],
    }
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [rule]})
    assert s3.get_bucket_cors(Bucket=bucket)["CORSRules"] == [rule]

    uploaded, stored = send("PUT"), s3.head_object(Bucket=bucket, Key="a")
    assert (uploaded, stored["ContentType"]) == ([200, stored["ETag"], ""], "text/plain")
    assert send("GET") == [200, stored["ETag"], "from the page"]
    assert send("GET", "absent")[0] == 404
    assert send("DELETE") == "blocked"

    page.goto(f"http://127.0.0.1:{site}/")
    assert send("PUT", "b") == "blocked"
    page.goto(f"http://localhost:{site}/")
    s3.delete_bucket_cors(Bucket=bucket)
    assert send("PUT", "c") == "blocked"
    with refused("NoSuchCORSConfiguration"):
        s3.get_bucket_cors(Bucket=bucket)
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 1


def test_a_link_plays_audio_and_runs_no_stored_script(cluster, s3, bucket, page):
    def visit(body, kind):
        s3.put_object(Bucket=bucket, Key=kind, Body=body, ContentType=kind)
        page.goto(s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": kind}))

    sound = io.BytesIO()
    with wave.open(sound, "wb") as writer:
        writer.setparams((1, 2, 8000, 0, "NONE", ""))
        writer.writeframes(bytes(32_000))
    visit(sound.getvalue(), "audio/mpeg")
    for _ in range(100):
        if page.evaluate("document.querySelector('video').duration") == 2:
            break
        page.wait_for_timeout(100)
    else:
        pytest.fail("the player never got the sound")

    for kind in ("text/html", "audio/mpeg, text/html"):
        visit(b"<title>still</title><script>document.title = 'ran'</script>", kind)
        assert (page.title(), page.evaluate("origin")) == ("still", "null")


AUTOSAVE = """async ([node, token]) => {
    const send = (path, method, body, more) =>
        fetch(node + path, {method, body, headers: {Authorization: `Bearer ${token}`, ...more}});
    try {
        const put = await send("/v1/kv/ada/draft", "PUT", "text");
        const edit = {"Content-Type": "application/vnd.oncekv.edits", "If-Match": put.headers.get("ETag")};
        const edited = await send("/v1/kv/ada/draft", "PATCH", "0 1 1\\nn", {...edit, "Idempotency-Key": "1"});
        const stale = await send("/v1/kv/ada/draft", "PATCH", "0 1 1\\nv", edit);
        return [edited.status, stale.status, await (await send("/v1/kv/ada/draft")).text()];
    } catch {
        return "blocked";
    }
}"""


@pytest.mark.parametrize("secure", [False, True], ids=["open", "secure"])
def test_a_page_of_a_listed_origin_edits_through_the_http_api(tmp_path, site, page, secure):
    listed = f"http://localhost:{site}"
    with Cluster(tmp_path / "data", secure, f'http.cors_origins=["{listed}"]') as cluster:
        token = cluster.issue(cluster.token, ["ada/"], ["read", "write"])["token"] if secure else ""
        for origin, outcome in [(f"http://127.0.0.1:{site}", "blocked"), (listed, [200, 412, "next"])]:
            assert cluster.kv("GET", "ada/draft").status == 404
            page.goto(origin)
            assert page.evaluate(AUTOSAVE, [f"{cluster.scheme}://127.0.0.1:{cluster.port}", token]) == outcome
    shutil.rmtree(tmp_path / "data")
