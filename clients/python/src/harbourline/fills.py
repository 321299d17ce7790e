"""Fill certificates (F5, P3)."""

from collections.abc import Iterable

from ._native import File
from .errors import RetiredSigners
from .evidence import Evidence, Verifier
from .network import Network
from .records import Filled
from .roster import Roster
from .steps import (
    FillCertificate,
)
from .wire import Extract, Ref


def lacks_proof(evidence: Evidence, at: Ref) -> bool:
    """`/v1/records` gives a fill with only the proof that is kept. `/v1/fills` then says why."""
    filled = evidence.records.get(at)
    return isinstance(filled, Filled) and not all(it in evidence.records for it in filled.proof)


def verify_certificate(network: Network, certificate: FillCertificate) -> None:
    """Checks a certificate offline, with the saved roster. Raises `Forged` unless it is proof."""
    verifier = Verifier(network)
    verifier.signatures.check_certificate(certificate)
    roster = Roster(verifier)
    for extract in certificate.evidence:
        roster.learn(extract.lineage)
    if roster.retired(certificate.evidence):
        raise RetiredSigners("cannot tell: its signers have been replaced; use confirm_certificate")


def certificate_file(network: Network, certificates: Iterable[FillCertificate]) -> str:
    """The text of a file that `harbourline verify` checks.

    If signers have been replaced, it has what `fetch_fill` or `confirm_certificate` got for them.
    """
    fills = [*certificates]
    if any(it.header.group not in network.assets for fill in fills for it in fill.evidence):
        Roster(Verifier(network))
    file = File.of_fills(network.genesis, fills, network.charter_readings())
    return with_vouchers(network, file, [it for fill in fills for it in fill.evidence])


def with_vouchers(network: Network, file: File, extracts: Iterable[Extract]) -> str:
    headers = dict.fromkeys(it.header for it in (*extracts, *file.charters()))
    return file.finish([network.vouchers[it] for it in headers if it in network.vouchers])
