"""An exchange's settings as they are now. Each is honoured or refused, whenever it was set."""

import ssl
from collections.abc import Callable, Collection, Mapping
from functools import lru_cache
from itertools import repeat
from typing import Any

import ccxt
import certifi

from ..core import Route
from ..results import BrokerFee
from ..structs import struct

_OPTIONS = {"genesis", "brokers", "account", "assets", "fee", "seal", "quotes", "slippage"}
# CCXT's own entries, and those that hold whatever their value: no clock or nonce of ours counts.
_BESIDE = {
    *ccxt.Exchange().get_default_options(),
    *("networksById", "cachedCurrencies", "limitsLoaded"),
    *("lastNonce", "sandbox", "testnet", "adjustForTimeDifference"),
}
_SANDBOX = ("isSandboxModeEnabled", "sandbox", "testnet")
_ONLY = {"defaultType": "spot"}
_PROXIES = (
    *("proxy", "proxies", "proxyUrl", "proxy_url", "proxyUrlCallback", "proxy_url_callback"),
    *("httpProxyCallback", "http_proxy_callback", "httpsProxyCallback", "https_proxy_callback"),
    *("socksProxy", "socks_proxy", "socksProxyCallback", "socks_proxy_callback"),
    *("wsSocksProxy", "ws_socks_proxy", "trust_env", "aiohttp_trust_env", "requests_trust_env"),
)
_REFUSED = {
    **dict.fromkeys(_PROXIES, "use httpProxy and wsProxy"),
    **dict.fromkeys(
        ("privateKey", "password", "token", "twofa", "login"), "give the key as secret"
    ),
    **dict.fromkeys(("uid", "accountId"), "give the owner as the option account"),
    "hostname": "give URLs in the option brokers",
    "tcp_connector": "it makes its own connections",
    "validateClientSsl": "brokers ask for no certificate",
}
_HONOURED = (
    *_SANDBOX,
    *("options", "secret", "apiKey", "walletAddress", "timeout", "rateLimit", "enableRateLimit"),
    *("number", "session", "urls", "newUpdates", "userAgent", "user_agent", "headers"),
    *("verbose", "log", "verify", "validateServerSsl", "ssl_context", "cafile", "aiohttp_proxy"),
    *(kind + form for kind in ("http", "https", "ws", "wss") for form in ("Proxy", "_proxy")),
)
# CCXT's own code honours these.
_INHERITED = ("name", "logger", "asyncio_loop", "timeout_on_exit", "paddingMode")
# Nothing here reads these, so they must stay as they were made.
_FIXED = (
    *sorted(_OPTIONS),
    *("commonCurrencies", "precisionMode", "precision", "limits", "fees", "streaming"),
    *("tokenBucket", "rateLimiterAlgorithm", "rollingWindowSize", "returnResponseHeaders"),
    *("enableLastJsonResponse", "fetchHistoryCacheSize", "sslContext", "tcpConnector"),
    *("aiohttpProxy", "trustEnv", "aiohttpTrustEnv", "requestsTrustEnv"),
)
# Every attribute that `read` looks at, itself or through CCXT's checks.
ATTRIBUTES = (*_REFUSED, *_HONOURED, *_FIXED)


@struct
class Identity:
    """Who trades, and on which network. Another identity takes another client."""

    genesis: str
    secret: str | None
    account: str | None


@struct
class Settings:
    identity: Identity
    brokers: tuple[str, ...]
    timeout: float
    route: Route
    seal: bool
    quotes: bool
    fee: BrokerFee | None
    # Without the option `fee`, an edit keeps its order's.
    names_fee: bool
    assets: list[str] | None
    slippage: Any
    # Seconds between calls.
    gap: float
    number: Any
    # What `apiKey` and `walletAddress` say, which must be the account or the key.
    names: tuple[str, ...]
    wants_sandbox: bool


class Connected:
    """Stands for CCXT's `session`, by which Freqtrade sees that an exchange needs closing."""

    async def close(self) -> None:
        """The client closes its own connections."""


class Watched:
    """Reads an exchange's settings again only if something that they rest on has changed."""

    def __init__(self, own_session: object) -> None:
        self._own_session = own_session
        self._last: tuple[object, Settings] | None = None

    def read(self, exchange: Any) -> Settings:
        now = [*map(getattr, repeat(exchange), ATTRIBUTES, repeat(None))]
        now.append(getattr(self._own_session, "proxies", None))
        if self._last is None or self._last[0] != now:
            # Copied first, so that what another thread changes meanwhile is read by the next call.
            self._last = _as_now(now), read(exchange, self._own_session)
        return self._last[1]


