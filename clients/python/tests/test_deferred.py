"""A field that stays in Rust until it is read behaves like any other."""

import copy
import dataclasses
import pickle

from conftest import NewTrader

from harbourline.postcard import decode, encode
from harbourline.steps import FillCertificate

MARKET = "BTC/EUR"


async def test_an_unread_certificate_is_a_plain_value(trader: NewTrader) -> None:
    maker, taker = await trader(), await trader()
    offer = await maker.create_order(MARKET, "limit", "sell", "0.001", 5000)
    bought = await taker.take(offer.id, MARKET, "buy", "0.001", 5000)
    saved = encode(bought.trades[0].certificate)

    def unread() -> FillCertificate:
        return decode(FillCertificate, saved)

    plain = FillCertificate(unread().terms, unread().evidence)
    assert plain.evidence
    for copied in (copy.copy, copy.deepcopy, dataclasses.replace):
        assert copied(unread()) == plain
    assert pickle.loads(pickle.dumps(unread())) == plain == unread()
    assert hash(unread()) == hash(plain)
    assert dataclasses.asdict(unread()) == dataclasses.asdict(plain)
