// Traders that use the JavaScript package, and write down each call. The first only takes, and the second also makes.

import { appendFileSync, readFileSync } from "node:fs";

const given = JSON.parse(readFileSync(process.argv[2], "utf8"));
const { connect, signerOf, folderStore } = await import(given.package);
const pick = (...all) => all[Math.floor(Math.random() * all.length)];
const between = (low, high) => low + Math.floor(Math.random() * (high - low + 1));
const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
const slim = (name, value) => (name === "certificate" || name === "file" ? undefined : value);
const note = (row) => appendFileSync(given.log, JSON.stringify(row, slim) + "\n");
const isOn = () => Date.now() < given.until;
let count = 0;

async function call(client, name, params) {
  const began = Date.now();
  const outcome = await client[name](params).then(
    (answer) => ({ answer }),
    (it) => ({ error: { code: it.code ?? "bug", mightRun: it.mightRun, id: it.id, reason: it.reason, message: it.code ? it.message : it.stack } }),
  );
  note({ began, ended: Date.now(), owner: client.account, name, params, ...outcome });
  return outcome;
}

async function desk(seed, makes) {
  const options = { genesis: given.genesis, signer: await signerOf(seed) };
  const brokers = () => given.brokers.toSorted(() => Math.random() - 0.5).slice(0, 5);
  const client = await connect({ ...options, brokers: brokers(), store: folderStore(`${given.store}-${makes}`) });
  const other = await connect({ ...options, brokers: brokers(), store: new Map() });
  const hasty = [client, client, await client.as({ timeoutMs: 2500 }), await client.as({ timeoutMs: 60 })];
  const [open, known, tasks] = [[], [], []];

  async function follow(name, params, outcome) {
    while (outcome.error?.mightRun && Date.now() < given.until + 18_000) {
      await sleep(pick(0, 100, 1000, 3000, isOn() ? 12_000 : 0));
      const repeats = params?.clientId && (!outcome.error.id || outcome.error.code === "retry_too_old" || Math.random() < 0.5);
      if (!repeats && outcome.error.code === "retry_too_old") return;
      const id = outcome.error.id;
      outcome = repeats ? await call(client, name, params) : await call(pick(client, other), "resolve", { id, account: client.account });
      if (repeats && ["not_sent", "unavailable"].includes(outcome.error?.code) || !repeats && outcome.error?.code === "unavailable") outcome = { error: { mightRun: true, id } };
    }
    if (outcome.answer?.trades?.length) known.push(outcome.answer.id);
    if (outcome.answer?.status === "resting") open.push(outcome.answer), known.push(outcome.answer.id);
  }
  const act = async (name, params) => follow(name, params, await call(pick(...hasty), name, params));
  const extras = () => ({ ...(Math.random() < 0.5 && { clientId: `js-${process.pid}-${count++}` }), ...(Math.random() < 0.3 && { fee: { to: given.payee, ppm: 777 } }) });
  function limit(low, high) {
    const side = pick("buy", "sell");
    return { market: pick(...given.markets), side, amount: `${between(1, 9)}000`, price: `${100 + between(low, high) * (side === "sell" ? 1 : -1)}` };
  }
  const order = () => (makes ? { ...limit(-2, 3), timeInForce: pick("gtc", "gtc", "post_only"), quote: Math.random() < 0.2, ...extras() } : { ...limit(-4, 0), timeInForce: pick("ioc", "ioc", "fok"), ...extras() });

  async function one() {
    const luck = Math.random() * 100;
    if (luck < 30 && open.length) {
      const old = open.splice(-between(1, Math.min(4, open.length)), 1)[0];
      if (luck < 8) return call(pick(...hasty), "cancelOrder", { id: old.id });
      if (luck < 14) return open.push(old), call(pick(...hasty), "reduceOrder", { id: old.id, amount: `${between(1, 5)}000` });
      return act("editOrder", { id: old.id, price: `${Number(old.price ?? 100) + between(-3, 3)}`, ...(Math.random() < 0.4 && { amount: `${between(1, 9)}000` }), clientId: extras().clientId });
    }
    if (luck < 55) return act("createOrder", order());
    if (luck < 62) return act("createOrder", { ...limit(0, 0), price: undefined, slippage: 0.04, ...extras() });
    if (luck < 70) return act("sweep", { legs: Array.from({ length: between(1, 3) }, () => ({ ...limit(-5, -5), amount: `${between(1, 3)}000` })), ...extras() });
    if (luck < 80) {
      const orders = Array.from({ length: between(2, 4) }, order);
      const { answer } = await call(pick(...hasty), "createOrders", { orders });
      return Promise.all((answer ?? []).map((it, n) => follow("createOrder", orders[n], it)));
    }
    if (luck < 81) return makes && call(pick(...hasty), "cancelAllOrders", pick({}, { market: pick(...given.markets) }));
    const id = pick(...known.slice(-20));
    if (!id) return;
    if (luck < 88) return call(client, "fetchOrder", { id });
    if (luck < 93) return call(client, "fetchOrderTrades", { id });
    if (luck < 96) return call(client, "prove", { kind: pick("limit", "limit", "claims"), order: id });
    return call(other, "resolve", { id, account: client.account });
  }

  async function poll() {
    let after = (await call(client, "fetchMyTrades", { limit: 1 })).answer?.cursor;
    const chain = `${process.pid}`;
    while (after && Date.now() < given.until + 20_000) {
      const { answer } = await call(pick(client, other), "fetchMyTrades", { after, limit: pick(3, 100, 100) });
      if (answer) note({ name: "polled", chain, owner: client.account, began: started, ended: Date.now(), answer });
      after = answer?.cursor ?? after;
      if (!answer?.hasMore) await sleep(700);
    }
  }

  for (const { id } of await client.unfinished()) tasks.push(follow("resolve", null, { error: { mightRun: true, id } }));
  const started = Date.now() + 10_000;
  tasks.push(poll());
  while (isOn()) {
    await sleep(-Math.log(Math.random()) * 120);
    tasks.push(one());
  }
  await Promise.race([Promise.all(tasks), sleep(23_000)]);
  await call(client, "fetchStatement", {});
}

await Promise.all(given.seeds.map((seed, n) => desk(seed, n === 1)));
process.exit(0);
