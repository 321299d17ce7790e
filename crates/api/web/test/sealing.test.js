// The page's seals, against the shared vectors.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { base64, fromBase64, fromHex, hex } from "../site/bytes.js";
import { seal } from "../site/sealing.js";

const { network, seal: vector } = JSON.parse(readFileSync(new URL("../../../../docs/protocol/vectors.json", import.meta.url)));

test("a seal is that of the vectors", async () => {
  const whole = fromHex(vector.signed_request);
  const id = { group: 1, admitBy: 1_800_000_000_000, tag: "58e0f680716557aec0a03be180eec96a" };
  const signed = { request: base64(whole.subarray(0, -65)), signature: hex(whole.subarray(-64)), id };
  const sealed = await seal(network, signed, vector.locks, { seed: fromHex(vector.sealer_seed), nonce: fromHex(vector.nonce) });
  assert.deepEqual([hex(fromBase64(sealed.seal)), sealed.signature], [vector.encoded, vector.signature]);
});
