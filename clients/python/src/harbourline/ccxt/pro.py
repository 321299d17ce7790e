"""The asyncio class, under the name that CCXT gives to those with `watch_*`."""

from .async_support import harbourline

__all__ = ["harbourline"]
