"""Genuine records in the wrong company, and what an over-faulted group could sign."""

import base64
import random
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

import pytest
from conftest import Dev, NewTrader
from liar import Liar

import harbourline as hl
from harbourline import records as r
from harbourline import wire
from harbourline.answers import Answer, Outcome, actions_by_id, outcomes
from harbourline.evidence import Verifier
from harbourline.facts import legs_of
from harbourline.postcard import decode
from harbourline.steps import Party
from harbourline.submitting import Submission
from harbourline.wire import Action, Extract, SignedRequest, TimeInForce

MARKET, ROUNDS = "BTC/EUR", 3000


@dataclass
class Case:
    signed: SignedRequest
    extracts: list[Extract]
    outcome: Outcome

    @property
    def action(self) -> Action:
        return self.signed.request.actions[0][1]


@pytest.fixture
async def cases(trader: NewTrader, liar: Liar, monkeypatch: pytest.MonkeyPatch) -> list[Case]:
    """One real answer of each kind."""
    maker, taker, found = await trader(), await trader([liar.url]), list[Case]()
    run = Submission.run

    async def recording(submission: Submission) -> list[Outcome]:
        (outcome,) = await run(submission)
        if submission._brokers is not taker._brokers:
            return [outcome]
        extracts = [decode(Extract, base64.b64decode(text)) for text in liar.seen[-1]["evidence"]]
        found.append(Case(submission._signed, extracts, outcome))
        return [outcome]

    monkeypatch.setattr(Submission, "run", recording)
    for price, tif in ((1000, "IOC"), (1100, "FOK"), (1200, "GTC")):
        await maker.create_order(MARKET, "limit", "sell", "0.1", price)
        size = "0.1" if tif == "FOK" else "0.2"
        order = await taker.create_order(MARKET, "limit", "buy", size, price, time_in_force=tif)
    await taker.cancel_order(order.id)
    offer = await maker.create_order(MARKET, "limit", "sell", "0.2", 1300)
    await maker.create_order("GOLD/EUR", "limit", "sell", 1, 2000)
    await taker.take(offer.id, MARKET, "buy", "0.1", 1300)
    await taker.sweep([hl.Leg(MARKET, "buy", "0.1", 1300), hl.Leg("GOLD/EUR", "buy", 1, 2000)])
    # Only a receipt repeats the limit of an order that has not traded.
    taker.quotes = True
    await taker.create_order(MARKET, "limit", "buy", "0.1", 10)
    taker.quotes = False
    await taker.create_orders([hl.OrderRequest(MARKET, "sell", 100, 10)])
    await taker.transfer("EUR", 1, maker.account)
    await taker.cancel_all_orders_after(0, ["EUR"])
    monkeypatch.undo()
    return found


def facts(outcome: Outcome) -> object:
    if isinstance(outcome, Answer):
        return outcome.id, outcome.record, outcome.timestamp, outcome.trades()
    return type(outcome), str(outcome)


def shuffled(own: list[Extract], pool: list[Extract], dice: random.Random) -> list[Extract]:
    extracts = list(own)
    for _ in range(dice.randint(1, 4)):
        at, other = dice.randrange(len(extracts) + 1), dice.choice(pool)
        splice, drop, swap = [other, *extracts[at : at + 1]], [], [other]
        extracts[at : at + 1] = dice.choice([splice, drop, extracts[at : at + 1] * 2, swap])
    dice.shuffle(extracts)
    return extracts


@pytest.mark.parametrize("seed", [1])
async def test_genuine_records_give_the_same_facts_or_none(
    dev: Dev, cases: list[Case], seed: int
) -> None:
    dice, verifier, kept = random.Random(seed), Verifier(dev.network), 0
    pool = [extract for case in cases for extract in case.extracts]
    for _ in range(ROUNDS):
        case = dice.choice(cases)
        evidence = verifier.verify(shuffled(case.extracts, pool, dice))
        for outcome in outcomes(case.signed, evidence).values():
            assert facts(outcome) == facts(case.outcome)
            kept += 1
    assert ROUNDS / 10 < kept < ROUNDS * 9 / 10


async def test_only_its_own_group_answers_an_action(dev: Dev, cases: list[Case]) -> None:
    for case in cases:
        (id,) = actions_by_id(case.signed.request)
        refusal = r.Refused(id, case.signed.request.owner, wire.Reason.OFFER_GONE)
        for group in range(3):
            evidence = Verifier(dev.network).verify([dev.certify(group, 1, refusal)])
            assert bool(outcomes(case.signed, evidence)) == (group == id.group)


