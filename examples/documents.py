"""A small document backend. It autosaves, keeps named drafts, renames, and syncs a folder.

Start `oncekv dev`, install the client with `pip install .`, and run: python examples/documents.py [URL]
"""

import sys
import uuid
from dataclasses import dataclass, field

from oncekv import Client, ConditionFailed, Deleted, Operation, PointGone


@dataclass
class Document:
    """One that is open in an editor. Its text is at NAME/text, and each kept draft at NAME/drafts/LABEL."""

    client: Client
    name: str
    text: bytes
    version: str

    @staticmethod
    def create(client: Client, name: str, text: bytes) -> "Document":
        return Document(client, name, text, client.put(f"{name}/text", text, if_absent=True))

    @staticmethod
    def open(client: Client, name: str) -> "Document":
        found = client.get(f"{name}/text")
        if found is None:
            raise FileNotFoundError(name)
        return Document(client, name, found.value, found.version)

    def autosave(self, text: bytes) -> None:
        """Sends only the edit. It raises `ConditionFailed` if another editor has saved or renamed the document."""
        self.version, self.text = self.client.save(f"{self.name}/text", self.version, self.text, text), text

    def keep_draft(self, label: str) -> None:
        """The text gets a new version too, so a rename that has not listed this draft fails, and can't leave it behind."""
        touch = Operation.save(f"{self.name}/text", self.version, self.text, self.text)
        self.apply(touch, Operation.put(f"{self.name}/drafts/{label}", self.text, if_absent=True))

    def restore_draft(self, label: str) -> None:
        draft = self.client.get(f"{self.name}/drafts/{label}")
        if draft is None:
            raise FileNotFoundError(label)
        self.autosave(draft.value)

    def rename(self, name: str) -> None:
        """Moves the text and all its drafts at one moment."""
        text = Operation.move(f"{self.name}/text", f"{name}/text", if_source_version=self.version, if_absent=True)
        drafts = self.client.scan(f"{self.name}/drafts/")
        self.apply(text, *(Operation.move(it.key, name + it.key.removeprefix(self.name)) for it in drafts))
        self.name = name

    def apply(self, on_text: Operation, *others: Operation) -> None:
        self.version = str(self.client.batch([on_text, *others])[0])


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
    laptop = Device(client, folder)

    plan = Document.create(client, f"{folder}plan", b"Write it once.")
    other_editor = Document.open(client, plan.name)
    plan.keep_draft("first")
    plan.autosave(b"Write it twice.")
    laptop.sync()
    print("After an autosave:", laptop.files)

    plan.restore_draft("first")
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