def _as_now(value: object) -> object:
    """What equals `value` until that is changed in place. A rarer collection is always new."""
    if isinstance(value, dict):
        return {name: _as_now(part) for name, part in [*value.items()]}
    if isinstance(value, list | tuple):
        return (list if isinstance(value, list) else tuple)(map(_as_now, value))
    return object() if isinstance(value, Collection) and not isinstance(value, str) else value


def fixed(exchange: Any) -> Callable[[Any], list[str]]:
    """Gives a test for the attributes that have changed since, and must not."""
    made = {name: _as_now(getattr(exchange, name, None)) for name in _FIXED}
    return lambda later: [name for name in made if getattr(later, name, None) != made[name]]


def check_config(config: Mapping[str, Any]) -> None:
    """CCXT makes an attribute of any key. Those that `read` knows are judged there."""
    for name in config.keys() - {*_REFUSED, *_HONOURED, *_INHERITED}:
        if config[name]:
            raise _refusal(name, _why_not(name))


def _why_not(name: str) -> str:
    return "put it in options" if name in _OPTIONS else "see help(harbourline.ccxt)"


def _refusal(name: str, why: str) -> Any:
    return ccxt.NotSupported(f"harbourline cannot honour the setting {name}: {why}")


def read(exchange: Any, own_session: object) -> Settings:
    options: Mapping[str, Any] = exchange.options
    _refuse_the_rest(exchange, own_session)
    if not (options.get("genesis") and options.get("brokers")):
        raise ccxt.ArgumentsRequired("harbourline needs the options genesis and brokers")
    if isinstance(options["brokers"], str):
        raise ccxt.BadRequest("harbourline needs a list of URLs as the option brokers")
    try:
        fee = BrokerFee(**options["fee"]) if options.get("fee") else None
    except TypeError:
        raise ccxt.BadRequest('harbourline needs a fee like {"to": ACCOUNT, "ppm": 2000}') from None
    for name in ("seal", "quotes"):
        if options.get(name) not in (None, True, False):
            raise ccxt.BadRequest(f"harbourline needs True or False as the option {name}")
    sandbox = any(getattr(exchange, name, None) or options.get(name) for name in _SANDBOX)
    return Settings(
        Identity(str(options["genesis"]), exchange.secret or None, options.get("account") or None),
        tuple(options["brokers"]),
        exchange.timeout / 1000,
        _route(exchange),
        bool(options.get("seal")),
        bool(options.get("quotes")),
        fee,
        "fee" in options,
        options.get("assets"),
        options.get("slippage"),
        exchange.rateLimit / 1000 if exchange.enableRateLimit else 0.0,
        exchange.number,
        tuple(filter(None, (exchange.apiKey, exchange.walletAddress))),
        sandbox,
    )


def _refuse_the_rest(exchange: Any, own_session: object) -> None:
    refused = {name: why for name, why in _REFUSED.items() if getattr(exchange, name, None)}
    refused |= {name: _why_not(name) for name in exchange._as_made(exchange)}
    is_ours = exchange.session is own_session or isinstance(exchange.session, Connected)
    if not is_ours or getattr(own_session, "proxies", None):
        refused["session"] = "it makes its own connections"
    if (exchange.urls or {}).get("api"):
        refused["urls"] = _REFUSED["hostname"]
    if not getattr(exchange, "newUpdates", True):
        refused["newUpdates"] = "a watch gives what is new"
    for name in exchange.options.keys() - _OPTIONS - _BESIDE:
        if exchange.options[name] not in (None, _ONLY.get(name)):
            refused[name] = f"its options are {', '.join(sorted(_OPTIONS))}"
    for name, why in refused.items():
        raise _refusal(name, why)


def _route(exchange: Any) -> Route:
    """CCXT's own checks refuse proxies that conflict."""
    proxy = next(filter(None, (*exchange.check_proxy_settings(), exchange.aiohttp_proxy)), None)
    socket_proxy = next(filter(None, exchange.check_ws_proxy_settings()), None)
    agent = exchange.userAgent or exchange.user_agent
    named = {"User-Agent": agent} if isinstance(agent, str) else agent or {}
    headers, log = named | (exchange.headers or {}), exchange.log if exchange.verbose else None
    return Route(socket_proxy or proxy, _tls(exchange), headers, log)


def _tls(exchange: Any) -> ssl.SSLContext | bool:
    """With no word on it, the system's certificate authorities are trusted."""
    if not (exchange.verify and exchange.validateServerSsl):
        return False
    if isinstance(exchange.ssl_context, ssl.SSLContext):
        return exchange.ssl_context
    given = exchange.verify if exchange.verify is not True else getattr(exchange, "cafile", None)
    return given in (None, certifi.where()) or _trusting(str(given))


@lru_cache(8)
def _trusting(path: str) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=path)
    except OSError as error:
        raise ccxt.BadRequest(f"harbourline cannot read the certificates {path}: {error}") from None
