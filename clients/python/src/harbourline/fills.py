"""Checks and saves certificates, with no broker."""

from collections.abc import Iterable

from . import views
from .core import ask_offline
from .network import Network
from .results import Certificate, FillTrade


def verify_certificate(network: Network, certificate: Certificate) -> list[FillTrade]:
    """Gives the trades that it proves, by the saved roster. Raises `Forged` unless it is proof."""
    where, params = (network._text, network.roster_file), {"text": certificate.text}
    return [*map(views.fill_trade, ask_offline(*where, "verifyCertificate", params)["trades"])]


def certificate_file(network: Network, certificates: Iterable[Certificate]) -> str:
    """The text of a file that `harbourline verify` checks.

    If signers have been replaced, it has what `fetch_fill` or `confirm_certificate` got for them.
    """
    params = {"texts": [it.text for it in certificates]}
    return str(ask_offline(network._text, network.roster_file, "joinCertificates", params))
