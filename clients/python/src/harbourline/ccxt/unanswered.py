"""Edits by name that may have run with no answer. They are on disk, so they outlast the program."""

import hashlib
import os
import time
from contextlib import suppress
from pathlib import Path

from ..errors import Unavailable

# An order's client id is kept for a day, and may then be another order's.
_KEPT_SECONDS = 86_400


class Unanswered:
    """For each name, the order that it stood for when its edit was signed."""

    def __init__(self, network: str, account: str, key: str) -> None:
        state = Path(os.environ.get("XDG_STATE_HOME", ""))
        state = state if state.is_absolute() else Path.home() / ".local/state"
        self._folder = state / "harbourline/edits"
        self._whose = (network, account.lower(), key.lower())

    def _file(self, name: tuple[int, str]) -> Path:
        return self._folder / hashlib.sha256(ascii((self._whose, name)).encode()).hexdigest()

    def get(self, name: tuple[int, str]) -> str | None:
        with suppress(FileNotFoundError, NotADirectoryError):
            if time.time() - (file := self._file(name)).stat().st_mtime < _KEPT_SECONDS:
                return file.read_text()
        return None

    def set(self, name: tuple[int, str], order: str) -> None:
        try:
            self._folder.mkdir(0o700, parents=True, exist_ok=True)
            self._file(name).write_text(order)
        except OSError as error:
            why = f"the edit was not sent, since it could not be written down: {error}"
            raise Unavailable(f"{why}; set XDG_STATE_HOME, or give an editId") from None

    def forget(self, name: tuple[int, str]) -> None:
        with suppress(OSError):
            self._file(name).unlink()
