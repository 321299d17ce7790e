"""Harbourline as a CCXT exchange. `async_support` and `pro` have the asyncio class."""

from .blocking import harbourline

__all__ = ["harbourline"]
