// Real local networks, one process a peer.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { createServer as createTlsServer } from "node:tls";

const PROGRAM = process.env.HARBOURLINE;

export async function until(what, isSo, patienceMs = 90_000) {
  for (const end = Date.now() + patienceMs; Date.now() < end; await sleep(50)) {
    const found = await isSo();
    if (found) return found;
  }
  assert.fail(`this did not happen: ${what}`);
}

const stop = (child) => child.exitCode === null && child.kill("SIGKILL") && once(child, "exit");

const started = [];
process.on("exit", () => started.forEach((child) => child.kill("SIGKILL")));

class Network {
  dir = mkdtempSync(join(tmpdir(), "harbourline-js-"));
  children = [];

  /** Runs the command line in this network's folder. */
  run(line, { mayFail = false } = {}) {
    try {
      return execFileSync(PROGRAM, line.split(" "), { cwd: this.dir, encoding: "utf8", stdio: "pipe" }).trim();
    } catch (error) {
      if (mayFail) return error.stdout;
      throw error;
    }
  }

  start(line, stdout = "ignore") {
    const child = spawn(PROGRAM, line.split(" "), { cwd: this.dir, stdio: ["ignore", stdout, "ignore"] });
    this.children.push(child);
    started.push(child);
    return child;
  }

  read = (name) => readFileSync(join(this.dir, name), "utf8");
  write = (name, text) => writeFileSync(join(this.dir, name), text, { mode: 0o600 });

  async close() {
    await Promise.all(this.children.map(stop));
    rmSync(this.dir, { recursive: true, maxRetries: 20 });
  }
}

/** `harbourline dev`. Its peers are numbered four to a group, in the order BTC, EUR, GOLD. */
export class Dev extends Network {
  static async start(flags = "--private-accounts") {
    const net = new Dev();
    net.process = net.start(`dev --dir net ${flags}`.trim(), "pipe");
    for await (const line of createInterface({ input: net.process.stdout })) if ((net.page = line.match(/http:\/\/\S+/)?.[0])) break;
    assert.ok(net.page, "dev prints its page's address");
    [net.genesis, net.urls] = [net.read("net/genesis.json"), net.read("net/http.txt").trim().split("\n")];
    net.write("genesis.json", net.genesis);
    return net;
  }

  secret = (name) => this.read(`net/setup/${name}.key`);
  decide = (words, peers) => peers.forEach((peer) => this.run(`market ${words} --config net/setup/${peer}.toml`));

  signal(peers, signal) {
    const tasks = `/proc/${this.process.pid}/task`;
    const children = readdirSync(tasks).flatMap((task) => readFileSync(`${tasks}/${task}/children`, "utf8").match(/\d+/g) ?? []);
    for (const peer of peers) process.kill(Number(children.find((pid) => readFileSync(`/proc/${pid}/cmdline`, "utf8").includes(`/${peer}.toml`))), signal);
  }

  /** Needs `--allow-faults`. */
  async inject(peer, fault) {
    // A socket's path is short, so it is given from its own folder.
    const here = process.cwd();
    process.chdir(join(this.dir, `net/peers/${peer}`));
    const admin = connect("admin.sock");
    process.chdir(here);
    admin.write(`${JSON.stringify({ inject: fault })}\n`);
    assert.match(String(await once(admin, "data")), /Ok/);
    admin.destroy();
  }

  /** Cuts these peers off from all others, but not from clients, until the function that it gives is called. */
  async partition(context, peers) {
    const others = this.urls.map((_, at) => at).filter((it) => !peers.includes(it));
    const filter = (filter) => Promise.all(peers.map((peer) => this.inject(peer, { filter })));
    await filter({ deaf_to: others, mute_to: others });
    context.after(() => filter({}));
    return () => filter({});
  }

  /** Freezes peers until the function that it returns is called, or the test ends. */
  freeze(context, peers) {
    const thaw = () => this.signal(peers, "SIGCONT");
    this.signal(peers, "SIGSTOP");
    context.after(thaw);
    return thaw;
  }
}

const SPEC = `name = "founded"
test_network = false
asset = [{ symbol = "BTC", decimals = 8 }, { symbol = "EUR", decimals = 2, reserve = "RESERVE" }, { symbol = "GOLD", decimals = 4 }]
market = [{ base = "BTC", quote = "EUR", size_step = "0.001", price_step = "10" }]
`;

/** A private network, founded as its operators would. `bank.key` has all its funds, and is EUR's reserve. */
export class Founded extends Network {
  /** A loopback address of this run's own, so that its ports are free. */
  host = `127.46.${(process.pid >> 8) & 255}.${process.pid & 255}`;
  peers = new Map();
  #port = 17500;

