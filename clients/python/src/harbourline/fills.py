"""Fill certificates (F5, P3)."""

import base64
import json
from collections.abc import Iterable

from .errors import RetiredSigners
from .evidence import Evidence, Verifier
from .network import Network
from .postcard import encode
from .records import Filled
from .roster import Roster
from .steps import (
    FillCertificate,
)
from .wire import Ref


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
    """The text of a file that `harbourline verify` checks."""
    fills = [base64.b64encode(encode(certificate)).decode() for certificate in certificates]
    return json.dumps({"network": network.id, "records": [], "fills": fills})
