// Making, importing, backing up, unlocking and locking the trader's key.

/** @import { Client, Signer } from "../types/index.js" */
import { importKeyPair, newSecret, signerOf } from "../src/index.js";
import { button, byId, closeDialogs, dialog, download, el, field, shortKey } from "./dom.js";
import { addressBox } from "./funds.js";
import * as vault from "./vault.js";

/** @typedef {{signer?: Signer, account?: string}} Caller */
/** @typedef {{name: string, seed: string}} Demo */

const LEAST_PASSPHRASE = 10;
const otherTabs = new BroadcastChannel("key");

const checkbox = (/** @type {string} */ text) => {
  const input = Object.assign(el("input", ""), { type: "checkbox" });
  return { input, box: el("label", "", input, ` ${text}`) };
};
const STAY = "Stay unlocked on this device until I lock it";

/**
 * Throws if every asset's group says that the client's account has granted this key nothing.
 * @type {(client: Client, signer: Signer) => Promise<void>}
 */
async function requireGrant(client, { publicKey }) {
  if (client.account?.toLowerCase() === publicKey) return;
  const mayHave = async (/** @type {string} */ symbol) => {
    const [grants, viewing] = await Promise.all([client.fetchGrants({ assets: [symbol] }), client.fetchViewingKeys({ assets: [symbol] })]);
    return [...grants.map((it) => it.key), ...(viewing[symbol] ?? [])].some((key) => key.toLowerCase() === publicKey);
  };
  const { assets } = await client.fetchNetwork();
  const each = await Promise.all(assets.map(({ symbol }) => mayHave(symbol).catch((error) => error.code !== "private" || error.reason === "unconfirmed")));
  if (!each.some(Boolean)) throw new Error("that account has granted this key nothing");
}

export class Keys {
  /** @type {Caller} */
  caller = {};
  /** @type {string | undefined} */
  #demoName;
  /** Lets go of the unlocked key, so that nothing which is still under way can sign with it. */
  #drop = () => {};

  /**
   * @param {Demo[]} demos A test network's funded traders.
   * @param {() => Client} client
   * @param {() => Promise<void>} changed
   */
  constructor(demos, client, changed) {
    this.demos = demos;
    this.client = client;
    this.changed = changed;
    const elsewhere = () => (this.#demoName ? closeDialogs() : this.#use({}));
    otherTabs.onmessage = ({ data }) => (data === "locked" ? elsewhere() : this.caller.signer || this.#useUnlocked());
    addEventListener("storage", ({ key }) => (key === "key" || key === null) && elsewhere());
    byId("account").onclick = () => this.ask();
  }

  /** Takes up the key that was in use before a reload. A newcomer to a test network gets a funded one. */
  async resume() {
    const [own, choice] = [vault.kept(), sessionStorage.getItem("demo")];
    const demo = choice === null && !own ? this.demos[0] : this.demos.find((it) => it.name === choice);
    const pair = !demo && own && (await vault.unlocked(own));
    this.#demoName = demo?.name;
    this.caller = demo ? { signer: await signerOf(demo.seed) } : pair ? { signer: this.#hold(await signerOf(pair)), account: own.owner } : {};
  }

  /** Takes up the browser's key if it stays unlocked, and says whether it does. */
  async #useUnlocked() {
    const own = vault.kept();
    const pair = own && (await vault.unlocked(own));
    if (pair) await this.#use({ signer: this.#hold(await signerOf(pair)), account: own.owner });
    return Boolean(pair);
  }

  label() {
    const { account } = this.client();
    return this.#demoName ?? (account ? shortKey(account) : vault.kept() ? "Unlock" : "Get started");
  }

  /** @type {(caller: Caller, demoName?: string) => Promise<void>} */
  #use(caller, demoName) {
    if (!caller.signer || demoName) this.#drop();
    [this.caller, this.#demoName] = [caller, demoName];
    sessionStorage.setItem("demo", demoName ?? "");
    return this.changed();
  }

  /** @type {(own: vault.Kept, secret: string, stays: boolean) => Promise<void>} */
  async #unlock(own, secret, stays) {
    const pair = await importKeyPair(secret);
    vault.requireKept(own);
    if (stays) await vault.stayUnlocked(pair);
    const signer = await signerOf(pair);
    vault.requireKept(own);
    if (stays) otherTabs.postMessage("unlocked");
    await this.#use({ signer: this.#hold(signer), account: own.owner });
  }

  /** An account as it is shown everywhere, with its checksum. */
  async #nameOf(/** @type {string} */ key) {
    return shortKey((await this.client().as({ signer: { publicKey: key, sign: () => Promise.reject(new Error("the key is locked")) } })).account ?? key);
  }

