"""Harbourline as a CCXT exchange. `async_support` and `pro` have the asyncio class."""

from importlib import import_module

from .blocking import harbourline

__all__ = ["harbourline", "register"]


def register() -> None:
    """Adds the exchange to CCXT's own, for programs that find one by its name."""
    for flavour in ("", ".async_support", ".pro"):
        theirs, ours = import_module(f"ccxt{flavour}"), import_module(__name__ + flavour)
        vars(theirs)["harbourline"] = ours.harbourline
        theirs.exchanges[:] = sorted({*theirs.exchanges, "harbourline"})
