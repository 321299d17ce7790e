# A checksum in the capitals

In hands-on use, 8 of 15 transfers with a one-digit typo were paid: about half of all 32-byte strings are usable keys.

Bech32m would catch any four errors for certain, and survives a change of case. But scripts pass the output of `key show` to CSV files, HTTP
calls and `bytes.fromhex`, and all of those would break. Hex with a checksum in its capitals, as in Ethereum's EIP-55, is still hex to
every one of them. A key has 24 letters on average, so a typo passes about once in 2^24 times. A test tries every substitution of one digit in
20 keys, and none passes.

The cost is that an account which has been put in lower case has lost its protection, and JSON stays in lower case so that programs can
compare it. The check is in the one parser of keys, so the command line, the API and the opening balances all have it.
