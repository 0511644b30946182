"""Each request, against a real cluster."""

import asyncio
import os
import pickle
from datetime import UTC, datetime, timedelta

import pytest

from oncekv import AsyncClient, Client, ConditionFailed, Deleted, Folder, Operation, Refused, ScanBroken


def test_a_value_is_put_saved_appended_to_and_deleted(client, folder):
    key = f"{folder}née/../文書 +%2F"
    first = client.put(key, b"one two", content_type="text/plain", attributes={"owner": "ann"}, if_absent=True)
    second = client.save(key, first, b"one two", b"one, two")
    with pytest.raises(ConditionFailed) as stale:
        client.save(key, first, b"one two", b"lost")
    assert pickle.loads(pickle.dumps(stale.value)).current == second
    assert client.append(key, b"!", idempotency_key="once") == client.append(key, b"!", idempotency_key="once")
    found = client.get(key)
    assert (found.value, found.attributes) == (b"one, two!", {"content-type": "text/plain", "owner": "ann"})
    assert abs(found.modified - datetime.now(UTC)) < timedelta(minutes=10)
    for write in (lambda: client.delete(key, if_version=first), lambda: client.put(key, b"", if_absent=True)):
        with pytest.raises(ConditionFailed):
            write()
    assert client.delete(key, if_version=found.version) is None
    assert client.get(key) is client.download(key) is None


def test_a_large_file_is_streamed_both_ways(client, folder, tmp_path):
    (tmp_path / "film").write_bytes(value := os.urandom(20 << 20))
    version = client.put(folder, tmp_path / "film")
    download = client.download(folder)
    assert (download.version, download.size) == (version, len(value))
    assert b"".join(download) == value


def test_wrong_input_names_its_cause(client, settings, tmp_path):
    for error, words, request in [
        (ValueError, "key", lambda: client.put("", b"")),
        (TypeError, "bytes", lambda: client.put("a", "text")),
        (ValueError, "regular file", lambda: client.put("a", tmp_path)),
        (FileNotFoundError, "No such file", lambda: client.put("a", tmp_path / "absent")),
        (ValueError, "cursor", lambda: client.resume(None)),
        (Refused, "empty", lambda: client.delete_prefix("")),
        (ValueError, "all=True", lambda: client.set_rule("", expire="1h")),
        (ValueError, "all=True", lambda: client.remove_rule("")),
        (ValueError, "all=True", lambda: client.set_rule("a/", all=True)),
        (ValueError, "endpoint", lambda: Client("localhost:7400")),
    ]:
        with pytest.raises(error, match=words):
            request()
    with pytest.raises(Refused) as refusal:
        Client(**settings | {"token": "wrong.token"}).get("a")
    assert (refusal.value.status, refusal.value.code) == (401, "unauthorized")


def test_a_batch_applies_whole_or_names_the_key_that_failed(client, folder):
    a, b, c, d, e, f = (folder + name for name in "abcdef")
    versions = client.batch(Operation.put(key, key[-1].encode(), content_type="text/plain") for key in (a, b, c))
    with pytest.raises(ConditionFailed) as failed:
        client.batch([Operation.delete(a), Operation.check(b, None)])
    assert (failed.value.key, failed.value.current) == (b, versions[1])
    moves = [Operation.move(a, d, if_source_version=versions[0]), Operation.copy(b, e, if_absent=True)]
    assert client.batch([*moves, Operation.append(c, b"!"), Operation.check(f, None)])[3] is None
    records = list(client.scan(folder, values=True, attributes=True))
    assert {it.key: it.value for it in records} == {b: b"b", c: b"c!", d: b"a", e: b"b"}
    assert all(it.attributes == {"content-type": "text/plain"} for it in records)


def test_a_scan_goes_on_from_its_cursor_at_the_same_point(client, folder):
    keys = [f"{folder}sub/{number:04}" for number in range(1000)]
    client.batch(Operation.put(key, b"") for key in keys)
    first = client.scan(folder, limit=600)
    with pytest.raises(RuntimeError):
        _ = first.cursor
    listed = list(first)
    assert list(client.list_folder(folder)) == [Folder(f"{folder}sub/")]
    assert [it.key for it in client.scan(folder, start=keys[1], end=keys[3])] == keys[1:3]
    assert client.delete_prefix(folder) == 1000
    assert [it.key for it in [*listed, *client.resume(first.cursor)]] == keys


