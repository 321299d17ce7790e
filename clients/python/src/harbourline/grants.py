"""What a granted key may do (O7)."""

from decimal import Decimal

from . import records as r
from . import wire
from .network import Asset
from .results import BrokerFee
from .wire import struct


@struct
class Grant:
    """A key's rights in one asset, as `Client.grant_key` names them."""

    key: str
    trade: bool
    name_offers: bool
    fee: BrokerFee | None
    withdraw: bool
    daily_limit: Decimal
    transferred_today: Decimal
    expires_at: int | None


def granting(key: bytes, rights: wire.Rights) -> wire.GrantKey | wire.GrantRights:
    return wire.GrantKey(key) if rights == wire.Rights() else wire.GrantRights(key, rights)


def grant_view(asset: Asset, grant: r.Grant) -> Grant:
    rights = grant.rights
    return Grant(
        grant.key.hex(),
        rights.trade,
        rights.name_offers,
        BrokerFee(rights.fee.to.hex(), rights.fee.ppm) if rights.fee else None,
        rights.withdraw,
        asset.amount.show(rights.daily_limit),
        asset.amount.show(grant.transferred),
        rights.expires_at,
    )
