"""When brokers' word is enough to tell a trader that it is cut off."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from harbourline.causes import Causes
from harbourline.transport import BrokerError


def test_one_brokers_old_timeout_does_not_hold_back_the_cause() -> None:
    causes = Causes(2)
    for url, code in [("first", "timeout"), ("second", "group_unreachable")]:
        causes.answered(url, {"answers": [{"error": {"code": code}}]})
    asyncio.run(asyncio.wait_for(causes.until_cut_off(), 10))


@pytest.mark.parametrize("reached_for", [7, 11])
async def test_a_broker_outweighs_one_that_cannot_reach_the_group_for_as_long_as_it_can(
    reached_for: int,
) -> None:
    causes = Causes(2)
    for url, code in [("first", "timeout"), ("second", "group_unreachable")]:
        causes.answered(url, {"answers": [{"error": {"code": code}}]})
    for second in range(reached_for + 1):
        asyncio.get_running_loop().call_later(second, causes.reached, "first")
    with pytest.raises(TimeoutError) if reached_for > 10 else nullcontext():
        await asyncio.wait_for(causes.until_cut_off(), 10)


def test_two_brokers_do_not_make_a_disk_full_while_others_are_being_asked(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    for refusers, waited, is_full in [(2, 0, False), (2, 2, True), (3, 0, True), (1, 2, False)]:
        monkeypatch.setattr(
            "harbourline.causes.time", clock := SimpleNamespace(monotonic=lambda: 0)
        )
        causes = Causes(3)
        for url in range(refusers):
            causes.failed(str(url), BrokerError({"code": "disk_full"}))
        clock.monotonic = lambda waited=waited: waited
        assert causes.is_disk_full() == is_full
