// The page's seals and ciphers, against the shared vectors and Node's own.

import assert from "node:assert/strict";
import { createCipheriv } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { base64, fromBase64, fromHex, hex, random } from "../site/bytes.js";
import { encrypt } from "../site/ciphers.js";
import { seal } from "../site/sealing.js";

const { network, seal: vector } = JSON.parse(readFileSync(new URL("../../../../docs/protocol/vectors.json", import.meta.url)));

test("a seal is that of the vectors", async () => {
  const whole = fromHex(vector.signed_request);
  const id = { group: 1, admitBy: 1_800_000_000_000, tag: "bb3fcb4b1d31e7d8277d5ef9ccc53105" };
  const signed = { request: base64(whole.subarray(0, -65)), signature: hex(whole.subarray(-64)), id };
  const sealed = await seal(network, signed, vector.locks, { seed: fromHex(vector.sealer_seed), nonce: fromHex(vector.nonce) });
  assert.deepEqual([hex(fromBase64(sealed.seal)), sealed.signature], [vector.encoded, vector.signature]);
});

test("the cipher is ChaCha20-Poly1305 at every length", () => {
  for (let length = 0; length < 520; length++) {
    const [key, plain] = [random(32), random(length)];
    const cipher = createCipheriv("chacha20-poly1305", key, new Uint8Array(12));
    assert.equal(hex(encrypt(key, plain)), hex(Buffer.concat([cipher.update(plain), cipher.final(), cipher.getAuthTag()])));
  }
});
