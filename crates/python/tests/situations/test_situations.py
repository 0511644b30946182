"""One table of what may happen between a client and the cluster, and what every client must make of it.

It needs Chromium on PATH, `npm ci` in typescript/, and `cargo build --example one_call`.
"""

from dataclasses import dataclass, replace

import pytest
from drivers import BUILT_ON_RUST, CLIENTS, TYPESCRIPT, call, page  # noqa: F401
from proxy import (
    Answer,
    Proxy,
    Step,
    compressed,
    gateway_says,
    held_back,
    in_turn,
    later,
    lost,
    maintenance_page,
    node_says,
    passed,
    stripped,
    until_declined,
)

OLD, MINE, LATER = b"old", b"mine", b"later"
NO_SUCCESS = "failed or unknown"
UNAUTHORIZED, FULL = node_says(401, "unauthorized"), node_says(507, "no_space")
UNAVAILABLE, OVERLOADED = node_says(503, "unavailable"), node_says(429, "overloaded")
FORBIDDEN = node_says(403, "forbidden")
FROZEN_S = 700


@dataclass
class Situation:
    name: str
    operation: str
    # What the call's attempts meet, in turn. The last step goes on for good.
    steps: list[Step]
    # "failed" says that nothing was applied.
    outcome: str
    # What the key then holds. It begins with OLD, or for a "create" with nothing.
    value: bytes | None
    # What all other requests meet, such as those for routes.
    aside: Step = passed
    clients: tuple[str, ...] = CLIENTS
    # It ends only with the client's timeout.
    is_endless: bool = False
    # The proxy adds no header.
    is_hidden: bool = False


def overwrite(request):
    request.cluster.kv("PUT", request.key, LATER)


def erase(request):
    request.cluster.kv("DELETE", request.key)


TABLE = [
    # Only an answer that names the cluster counts.
    *(
        Situation(name, operation, [maintenance_page], NO_SUCCESS, OLD, aside, is_endless=True)
        for name, aside in [("a maintenance page", maintenance_page), ("a page only for keys", passed)]
        for operation in ["put", "delete", "get"]
    ),
    Situation("a gateway's 404 has our code", "get", [gateway_says(404, "not_found")], "failed", OLD),
    *(
        Situation(
            f"a gateway passes it on, and its {status} has our code",
            "create",
            [in_turn(passed, gateway_says(status, code)), gateway_says(status, code)],
            "unknown",
            MINE,
            is_endless=True,
        )
        for status, code in [(412, "condition_failed"), (503, "unavailable")]
    ),
    Situation(
        "a gateway drops our headers",
        "put",
        [in_turn(stripped, overwrite, maintenance_page), stripped],
        "unknown",
        LATER,
        stripped,
        is_endless=True,
    ),
    # A write in doubt stays so until a node gives its outcome.
    Situation("the answer is lost", "put", [in_turn(passed, overwrite, lost), passed], "ok", LATER),
    Situation("the answer is lost", "create", [in_turn(passed, erase, lost), passed], "ok", None),
    Situation("the answer is lost, and a token expires", "put", [in_turn(passed, lost), UNAUTHORIZED], "unknown", MINE),
    *(
        Situation(
            f"it is sent twice, and {name}", "put", [in_turn(passed, step), step], "unknown", MINE, is_endless=True
        )
        for name, step in [
            ("a token expires", UNAUTHORIZED),
            ("the cluster fills", FULL),
            ("a node is cut off", UNAVAILABLE),
            ("a node is busy", OVERLOADED),
        ]
    ),
    Situation(
        "a proxy that adds no header sends it twice",
        "put",
        [in_turn(passed, UNAVAILABLE), in_turn(until_declined, UNAVAILABLE), *[UNAVAILABLE] * 6, FULL],
        "unknown",
        MINE,
        is_hidden=True,
    ),
    Situation("the token was refused before", "put", [UNAUTHORIZED], "failed", OLD, UNAUTHORIZED, TYPESCRIPT),
    Situation(
        "the client's clocks stand still until the receipt has gone",
        "create",
        [in_turn(passed, erase, lost), later(FROZEN_S)],
        "unknown",
        None,
    ),
    Situation(
        "a browser then sends it again by itself",
        "create",
        [in_turn(passed, erase, later(FROZEN_S)), later(FROZEN_S)],
        "unknown",
        None,
        clients=TYPESCRIPT,
    ),
    *(
        Situation(f"the cluster's clock differs by {it} s", "put", [later(it)], "ok", MINE, later(it))
        for it in [3600, -3600]
    ),
    # A missing or empty argument never widens a request.
    Situation("an empty end", "scan to nothing", [passed], "failed", OLD, clients=("rust", "python", *TYPESCRIPT)),
    Situation("a missing cursor", "resume nothing", [passed], "failed", OLD, clients=("python", *TYPESCRIPT)),
    Situation("a missing prefix", "scan nothing", [passed], "failed", OLD, clients=("python", *TYPESCRIPT)),
    Situation("a version of null", "batch if nothing", [passed], "failed", OLD, clients=TYPESCRIPT),
    # What a proxy may do to a sound answer changes nothing.
    Situation("a proxy compresses", "size", [compressed], "3", OLD, clients=TYPESCRIPT),
    Situation("a proxy compresses", "get and save", [compressed, passed], "ok", MINE, clients=TYPESCRIPT),
    Situation("a proxy holds the head back", "wait", [passed, held_back, FORBIDDEN], "ok", OLD, clients=TYPESCRIPT),
    # A side request's refusal is never the call's answer.
    *(Situation("a token may only write", it, [passed], "ok", MINE, FORBIDDEN) for it in ["put", "put for an hour"]),
    Situation("a token may only write", "put", [UNAVAILABLE, passed], "ok", MINE, FORBIDDEN, BUILT_ON_RUST),
]


