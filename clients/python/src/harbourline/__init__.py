"""A client for the Harbourline exchange that signs locally and verifies every answer."""

from .client import Client
from .errors import (
    BadRequest,
    CancelFailed,
    Conflict,
    DuplicateId,
    Forged,
    Forgotten,
    HarbourlineError,
    InsufficientFunds,
    NeverRan,
    NotKept,
    OrderNotFound,
    OutcomeUnknown,
    Refused,
    RetiredSigners,
    Unavailable,
)
from .fills import certificate_file, verify_certificate
from .keys import Key
from .network import Network
from .proofs import Proof
from .reader import Reader
from .results import (
    Balance,
    BrokerFee,
    Cancellation,
    Candle,
    Change,
    Leg,
    Order,
    OrderBook,
    OrderRequest,
    PublicTrade,
    Replaced,
    Totals,
    Trade,
)

__all__ = [
    "BadRequest",
    "Balance",
    "BrokerFee",
    "CancelFailed",
    "Cancellation",
    "Candle",
    "Change",
    "Client",
    "Conflict",
    "DuplicateId",
    "Forged",
    "Forgotten",
    "HarbourlineError",
    "InsufficientFunds",
    "Key",
    "Leg",
    "Network",
    "NeverRan",
    "NotKept",
    "Order",
    "OrderBook",
    "OrderNotFound",
    "OrderRequest",
    "OutcomeUnknown",
    "Proof",
    "PublicTrade",
    "Reader",
    "Refused",
    "Replaced",
    "RetiredSigners",
    "Totals",
    "Trade",
    "Unavailable",
    "certificate_file",
    "verify_certificate",
]
