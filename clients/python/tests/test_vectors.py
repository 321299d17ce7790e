"""The test vectors that the Rust client is also held to."""

import dataclasses
import hashlib
import json
import pickle
from collections.abc import Iterator
from contextlib import AbstractContextManager, nullcontext
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from typing import Any

import pytest
from nacl import bindings

from harbourline import (
    BadRequest,
    Forged,
    Key,
    Network,
    keys,
    records,
    verify_certificate,
    wire,
)
from harbourline._native import Sealer, checksummed, digest, is_signed, merkle_root
from harbourline.answers import actions_by_id
from harbourline.evidence import Verifier
from harbourline.network import Domain, Scale
from harbourline.postcard import decode, decode_as, encode
from harbourline.records import Record
from harbourline.steps import Decided, Fill, FillCertificate, Stage
from harbourline.wire import Extract, SignedRequest

VECTORS = json.loads((Path(__file__).parents[3] / "docs/protocol/vectors.json").read_text())
BY_THE_PANEL = next(
    each for each in VECTORS["certificates"] if "panel" in each["about"] and each["valid"]
)
unhex = bytes.fromhex


@pytest.fixture
def network(tmp_path: Path) -> Network:
    path = tmp_path / "genesis.json"
    path.write_text(json.dumps(VECTORS["genesis"], indent=1), "utf-8-sig", newline="\r\n")
    return Network.load(path)


def verdict(vector: dict[str, Any]) -> AbstractContextManager[object]:
    return nullcontext() if vector["valid"] else pytest.raises(Forged)


def leaves(value: Any, name: str = "") -> Iterator[tuple[str, object]]:
    """Each number and byte string in a value or its JSON form, with its field's name."""
    if dataclasses.is_dataclass(value):
        value = {f.name.rstrip("_"): getattr(value, f.name) for f in dataclasses.fields(value)}
    if isinstance(value, dict):
        for key, part in value.items():
            yield from leaves(part, key)
    elif isinstance(value, list | tuple):
        for part in value:
            yield from leaves(part, name)
    elif isinstance(value, int | bytes) or (isinstance(value, str) and len(value) >= 32):
        yield name, value.hex() if isinstance(value, bytes) else value


def assert_same(decoded: object, expected: object) -> None:
    # JSON puts a variant's only field under the variant's own name.
    named = {leaf for leaf in leaves(expected) if leaf[0].islower()}
    assert named <= set(leaves(decoded))


def test_network_id(network: Network) -> None:
    assert network.id == VECTORS["network"]


@pytest.mark.parametrize("vector", VECTORS["requests"])
def test_requests(network: Network, vector: dict[str, Any]) -> None:
    signed = decode(SignedRequest, unhex(vector["encoded"]))
    assert_same(signed.request, vector["request"])
    message = network.message(Domain.REQUEST, signed.request)
    assert message.hex() == vector["message"]
    assert Key(unhex(vector["seed"])).sign(message).hex() == vector["signature"]
    assert [str(id) for id in actions_by_id(signed.request)] == vector["ids"]


@pytest.mark.parametrize("vector", VECTORS["records"])
def test_records(vector: dict[str, Any]) -> None:
    record = decode_as(Record, unhex(vector["encoded"]))
    (kind,) = vector["value"]
    assert type(record) is getattr(records, kind, wire.Opaque)
    if "Opaque(" not in repr(record):
        assert_same(record, vector["value"])
    assert encode(record, Record).hex() == vector["encoded"]


@pytest.mark.parametrize("vector", VECTORS["merkle"])
def test_merkle_proofs(vector: dict[str, Any]) -> None:
    leaves = [(index, unhex(vector["records"][index])) for index in vector["indices"]]
    root = merkle_root(len(vector["records"]), leaves, map(unhex, vector["proof"]))
    assert root.hex() == vector["root"]


@pytest.mark.parametrize("vector", VECTORS["extracts"], ids=lambda vector: vector["about"])
def test_extracts(network: Network, vector: dict[str, Any]) -> None:
    encoded, verifier = unhex(vector["encoded"]), Verifier(network)
    with verdict(vector):
        verifier.verify(verifier.signatures.decode([encoded]))
    with verdict(vector):
        extract = decode(Extract, encoded)
        assert network.digest(Domain.HEADER, extract.header).hex() == vector["digest"]
        verifier.verify([extract])


@pytest.mark.parametrize("vector", VECTORS["certificates"], ids=lambda vector: vector["about"])
def test_certificates(network: Network, vector: dict[str, Any]) -> None:
    with verdict(vector):
        verify_certificate(network, decode(FillCertificate, unhex(vector["encoded"])))


def test_a_panel_certificate_needs_its_pledges_and_decision(network: Network) -> None:
    whole = decode(FillCertificate, unhex(BY_THE_PANEL["encoded"]))
    for left_out in whole.evidence:
        rest = tuple(extract for extract in whole.evidence if extract is not left_out)
        with pytest.raises(Forged):
            verify_certificate(network, FillCertificate(whole.terms, rest))


def certified(network: Network, at: wire.Ref, record: Record) -> Extract:
    """By the keys that a test network's members have."""
    leaves = ((0, encode(record, Record)),)
    header = wire.Header(at.group, 0, at.height, 1, 1, merkle_root(1, leaves, ()), bytes(32))
    seeds = (digest(b"harbourline test peer %d" % (4 * at.group + seat)) for seat in range(3))
    votes = (Key(seed).sign(network.message(Domain.HEADER, header)) for seed in seeds)
    return Extract(header, tuple(enumerate(votes)), (), leaves, ())