  static async start() {
    const net = new Founded();
    const members = ["BTC", "EUR", "GOLD"].flatMap((asset) => net.#newGroup(asset));
    net.bank = net.run("key new --key bank.key");
    net.write("balances.csv", `account,asset,amount\n${net.bank},BTC,1000\n${net.bank},EUR,100000000\n${net.bank},GOLD,1000\n`);
    net.write("spec.toml", SPEC.replace("RESERVE", net.bank));
    net.run(`genesis assemble --spec spec.toml --balances balances.csv ${members.map((name) => `${name}/member.json`).join(" ")}`);
    net.genesis = net.read("genesis.json");
    await Promise.all(members.map((name) => net.#launch(name)));
    return net;
  }

  get urls() {
    return [...this.peers.values()].map((it) => it.url);
  }

  #newMember = (name, asset) => (this.run(`member new ${name} --firm ${name} --asset ${asset} --address ${this.host}:${this.#port++}`), name);
  #newGroup = (asset) => [0, 1, 2, 3].map((seat) => this.#newMember(`${asset}-${seat}`, asset));

  #launch(name, flags = "") {
    const url = `http://${this.host}:${this.#port++}`;
    this.run(`member config ${name} --genesis ${join(this.dir, "genesis.json")} --http ${url.slice(7)}${flags}`);
    this.write(`${name}/node.toml`, `history_retention_mb = 1\n${this.read(`${name}/node.toml`)}`);
    this.peers.set(name, { url, process: this.start(`node --config ${name}/node.toml`) });
    return until(`${name} is ready`, () => fetch(`${url}/ready`).then(({ ok }) => ok, () => false));
  }

  /** Has three members of each asset run a command. */
  decide = (words, assets) => assets.forEach((asset) => [1, 2, 3].forEach((seat) => this.run(`${words} --config ${asset}-${seat}/node.toml`)));

  async kill(name) {
    await stop(this.peers.get(name).process);
    this.peers.delete(name);
  }

  async replaceFirstMember(asset) {
    const [old, next] = [`${asset}-0`, this.#newMember(`${asset}-next`, asset)];
    const seat = `${asset}/${JSON.parse(this.genesis).assets.find((it) => it.symbol === asset).members.findIndex((it) => it.firm === old)}`;
    const ready = this.#launch(next, ` --seat ${seat}`);
    this.decide(`member approve ${next}/member.json --seat ${seat}`, [asset]);
    await ready;
    await this.kill(old);
  }

  async addTin() {
    const members = this.#newGroup("TIN");
    this.run(`asset propose TIN --decimals 2 --supply 100 --reserve ${this.bank} --out tin.json ${members.map((name) => `${name}/member.json`).join(" ")}`);
    this.decide("asset approve tin.json", ["BTC", "EUR", "GOLD"]);
    await Promise.all(members.map((name) => this.#launch(name, ` --asset ${join(this.dir, "tin.json")}`)));
  }

  /** The lowest height that all of an asset's members still keep. */
  firstKept(asset) {
    const folders = [...this.peers.keys()].filter((name) => name.startsWith(asset)).map((name) => join(this.dir, name, "data/history"));
    const firstIn = (folder) => Math.max(0, ...(existsSync(folder) ? readdirSync(folder) : []).filter((it) => it.endsWith(".pruned")).map((it) => Number(it.slice(0, 20))));
    return Math.min(...folders.map(firstIn));
  }
}

/** Passes bytes to a broker and back, but drops those of a direction that is `cut`. With `tls` it is an HTTPS proxy. */
export async function relay(context, url, tls) {
  const [cut, sockets, { hostname, port }] = [{ up: false, down: false }, new Set(), new URL(url)];
  const server = (tls ? createTlsServer : createServer)({ noDelay: true, ...tls }, (near) => {
    const far = connect({ host: hostname, port, noDelay: true });
    for (const [from, to, way] of [[near, far, "up"], [far, near, "down"]]) {
      sockets.add(from);
      from.on("data", (bytes) => cut[way] || to.write(bytes)).on("error", () => {}).on("close", () => to.destroy());
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const hangUp = () => sockets.forEach((socket) => socket.destroy());
  context.after(() => (hangUp(), server.close()));
  return { url: `http${tls ? "s" : ""}://127.0.0.1:${server.address().port}`, cut, mend: () => (hangUp(), Object.assign(cut, { up: false, down: false })) };
}
