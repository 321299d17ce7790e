"""The one question that a pass lets its broker put to the custodians (A2)."""

from collections.abc import Mapping

from . import records as r
from ._native import digest
from .network import Network
from .postcard import encode
from .wire import Digest, Id, PublicKey, Ref, struct


@struct
class OfRead:
    """The query with this hash, in each of these groups."""

    groups: tuple[int, ...]
    query: Digest


@struct
class OfPage:
    group: int
    account: PublicKey
    height: int
    commits: int


@struct
class OfStream:
    group: int
    account: PublicKey
    after: int


@struct
class OfCommit:
    group: int
    height: int


@struct
class OfOrder:
    order: Id
    claimant: Id | None


Question = OfRead | OfPage | OfStream | OfCommit | OfOrder


def groups_of(question: Question) -> tuple[int, ...]:
    if isinstance(question, OfOrder):
        return tuple(id.group for id in (question.order, question.claimant) if id)
    return question.groups if isinstance(question, OfRead) else (question.group,)


def question_in(network: Network, path: str, parameters: Mapping[str, object]) -> Question | None:
    """What a call after `/v1/` asks about accounts.

    Market data bears no pass, so its broker learns of no account. Nor do a request and the read of
    its fate, which would show whose a seal is before it has a place.
    """
    given = {name: str(value) for name, value in parameters.items()}
    match path.split("/"):
        case ["balances"]:
            owner = (bytes.fromhex(given["accounts"]),)
            groups = tuple(network.asset(symbol).group for symbol in given["assets"].split(","))
            return _read(groups, r.HoldingsQuery(owner) if groups[1:] else r.BalancesQuery(owner))
        case ["accounts", account, part]:
            group = network.asset(given["asset"]).group
            return _of_account(group, bytes.fromhex(account), part, given)
        case ["stream"] if "account" in given:
            group = network.asset(given["asset"]).group
            return OfStream(group, bytes.fromhex(given["account"]), int(given["after"]))
        case ["records" | "fills", place]:
            at = Ref.parse(place)
            return OfCommit(at.group, at.height)
        case ["actions", order, "request" | "receipt"] | ["proofs", _, order]:
            return OfOrder(Id.parse(order), _id(given.get("claimant")))
    return None


def _of_account(group: int, owner: bytes, part: str, given: Mapping[str, str]) -> Question:
    query: r.Query
    if part == "history":
        return OfPage(group, owner, int(given["height"]), int(given["limit"]))
    if part == "orders":
        query = r.OrdersQuery(owner, _which(given))
    elif part == "grants":
        query = r.GrantsQuery(owner)
    else:
        query = r.ViewingKeysQuery(owner) if "viewing" in given else r.KeysQuery(owner)
    return _read((group,), query)


def _which(given: Mapping[str, str]) -> r.Page | Id | r.Named:
    if "client_id" in given:
        signer = bytes.fromhex(given["signer"]) if "signer" in given else None
        return r.Named(signer, given["client_id"])
    return _id(given.get("id")) or r.Page(_id(given.get("after")), int(given["limit"]))


def _id(text: str | None) -> Id | None:
    return None if text is None else Id.parse(text)


def _read(groups: tuple[int, ...], query: r.Query) -> OfRead:
    return OfRead(groups, digest(encode(query, r.Query)))
