// The package as a user has it: packed, and installed in a new project.

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

export const source = fileURLToPath(new URL("..", import.meta.url));
export const project = mkdtempSync(join(tmpdir(), "harbourline-project-"));
process.on("exit", () => rmSync(project, { recursive: true }));

const { version } = JSON.parse(readFileSync(join(source, "package.json"), "utf8"));
writeFileSync(join(project, "package.json"), '{"type": "module", "private": true}');
writeFileSync(join(project, "all.js"), 'export * from "harbourline";');
execFileSync("npm", ["install", "--silent", "--no-audit", "--no-fund", "--prefer-offline", join(source, `harbourline-${version}.tgz`)], { cwd: project });

export const harbourline = await import(join(project, "all.js"));

/** A client that is closed when the test ends. */
export async function clientOf(context, net, secret, options) {
  const signer = secret && (await harbourline.signerOf(secret));
  const client = await harbourline.connect({ genesis: net.genesis, brokers: [net.urls[0], net.urls[5], net.urls[10]], signer, store: new Map(), ...options });
  context.after(client.close);
  return client;
}