@pytest.mark.parametrize(
    ("situation", "client"),
    [pytest.param(it, client, id=f"{it.name}: {it.operation}, {client}") for it in TABLE for client in it.clients],
)
def test_situation(situation, client, open_cluster, folder, page):  # noqa: F811
    key = f"{folder}k"
    if situation.operation != "create":
        open_cluster.kv("PUT", key, OLD)
    with Proxy(open_cluster, key, situation.steps, situation.aside, situation.is_hidden) as url:
        outcome = call(client, page, url, 1 if situation.is_endless else 60, situation.operation, key)
    found = open_cluster.kv("GET", key)
    assert outcome in situation.outcome.split(" or ")
    assert (found.body if found.status == 200 else None) == situation.value


def test_a_page_of_another_origin_asks_leave_once_for_all_its_saves(open_cluster, folder, page):  # noqa: F811
    allowed = {
        f"access-control-{it}": "*" for it in ["allow-origin", "allow-methods", "allow-headers", "expose-headers"]
    }
    preflights = []

    def across(request):
        if request.method == "OPTIONS":
            preflights.append(request.path)
            return Answer(204, allowed | {"access-control-max-age": "7200"}, b"")
        kept = {name: text for name, text in request.headers.items() if name not in ("origin", "sec-fetch-site")}
        answer = passed(replace(request, headers=kept))
        return replace(answer, headers=answer.headers | allowed)

    saves = """async ([endpoint, key]) => {
        const client = new (await import("/files/typescript/dist/src/index.js")).Client({ endpoint });
        let draft = await client.put(key, "first");
        for (let count = 0; count < 10; count++) draft = await client.save(key, draft, `save ${count}`);
    }"""
    with Proxy(open_cluster, folder, [across], across, is_hidden=False) as url:
        page.goto(f"{url.replace('127.0.0.1', 'localhost')}/files/typescript/")
        page.evaluate(saves, [url, f"{folder}k"])
    assert len(preflights) == 1
