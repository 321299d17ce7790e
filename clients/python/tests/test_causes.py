"""When brokers' word is enough to tell a trader that it is cut off."""

import asyncio

import pytest

from harbourline.causes import Causes


def test_one_brokers_old_timeout_does_not_hold_back_the_cause() -> None:
    causes = Causes(2)
    for url, code in [("first", "timeout"), ("second", "group_unreachable")]:
        causes.answered(url, {"answers": [{"error": {"code": code}}]})
    asyncio.run(asyncio.wait_for(causes.until_cut_off(), 10))


def test_a_broker_that_still_reaches_the_group_outweighs_one_that_says_it_cannot() -> None:
    causes = Causes(2)
    for url, code in [("first", "timeout"), ("second", "group_unreachable")]:
        causes.answered(url, {"answers": [{"error": {"code": code}}]})
    causes.reached("first")
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(causes.until_cut_off(), 10))