  /** @type {(signer: Signer) => Signer} */
  #hold(signer) {
    /** @type {Signer | undefined} */
    let held = signer;
    this.#drop();
    this.#drop = () => (held = undefined);
    return { publicKey: held.publicKey, sign: (...what) => held?.sign(...what) ?? Promise.reject(new Error("the key is locked")) };
  }

  async ask() {
    const [own, { account }] = [vault.kept(), this.client()];
    const name = own ? await this.#nameOf(own.key) : "";
    const then = (/** @type {() => void} */ close, /** @type {() => unknown} */ next) => () => (close(), next());
    const demos = (/** @type {() => void} */ close) =>
      this.demos.length > 0 &&
      el("div", "stack", el("p", "quiet", "Or trade as one of this test network's funded traders, whose keys anyone can derive:"),
        el("div", "buttons start", ...this.demos.map(({ name, seed }) => button(name, then(close, async () => this.#use({ signer: await signerOf(seed) }, name))))));
    if (!own) {
      const text = "Your funds belong to a key that only you hold. It stays in this browser, and signs each order here.";
      return dialog("Your key", (close) => [
        el("p", "", text),
        el("div", "buttons start", button("Make a new key", then(close, () => this.#make()), "primary"), button("Import a key", then(close, () => this.#import()))),
        demos(close),
      ]);
    }
    const remove = (/** @type {() => void} */ close) => button("Remove from this browser", then(close, () => this.#remove(own, name)));
    if (account && !this.#demoName) {
      const lock = async () => (await vault.lock(), otherTabs.postMessage("locked"), this.#use({}));
      return dialog("Your account", (close) => [
        addressBox(account),
        own.owner ? el("p", "quiet", `You act for it with the granted key ${name}.`) : null,
        el("div", "buttons start", button("Lock", then(close, lock), "primary"), button("Back up", then(close, () => this.#backUp(own, name))), remove(close)),
        demos(close),
      ]);
    }
    if (await vault.unlocked(own)) {
      const use = (/** @type {() => void} */ close) => button(`Use ${name}`, then(close, () => this.#useUnlocked()), "primary");
      return dialog("Your key", (close) => [el("p", "", "It stays unlocked on this device."), el("div", "buttons start", use(close), remove(close)), demos(close)]);
    }
    const [passphrase, stay] = [field("Passphrase", { type: "password", autocomplete: "current-password" }), checkbox(STAY)];
    const submit = async () => this.#unlock(own, await vault.secretOf(own, passphrase.input.value), stay.input.checked);
    return dialog(`Unlock ${name}${own.owner ? `, which acts for ${shortKey(own.owner)}` : ""}`, (close) => [passphrase.box, stay.box, el("div", "buttons start", remove(close)), demos(close)], { action: "Unlock", submit });
  }

  /** Fields for a new passphrase, and how to keep a key under it. */
  #protection() {
    const secretly = /** @type {const} */ ({ type: "password", autocomplete: "new-password" });
    const [first, again, stay] = [field("Passphrase", secretly), field("Once more", secretly), checkbox(STAY)];
    const keep = async (/** @type {string} */ secret, /** @type {string | undefined} */ owner) => {
      const signer = await signerOf(secret);
      const client = await this.client().as({ signer, account: owner });
      if (owner) await requireGrant(client, signer);
      if (first.input.value.length < LEAST_PASSPHRASE) throw new Error(`a passphrase has at least ${LEAST_PASSPHRASE} characters`);
      if (first.input.value !== again.input.value) throw new Error("the two passphrases differ");
      const own = await vault.keep(secret, first.input.value, { key: signer.publicKey, owner: owner && (client.account ?? owner) });
      await this.#unlock(own, secret, stay.input.checked);
    };
    return { keep, parts: [el("p", "quiet", "A passphrase locks the key in this browser."), first.box, again.box, stay.box] };
  }

  #make() {
    const [secret, { keep, parts }] = [newSecret(), this.#protection()];
    let isSaved = false;
    const save = button("Download the backup", () => (download("harbourline.key", `${secret}\n`), (isSaved = true)), "primary");
    const warning = "Nobody can replace a lost key, and whoever has its backup has your funds. Keep that file somewhere safe, off this device.";
    const submit = () => (isSaved ? keep(secret, undefined) : Promise.reject(new Error("download the backup first")));
    return dialog("Make a new key", [el("p", "warn", warning), el("div", "buttons start", save), ...parts], { action: "Use this key", submit });
  }

  #import() {
    const [secret, owner] = [field("Secret key", { type: "password" }), field("Acts for", { placeholder: "the owner's account, for a granted key" })];
    const file = Object.assign(el("input", ""), { type: "file", ariaLabel: "Key file" });
    file.onchange = async () => (secret.input.value = (await file.files?.[0]?.slice(0, 1000).text())?.trim() ?? "");
    const { keep, parts } = this.#protection();
    const submit = () => keep(secret.input.value, owner.input.value.trim() || undefined);
    return dialog("Import a key", [el("p", "", "Choose its backup file, or paste what that holds."), file, secret.box, owner.box, ...parts], { action: "Use this key", submit });
  }

  /** @type {(own: vault.Kept, name: string) => Promise<unknown>} */
  #backUp(own, name) {
    const passphrase = field("Passphrase", { type: "password", autocomplete: "current-password" });
    const submit = async () => download("harbourline.key", `${await vault.secretOf(own, passphrase.input.value)}\n`);
    return dialog(`Back up the key ${name}`, [el("p", "warn", "The file is not encrypted. Whoever has it has your funds."), passphrase.box], { action: "Download", submit });
  }

  /** @type {(own: vault.Kept, name: string) => Promise<unknown>} */
  #remove(own, name) {
    const sure = checkbox("I have its backup");
    const submit = async () => {
      if (!sure.input.checked) throw new Error("without a backup, its funds would be lost for good");
      await vault.forget(own);
      await this.#use({});
    };
    return dialog(`Remove the key ${name} from this browser?`, [el("p", "warn", "Only its backup can bring it back. Your open orders stay open."), sure.box], { action: "Remove", submit });
  }
}