def test_a_decision_brings_the_votes_that_it_encloses(network: Network) -> None:
    whole, verifier = decode(FillCertificate, unhex(BY_THE_PANEL["encoded"])), Verifier(network)
    opened, granted, _, own_vote, *votes = (
        certified(
            network, wire.Ref(it.header.group, height, 0), decode_as(Record, it.records[0][1])
        )
        for height, it in enumerate(whole.evidence, 1)
    )
    kept, decided_at, filled_at = [opened, granted, own_vote], wire.Ref(1, 8, 0), wire.Ref(1, 9, 0)
    proof = (*verifier.verify(kept + votes).records, decided_at)
    filled = certified(network, filled_at, records.Filled(whole.terms, proof, Stage.SETTLED, 0))

    def certify(enclosed: list[Extract]) -> FillCertificate:
        decision = Decided(network.digest(Domain.TERMS, whole.terms), (), tuple(enclosed))
        sent = records.Sent(0, 1, 0, Fill(whole.terms.fill, decision))
        evidence = verifier.verify([*kept, certified(network, decided_at, sent), filled])
        return evidence.proofs.certify(filled_at)

    with pytest.raises(Forged, match="does not prove"):
        certify([])
    verify_certificate(network, certify(votes))


@pytest.mark.parametrize(
    "encoded", ["058100", "0502", "05810005", "05018000", "850000", "00008100010100000000"]
)
def test_a_value_has_one_encoding(encoded: str) -> None:
    assert decode_as(wire.Action, unhex("050100")) == wire.CancelAll(0)
    with pytest.raises(Forged):
        decode_as(wire.Action, unhex(encoded))


def test_a_header_bounds_what_is_decoded_after_it(network: Network) -> None:
    good = decode(Extract, unhex(VECTORS["extracts"][0]["encoded"]))
    swollen = dataclasses.replace(good, records=((0, b""),) * (good.header.records + 1))
    with pytest.raises(Forged, match="longer than it can be"):
        Verifier(network).signatures.decode([encode(swollen)])


def test_every_damaged_or_cut_extract_is_refused(network: Network) -> None:
    good, verifier = unhex(VECTORS["extracts"][1]["encoded"]), Verifier(network)
    verifier.verify([decode(Extract, good)])
    for at in range(len(good)):
        for bad in (good[:at], good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :]):
            with pytest.raises(Forged):
                verifier.verify([decode(Extract, bad)])


def test_a_signature_that_only_zip_215_accepts() -> None:
    secret, order_four = (7).to_bytes(32, "little"), bytes(32)
    public = bindings.crypto_scalarmult_ed25519_base_noclamp(secret)
    digest = hashlib.sha512(order_four + public + b"header").digest()
    challenge = bindings.crypto_core_ed25519_scalar_reduce(digest)
    signature = order_four + bindings.crypto_core_ed25519_scalar_mul(challenge, secret)
    assert is_signed(public, b"header", signature)
    assert not is_signed(public, b"another", signature)
    assert not is_signed(order_four, b"header", order_four + bytes(32))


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


def test_a_seal(network: Network) -> None:
    vector = VECTORS["seal"]
    locks = records.Locks(**vector["locks"] | {"keys": tuple(map(unhex, vector["locks"]["keys"]))})
    sealer = Sealer(network.genesis, locks, unhex(vector["sealer_seed"]))
    seal, signature = sealer.seal(decode(SignedRequest, unhex(vector["signed_request"])))
    assert (seal.hex(), signature.hex()) == (vector["encoded"], vector["signature"])
    stored = decode(SignedRequest, unhex(vector["covered"]["stored"]))
    assert sealer.seal(stored) == (unhex(vector["covered"]["encoded"]), stored.signature)


def test_the_id_of_a_network_that_delays_cancels(tmp_path: Path) -> None:
    vector, path = VECTORS["network_with_a_cancel_delay"], tmp_path / "genesis.json"
    path.write_text(json.dumps(VECTORS["genesis"] | {"cancel_delays": vector["cancel_delays"]}))
    assert Network.load(path).id == vector["network"]


@pytest.mark.parametrize("address", VECTORS["accounts"])
def test_checksums(address: str) -> None:
    assert checksummed(keys.parse_key(address)) == address


def test_a_key_file_must_be_private(tmp_path: Path) -> None:
    path = tmp_path / "key"
    path.write_text("ab" * 32 + "\r\n", "utf-8-sig")
    path.chmod(0o644)
    with pytest.raises(BadRequest, match="chmod 600"):
        Key.load(path)
    path.chmod(0o600)
    assert "abab" not in repr(Key.load(path))


def test_every_reason_has_its_word() -> None:
    def refusal(reason: wire.Reason) -> records.Refused:
        return records.Refused(wire.Id(0, 0, bytes(16)), bytes(32), reason)

    *_, last = (encode(refusal(reason), Record) for reason in wire.Reason)
    with pytest.raises(Forged):
        decode_as(Record, last[:-1] + bytes([last[-1] + 1]))


def test_a_key_can_go_to_another_process() -> None:
    key = Key.generate()
    assert pickle.loads(pickle.dumps(key)).sign(b"") == key.sign(b"")
