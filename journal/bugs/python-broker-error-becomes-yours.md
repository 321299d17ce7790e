# One broker could make every Python call raise

## Found

By an independent test of the Python client, with the script `python-broker-error-becomes-yours`.

## How it showed

A `Content-Length` with 5,000 leading zeros made every call raise `ValueError`. A redirect did the same to streams.

## Cause

Only listed errors of the HTTP library counted as a broker's fault. Any other ended the call, and ranked that broker first. `ws_connect` follows redirects.

## Fix

Every error of one broker's exchange is that broker's fault, and only an answer promotes one. A hook refuses redirects, since `ws_connect` has no option for that.

## Cost

A broker's URL that redirects no longer works for streams. It never did for calls.

## Test

`test_an_odd_header_or_a_redirect_is_the_brokers_fault` in `clients/python/tests/test_brokers.py`.
