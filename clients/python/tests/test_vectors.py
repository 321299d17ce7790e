"""The test vectors that the Rust client is also held to."""

import json
import pickle
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from typing import Any

import pytest

from harbourline import BadRequest, Key, Network
from harbourline._native import checksummed
from harbourline.network import Scale

VECTORS = json.loads((Path(__file__).parents[3] / "docs/protocol/vectors.json").read_text())


@pytest.fixture
def network(tmp_path: Path) -> Network:
    path = tmp_path / "genesis.json"
    path.write_text(json.dumps(VECTORS["genesis"], indent=1), "utf-8-sig", newline="\r\n")
    return Network.load(path)


def test_network_id(network: Network) -> None:
    assert network.id == VECTORS["network"]


@pytest.mark.parametrize(
    "amount", [0.5, True, None, "0.005", "0", "-1", "NaN", "1e999999999", "1,5", "", 2**64]
)
def test_an_amount_is_never_rounded_or_guessed(amount: Any) -> None:
    with pytest.raises(BadRequest):
        Scale("a size", Fraction(1, 100)).count(amount)


@pytest.mark.parametrize("step", [Fraction(1, 10**18), Fraction(10, 3), Fraction(25)])
def test_amounts_come_back_exactly(step: Fraction) -> None:
    scale = Scale("a price", step)
    assert all(scale.count(scale.show(n)) == n for n in (1, 2, 3, 2**64 - 1))
    assert scale.show(3) == Decimal((3 * step).numerator) / (3 * step).denominator


def test_the_id_of_a_network_that_delays_cancels(tmp_path: Path) -> None:
    vector, path = VECTORS["network_with_a_cancel_delay"], tmp_path / "genesis.json"
    path.write_text(json.dumps(VECTORS["genesis"] | {"cancel_delays": vector["cancel_delays"]}))
    assert Network.load(path).id == vector["network"]


@pytest.mark.parametrize("address", VECTORS["accounts"])
def test_checksums(address: str) -> None:
    assert checksummed(address.lower()) == address


def test_a_key_file_must_be_private(tmp_path: Path) -> None:
    path = tmp_path / "key"
    path.write_text("ab" * 32 + "\r\n", "utf-8-sig")
    path.chmod(0o644)
    with pytest.raises(BadRequest, match="chmod 600"):
        Key.load(path)
    path.chmod(0o600)
    assert "abab" not in repr(Key.load(path))


def test_a_key_can_go_to_another_process() -> None:
    key = Key.generate()
    assert pickle.loads(pickle.dumps(key)).sign(b"") == key.sign(b"")