def other_limits(action: Any) -> Iterator[Action]:
    """Orders that cannot have made the same trades, or got the same receipt."""
    first, *rest = legs_of(action)
    limit = first.limit
    for change in ({"price": limit.price - 1}, {"lots": 1}, {"market": limit.market + 1}):
        changed = replace(limit, **change)
        if isinstance(action, wire.Sweep):
            yield replace(action, legs=(replace(first, limit=changed), *rest))
        else:
            yield replace(action, limit=changed)
    if isinstance(action, wire.Take):
        yield replace(action, offer=replace(action.offer, admit_by=0))
    if isinstance(action, wire.Place) and action.tif is not TimeInForce.FOK:
        yield replace(action, tif=TimeInForce.FOK)


def with_trades(answer: Answer, **change: Any) -> Answer:
    def changed(fill: Any) -> Any:
        trades = tuple(replace(trade, **change) for trade in fill.terms.trades)
        return replace(fill, terms=replace(fill.terms, trades=trades))

    return replace(answer, fills={at: changed(fill) for at, fill in answer.fills.items()})


def false_pairs(action: Action, answer: Answer, others: list[Action]) -> Iterator[Any]:
    record: Any = answer.record
    kinds = (wire.Place, wire.Take, wire.Sweep) if legs_of(action) else type(action)
    yield from ((other, answer) for other in others if not isinstance(other, kinds))
    whose = "from_" if isinstance(record, r.Transferred) else "owner"
    yield action, replace(answer, record=replace(record, **{whose: bytes(32)}))
    if isinstance(action, wire.Transfer):
        yield replace(action, amount=action.amount + 1), answer
    if isinstance(action, wire.Cancel):
        yield wire.Cancel(replace(action.order, admit_by=0)), answer
    if isinstance(action, wire.Cancel) or isinstance(record, r.Escrowed):
        yield action, replace(answer, id=replace(answer.id, group=2))
    if legs_of(action):
        yield from ((other, answer) for other in other_limits(action))
    if isinstance(record, r.Completed):
        for change in ({"fills": record.fills * 2}, {"filled": record.filled - 1}):
            yield action, replace(answer, record=replace(record, **change))
        stranger = Party(replace(answer.id, admit_by=0), record.owner)
        for trade_change in ({"claimant": stranger}, {"leg": 9}):
            yield action, with_trades(answer, **trade_change)
        longer = replace(record, fills=(*record.fills, record.receipt))
        effects = r.Effects(stranger.order, record.owner, None, ())
        yield action, replace(answer, record=longer, effects=effects)
        for totals in (r.Totals(1, 10**12, 0), r.Totals(1, 1, 1)):
            summed = r.Effects(answer.id, record.owner, None, (), totals)
            yield action, replace(answer, fills={}, effects=summed)


async def test_no_false_answer_fits(dev: Dev, cases: list[Case]) -> None:
    actions, causes = [case.action for case in cases], set[str]()
    for case in (case for case in cases if isinstance(case.outcome, Answer)):
        owner = case.signed.request.owner
        assert not case.outcome.misfit(dev.network, owner, case.action, False)
        for action, answer in false_pairs(case.action, case.outcome, actions):
            cause = answer.misfit(dev.network, owner, action, False)
            assert cause, (action, answer)
            causes.add(cause)
    assert len(causes) == 6


async def test_another_action_under_a_used_number_is_not_given_its_answer(
    dev: Dev, cases: list[Case], monkeypatch: pytest.MonkeyPatch
) -> None:
    request = cases[0].signed.request
    other = next(other_limits(cases[0].action))
    signed = replace(
        cases[0].signed, request=replace(request, actions=((request.actions[0][0], other),))
    )
    evidence = Verifier(dev.network).verify(cases[0].extracts)
    assert not outcomes(signed, evidence)
    # Only a group with too many faulty members could give it that answer.
    (id,) = outcomes(cases[0].signed, evidence)
    monkeypatch.setattr("harbourline.answers.action_ids", lambda _: [id])
    (outcome,) = outcomes(signed, evidence).values()
    assert isinstance(outcome, hl.Conflict)
    assert isinstance(outcome, hl.OutcomeUnknown)
