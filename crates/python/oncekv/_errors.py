"""Errors, by what the caller should do next. A request that is wrong in itself raises `ValueError`."""


class Error(Exception):
    """After any but `OutcomeUnknown`, a write has certainly not been applied."""

    def __str__(self) -> str:
        return str(self.args[0])


class ConditionFailed(Error):
    """`current` is the key's version, if it has a value. A batch also names the `key`."""

    def __init__(self, message: str, key: str | None, current: str | None) -> None:
        super().__init__(message, key, current)
        self.key, self.current = key, current


class Refused(Error):
    """The store said no, and will until the cause has gone. `code` is such as `forbidden` or `no_space`."""

    def __init__(self, message: str, status: int, code: str) -> None:
        super().__init__(message, status, code)
        self.status, self.code = status, code


class Unavailable(Error):
    """No node gave an answer in time. Try again later."""


class OutcomeUnknown(Error):
    """The write may have been applied, or may yet be."""


class ScanBroken(Error):
    """A scan ended early. What it gave is right, but not all."""


class PointGone(Error):
    """The changes since this point are no longer all known. Only a whole scan can go on from there."""