def test_a_waiting_reader_hears_of_a_change_while_its_loop_goes_on(settings, folder):
    async def run():
        client = AsyncClient(**settings)
        await asyncio.gather(*(client.put(f"{folder}{number}", b"") for number in range(200)))
        everything = await client.changes(folder, None)
        assert len([it async for it in everything]) == 200
        reader = asyncio.create_task(anext(await client.changes(folder, everything.point, wait=600)))
        await client.delete(f"{folder}7")
        assert await reader == Deleted(f"{folder}7")
        with pytest.raises(ConditionFailed):
            await client.put(f"{folder}8", b"", if_absent=True)

    asyncio.run(run())


def test_a_scan_whose_read_was_cancelled_gives_no_more(settings, folder):
    async def run():
        client = AsyncClient(**settings)
        everything = await client.changes(folder, None)
        assert [it async for it in everything] == []
        changes = await client.changes(folder, everything.point, wait=600)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(changes), 0.2)
        with pytest.raises(ScanBroken):
            await anext(changes)

    asyncio.run(run())


def test_a_deleted_value_comes_back_from_its_kept_version(client):
    client.set_rule("kept/", keep_for="1d")
    first, second = client.put("kept/a", b"first"), client.put("kept/a", b"second", expires="1d")
    client.delete("kept/a")
    marker, *kept = client.versions("kept/a")
    assert marker.deleted and [(it.version, it.size) for it in kept] == [(second, 6), (first, 5)]
    assert b"".join(client.download("kept/a", version=second)) == b"second"
    client.delete_version("kept/a", second)
    assert client.get("kept/a", version=second) is None
    client.batch([Operation.copy("kept/a", "kept/a", version=first)])
    assert client.get("kept/a").value == b"first"
    with pytest.raises(ValueError, match="whole seconds"):
        client.put("kept/a", b"", expires="60")
    client.remove_rule("kept/")


def test_a_rule_for_all_keys_holds_until_it_is_removed(client, folder):
    client.put(folder, b"first")
    client.set_rule("", all=True, history=True)
    client.put(folder, b"second")
    client.remove_rule("", all=True)
    client.put(folder, b"third")
    assert len(client.versions(folder)) == 2


def test_a_head_gives_all_but_the_bytes_of_just_its_key(client, folder):
    client.put(f"{folder}ab", b"other")
    assert client.head(f"{folder}a") is None
    version = client.put(f"{folder}a", b"text", content_type="text/plain")
    found = client.head(f"{folder}a")
    assert (found.version, found.size, found.attributes, found.value) == (
        version,
        4,
        {"content-type": "text/plain"},
        None,
    )


@pytest.mark.parametrize("size", [100, 20 << 20])
def test_a_get_takes_a_range_and_conditions(client, folder, size):
    key, value = f"{folder}a", os.urandom(size)
    old, version = client.put(key, b"old"), client.put(key, value)
    for start, end in [(0, 1), (5, 9), (size - 3, None), (size - 3, size + 5)]:
        assert client.get(key, start=start, end=end, if_version=version).value == value[start:end]
    assert b"".join(client.download(key, start=7, unless_version=old)) == value[7:]
    for read in (client.get, client.download):
        for condition in ({"if_version": old}, {"unless_version": version}):
            with pytest.raises(ConditionFailed) as failed:
                read(key, **condition)
            assert failed.value.current == version
    with pytest.raises(Refused, match="bytes"):
        client.get(key, start=size)
    with pytest.raises(ValueError):
        client.get(key, start=3, end=3)
    assert client.get(f"{folder}none", end=3, unless_version=old) is None


def test_changes_keep_to_their_span(client, folder):
    span = {"start": f"{folder}b", "end": f"{folder}d"}
    first = client.changes(folder, None, **span)
    assert list(first) == []
    for name in "abcd":
        client.put(f"{folder}{name}", b"text")
    changed = client.changes(folder, first.point, may_miss_deletes=True, **span)
    assert [it.key for it in changed] == [f"{folder}b", f"{folder}c"]
