"""A small document backend. It autosaves, restores a draft, renames, and syncs a folder.

Start `oncekv dev`, install the client with `pip install .`, and run: python examples/documents.py [URL]
"""

import sys
import uuid
from dataclasses import dataclass, field

from oncekv import Client, ConditionFailed, Deleted, Operation, PointGone, ScanBroken, Version


@dataclass
class Document:
    """One that is open in an editor. A rule keeps its drafts."""

    client: Client
    name: str
    text: bytes
    version: str

    @staticmethod
    def create(client: Client, name: str, text: bytes) -> "Document":
        return Document(client, name, text, client.put(name, text, if_absent=True))

    @staticmethod
    def open(client: Client, name: str) -> "Document":
        found = client.get(name)
        if found is None:
            raise FileNotFoundError(name)
        return Document(client, name, found.value, found.version)

    def autosave(self, text: bytes) -> None:
        """Sends only the edit. It raises `ConditionFailed` if another editor has saved or renamed the document."""
        self.version, self.text = self.client.save(self.name, self.version, self.text, text), text

    def drafts(self) -> list[Version]:
        """The earlier texts under this name, the newest first."""
        return [it for it in self.client.versions(self.name) if it.replaced and not it.deleted]

    def restore(self, draft: Version) -> None:
        """The text that it replaces becomes a draft too."""
        found = self.client.get(self.name, version=draft.version)
        if found is None:
            raise FileNotFoundError(draft.version)
        self.autosave(found.value)

    def rename(self, name: str) -> None:
        """It fails if another editor has saved, or the name is taken. The drafts stay under the old name."""
        move = Operation.move(self.name, name, if_source_version=self.version, if_absent=True)
        self.version, self.name = str(self.client.batch([move])[0]), name


@dataclass
class Device:
    """A copy of a folder. After each sync it has the folder as it was at one moment."""

    client: Client
    folder: str
    files: dict[str, bytes | None] = field(default_factory=dict)
    point: str | None = None

    def sync(self, wait: float = 0) -> None:
        try:
            scan = self.client.changes(self.folder, self.point, wait=wait, values=True)
            changes = list(scan)
        except PointGone:
            self.point = None
            return self.sync()
        except ScanBroken:
            return self.sync()
        if self.point is None:
            self.files.clear()
        for change in changes:
            if isinstance(change, Deleted):
                self.files.pop(change.key.removeprefix(self.folder), None)
            else:
                self.files[change.key.removeprefix(self.folder)] = change.value
        self.point = scan.point


def main() -> None:
    client, folder = Client(*sys.argv[1:2]), f"example-{uuid.uuid4()}/"
    client.set_rule(folder, keep_for="1h")
    laptop = Device(client, folder)

    plan = Document.create(client, f"{folder}plan", b"Write it once.")
    other_editor = Document.open(client, plan.name)
    plan.autosave(b"Write it twice.")
    laptop.sync()
    print("After an autosave:", laptop.files)

    plan.restore(plan.drafts()[0])
    plan.rename(f"{folder}final")
    try:
        other_editor.autosave(b"Write it thrice.")
    except ConditionFailed:
        print("A save under the old name was refused")
    laptop.sync(wait=5)
    print("After a restore and a rename:", laptop.files)
    client.delete_prefix(folder)


if __name__ == "__main__":
    main()
