# The front door

## Limits behind a proxy

The manual advised a TLS proxy, and calls from the broker's own machine had no limits. So the advised set-up had none.

The broker now believes `X-Forwarded-For` from its own machine and from listed proxies, and reads it from the right.
TLS in the broker itself would need no such trust, but adds certificates and their renewal to every peer. Leaving limits
to the proxy fails for subscriptions and calls inside a WebSocket, which it cannot see. Neither was built.

A proxy reuses its connections for many callers, so there a *call under way* counts as a connection. Charging a
connection to its last caller was simpler, but one caller's calls, one at a time, can pass over a whole pool.

Through nginx 1.22 with `examples/nginx.conf`, 6,000 quick calls from another of the machine's addresses, each claiming
to be from 127.0.0.1, got 2,005 answers and 3,995 refusals with `Retry-After`. A proxy that sets no such header still
turns the limits off, and the broker cannot tell.

Metrics got a port of their own for the same reason: serving them only to loopback would have served them to that proxy.

## What the manual's example signs

It signed the bytes that the broker returned. A tool to compare those with the order would still leave the broker to
choose the request's stamp, and with it whether a later cancel-all stops the order. So `harbourline prepare` builds the
whole request on the trader's machine, with the code behind `/v1/prepare`.

## Double clicks

The page disabled its buttons until the answer came, but an answer takes less time than a double click. A client id
for each order would not help Cancel, where the second click lands on the next row. So the buttons stay off for 0.5 s,
a click that the browser counts as a repeat is ignored, and an order with no known outcome is sent again as the same bytes.
