openapi: 3.1.0
info:
  title: Harbourline broker API
  version: "1"
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    Every broker serves this API. docs/api.md has the conventions, the limits and the stream
    protocol. docs/protocol/formats.md has the binary formats.

    Only `evidence` proves anything. The rest of an answer is the broker's reading of it.
    Answers may gain fields and record types; ignore those that you do not know.

    A query parameter or a body's field that is not listed here is refused as `malformed`.
    Every call accepts `evidence` and `nonce`. A page's `next` is the cursor of the page after it, or
    null at the end. A read made after an answer shows what that answer did, through any broker.

    An account is `private` to its owner, the keys that it has granted, and auditors. Such a caller
    sends `Authorization: Harbourline PASS`; see docs/privacy.md.
security: [{}, {pass: []}]
paths:
  /v1/network:
    get:
      operationId: network
      summary: The network's id, assets and markets, and this broker's clock and limits.
      responses:
        "200": {description: The network., content: {application/json: {schema: {$ref: "#/components/schemas/Network"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/genesis:
    get:
      operationId: genesis
      summary: The genesis file. Its hash is the network id; compare that with one that you trust.
      responses:
        "200": {description: genesis.json., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/opening:
    get:
      operationId: opening
      summary: The opening balances, whose hash is in the genesis file. They are for auditors, unless accounts are public.
      parameters:
        - {name: asset, in: query, schema: {type: string}, description: "Only this asset's part. Ask one of its custodians. A network that has no parts gives the whole file, to an auditor of every asset."}
      responses:
        "200": {description: opening.bin., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/prepare:
    post:
      operationId: prepare
      summary: Turns JSON actions into the bytes to sign. It changes nothing.
      description: A broker could return other bytes than you asked for. Unless it is your own, build them yourself, or with `harbourline prepare`.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Draft"}}}
      responses:
        "200":
          description: The request, unsigned.
          content:
            application/json:
              schema:
                type: object
                required: [request, message, ids, asset, admit_by]
                properties:
                  request: {$ref: "#/components/schemas/Base64", description: The encoded Request.}
                  message: {$ref: "#/components/schemas/Base64", description: Sign these bytes with Ed25519.}
                  ids: {type: array, items: {$ref: "#/components/schemas/ActionId"}}
                  asset: {type: string, description: The asset whose group admits the request.}
                  admit_by: {$ref: "#/components/schemas/Time"}
        default: {$ref: "#/components/responses/Error"}
  /v1/requests:
    post:
      operationId: submit
      summary: Submits a signed request and waits for the answer to each action.
      description: |
        Orders, cancels, replaces, takes, sweeps, transfers, cancel-all, the dead man's switch and
        trading keys all come here. Posting the same request again, to any broker, has no second
        effect and returns the first answer, while history keeps that. A refusal by the ledger is a
        certified answer, so it has status 200.
        After an error or an `unknown`, a copy of the request may still run: post it
        again, or read its fate. A group that refuses orders as `overloaded` or `disk_full` refuses their
        repeats too, so read the fate then.

        A repeat of an old action that left nothing in history gets `forgotten`, or `private` if the
        account is private and you show no pass. So does an old cancel-all, switch or change of keys,
        even if it ran; each is safe to send again. After `retry_too_old`, only the account's history
        tells whether an earlier try ran. A seal that holds no true request gets no answer.
      parameters:
        - {name: wait_ms, in: query, description: How long to wait before answering `unknown`. Without it a group that is out of reach ends the wait at 9 s., schema: {type: integer, minimum: 1, maximum: 30000, default: 15000}}
        - {name: records, in: query, description: "False leaves `record`, `fills` and `result` empty, for a client that reads only `evidence`.", schema: {type: boolean, default: true}}
        - {name: early, in: query, description: Lets takes and sweeps of offers that are gone be answered at once with `offer_gone`., schema: {type: boolean, default: false}}
        - {name: quote, in: query, description: "Marks a plain request's gtc orders as a maker's quotes, which the broker does not seal. They cost less, but a member can jump one that crosses.", schema: {type: boolean, default: false}}
        - {name: cancels, in: query, description: "Says that a seal holds only cancels and their like, so that it does not wait behind orders.", schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/Evidence"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [signature]
              properties:
                request: {$ref: "#/components/schemas/Base64", description: The encoded Request.}
                seal: {$ref: "#/components/schemas/Base64", description: "The encoded Seal, in place of `request`, which the broker then cannot read."}
                signature: {type: string, pattern: "^[0-9a-fA-F]{128}$", description: "The Ed25519 signature of the request or the seal, in hex."}
      responses:
        "200":
          description: One answer for each action, in order.
          content:
            application/json:
              schema:
                type: object
                required: [answers, evidence]
                properties:
                  answers: {type: array, items: {$ref: "#/components/schemas/Answer"}}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/room:
    get:
      operationId: room
      summary: Waits, for 2 s at most, until the broker has room for orders that are yet to be signed.
      description: |
        Call it while answers name the asset in their `Harbourline-Crowded` header, and then post the
        request here at once. After `overloaded` or `group_unreachable` nothing has been signed, so
        nothing can run. `/v1/prepare` waits in the same way. A cancel needs no room.
      parameters:
        - {name: asset, in: query, required: true, description: The asset that pays., schema: {type: string, examples: [EUR]}}
        - {name: actions, in: query, schema: {type: integer, minimum: 1, maximum: 256, default: 1}}
      responses:
        "200":
          description: There is room.
          content:
            application/json:
              schema:
                type: object
                required: [actions]
                properties: {actions: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/matches:
    post:
      operationId: match
      summary: Asks for a match of two resting offers that cross. Anyone may. The book clears each cross by itself as soon as it can, so `opened` is false.
      parameters: [$ref: "#/components/parameters/Nonce", $ref: "#/components/parameters/Evidence"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [market, buy, sell]
              properties:
                market: {type: string, examples: [BTC/EUR]}
                buy: {$ref: "#/components/schemas/ActionId"}
                sell: {$ref: "#/components/schemas/ActionId"}
      responses:
        "200":
          description: Whether a fill was opened.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Certified"]
                required: [opened]
                properties: {opened: {type: boolean}}
        default: {$ref: "#/components/responses/Error"}
  /v1/actions/{id}:
    get:
      operationId: fate
      summary: What has become of an action, with its answer and that answer's fills.
      parameters:
        - $ref: "#/components/parameters/ActionId"
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: The fate.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Certified"]
                required: [id, fate, record, fills, result]
                properties:
                  id: {$ref: "#/components/schemas/ActionId"}
                  fate: {$ref: "#/components/schemas/Fate"}
                  record: {oneOf: [$ref: "#/components/schemas/Record", type: "null"], description: "The record that answered it, unless history no longer keeps that."}
                  result: {oneOf: [$ref: "#/components/schemas/Result", type: "null"], description: "What that answer proves. Null while a fill's certificate cannot be had."}
                  fills: {type: array, items: {$ref: "#/components/schemas/Fill"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/actions/{id}/request:
    get:
      operationId: request
      summary: The record that admitted an order, take or sweep, with its signed request.
      description: An order that waited for funds or for a market's delay has this in an earlier commit than its receipt.
      parameters:
        - $ref: "#/components/parameters/ActionId"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: The record.
          content:
            application/json:
              schema:
                type: object
                required: [record, evidence]
                properties:
                  record: {$ref: "#/components/schemas/Record"}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/actions/{id}/receipt:
    get:
      operationId: receipt
      summary: The escrow receipt of an order, take or sweep.
      description: It is there from the order's first commit, and shows that the order is saved. Only its answer shows that it is in its book.
      parameters:
        - $ref: "#/components/parameters/ActionId"
        - {name: wait_ms, in: query, description: How long to wait for it before `not_found`., schema: {type: integer, default: 0, maximum: 5000}}
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: The record.
          content:
            application/json:
              schema:
                type: object
                required: [record, evidence]
                properties:
                  record: {$ref: "#/components/schemas/Record"}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/times:
    get:
      operationId: times
      summary: The times of some of a group's commits.
      description: A public trade from before format 5 is listed at the time of its delta. It settled at the time of the commit that its `record` names.
      parameters:
        - $ref: "#/components/parameters/Asset"
        - {name: heights, in: query, required: true, description: "1 to 100 heights, with commas between.", schema: {type: string, examples: ["17,21"]}}
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: The times, by ascending height. The evidence has each commit's header.
          content:
            application/json:
              schema:
                type: object
                required: [times, evidence]
                properties:
                  times:
                    type: array
                    items:
                      type: object
                      required: [height, time]
                      properties:
                        height: {$ref: "#/components/schemas/Height"}
                        time: {$ref: "#/components/schemas/Time"}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/balances:
    get:
      operationId: balances
      summary: Balances, with one certified read of each asset's group.
      parameters:
        - {name: accounts, in: query, required: true, description: "1 to 200 accounts, with commas between.", schema: {type: string, pattern: "^[0-9a-fA-F]{64}(,[0-9a-fA-F]{64}){0,199}$"}}
        - {name: assets, in: query, description: "Symbols, with commas between. The default is all.", schema: {type: string, examples: ["BTC,EUR"]}}
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: By asset, then in the order of `accounts`. It is an error if any group does not answer.
          content:
            application/json:
              schema:
                type: object
                required: [balances, whole, left_out, evidence]
                properties:
                  left_out: {type: array, items: {type: string}, description: "Without `assets`, those that have joined since the founding or have no supply, and that the pass's key may not read."}
                  whole: {type: boolean, description: "Whether each trade, and each sweep of its own, shows in all of an account's assets or in none. The broker reads up to four times to make it so."}
                  balances: {type: array, items: {$ref: "#/components/schemas/Balance"}}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/orders:
    get:
      operationId: openOrders
      summary: The open orders that give one asset, by ascending id.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/Asset"
        - {name: after, in: query, description: The `next` of the page before., schema: {$ref: "#/components/schemas/ActionId"}}
        - {name: details, in: query, description: "True adds each order's `post_only`, `fee`, `placed_at`, `counted`, `total_size` and `client_id`.", schema: {type: boolean, default: false}}
        - {name: records, in: query, description: "With false, `orders` is empty and `next` null, for a client that reads the evidence itself.", schema: {type: boolean, default: true}}
        - {name: id, in: query, description: "Only this order, with its details.", schema: {$ref: "#/components/schemas/ActionId"}}
        - {name: client_id, in: query, description: "Only the order with this client id, with its details.", schema: {type: string}}
        - {name: signer, in: query, description: "The trading key that gave `client_id`, unless the owner did.", schema: {$ref: "#/components/schemas/Account"}}
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Certified"]
                required: [orders, next]
                properties:
                  orders: {type: array, items: {$ref: "#/components/schemas/OpenOrder"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/keys:
    get:
      operationId: tradingKeys
      summary: The trading keys that the account has granted in one asset.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/Asset"
        - {name: viewing, in: query, description: Lists the keys that may only read instead., schema: {type: boolean}}
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: The keys, in the order of their grants.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Certified"]
                required: [keys]
                properties:
                  keys: {type: array, items: {$ref: "#/components/schemas/Account"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/grants:
    get:
      operationId: grants
      summary: The rights of the account's keys in one asset.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/Asset"
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: A key that has expired is listed until it is revoked.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Certified"]
                required: [grants]
                properties:
                  grants:
                    type: array
                    items:
                      type: object
                      required: [key, rights, transferred_today]
                      properties:
                        key: {$ref: "#/components/schemas/Account"}
                        rights: {$ref: "#/components/schemas/Rights"}
                        transferred_today: {$ref: "#/components/schemas/Decimal"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/history:
    get:
      operationId: accountHistory
      summary: An account's changes in one asset, newest first, each with the records behind it.
      description: The first page's evidence has a Balances reading, which names the newest change. Each change names the one before it, so none can be left out.
      parameters: &history
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/Asset"
        - {name: height, in: query, description: The `next` of the page before., schema: {$ref: "#/components/schemas/Height"}}
        - {name: records, in: query, description: "False leaves the readable list empty, for a client that reads only `evidence`.", schema: {type: boolean, default: true}}
        - {name: requests, in: query, description: "True adds to `evidence` the account's signed requests that these commits admitted. Nothing proves that none is left out.", schema: {type: boolean, default: false}}
        - {name: certificates, in: query, description: "False leaves the fills' certificates out of `evidence`, which is much faster. The chain is still proved.", schema: {type: boolean, default: true}}
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: A page. It may be shorter than `limit` and still have a `next`.
          content:
            application/json:
              schema:
                type: object
                required: [changes, next, in_doubt, evidence]
                properties:
                  changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
                  next: {type: [integer, "null"]}
                  in_doubt: {$ref: "#/components/schemas/InDoubt"}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/fills:
    get:
      operationId: accountFills
      summary: An account's settled trades in every market of one asset, newest first.
      description: It pages as `history` does and has the same evidence. `limit` counts changes, so a page may have no trades and still have a `next`.
      parameters: *history
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema:
                type: object
                required: [fills, next, in_doubt, evidence]
                properties:
                  fills: {type: array, items: {$ref: "#/components/schemas/OwnTrade"}}
                  next: {type: [integer, "null"]}
                  in_doubt: {$ref: "#/components/schemas/InDoubt"}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/depth:
    get:
      operationId: depth
      summary: The best levels of a book. Each half is a certified read of the group that holds it.
      parameters:
        - $ref: "#/components/parameters/Market"
        - $ref: "#/components/parameters/Limit"
        - {name: bids_after, in: query, description: Only bids below this price., schema: {$ref: "#/components/schemas/Decimal"}}
        - {name: asks_after, in: query, description: Only asks above this price., schema: {$ref: "#/components/schemas/Decimal"}}
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: Both halves, best first.
          content:
            application/json:
              schema:
                type: object
                required: [market, bids, asks, evidence]
                properties:
                  market: {type: string}
                  bids: {$ref: "#/components/schemas/Half"}
                  asks: {$ref: "#/components/schemas/Half"}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/trades:
    get:
      operationId: trades
      summary: A market's trades, newest first.
      description: It follows the chain of the base group's Depth records until it has `limit` trades, or has read 1,000 records or for 2 s. A record's trades are never split, so a page may pass `limit`. The evidence is that chain.
      parameters:
        - $ref: "#/components/parameters/Market"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema:
                type: object
                required: [trades, next, in_doubt, evidence]
                properties:
                  trades: {type: array, items: {$ref: "#/components/schemas/Print"}}
                  next: {type: [string, "null"]}
                  in_doubt: {$ref: "#/components/schemas/InDoubt"}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/candles:
    get:
      operationId: candles
      summary: A market's candles, newest first. An interval with no trade has none.
      description: |
        The base's group keeps the last 1,500 candles of 1 minute, 5 minutes, 1 hour and 1 day. From
        those it certifies the candles of any multiple, whole, with each trade at its own time.

        Older and shorter candles are built from the chain that `trades` reads, with the same bounds,
        and by the same times. If the bounds cut a page short, its last candles have `partial`, and may
        be more than `limit`. The following pages have the rest of each, under the same `start`.
      parameters:
        - $ref: "#/components/parameters/Market"
        - {name: interval_ms, in: query, schema: {type: integer, minimum: 1000, maximum: 9007199254740991, default: 60000}}
        - {name: since, in: query, description: "The first of the group's own candles that start at this time or later. There is no `next`.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: before, in: query, description: "Only the group's own candles that start before this time. There is no `next`.", schema: {$ref: "#/components/schemas/Time"}}
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema:
                type: object
                required: [candles, next, in_doubt, evidence]
                properties:
                  candles: {type: array, items: {$ref: "#/components/schemas/Candle"}}
                  kept_from: {$ref: "#/components/schemas/Time", description: "On a page of the group's own candles: it has none that starts before this."}
                  at: {$ref: "#/components/schemas/Place"}
                  time: {$ref: "#/components/schemas/Time"}
                  next: {type: [string, "null"]}
                  in_doubt: {$ref: "#/components/schemas/InDoubt"}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/ticker:
    get:
      operationId: ticker
      summary: A market's last price, and the sums of its last 24 hours. `depth` has its best prices.
      parameters:
        - $ref: "#/components/parameters/Market"
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: As the base's group certified it.
          content:
            application/json:
              schema:
                type: object
                required: [market, last, day, at, time, in_doubt, evidence]
                properties:
                  market: {type: string}
                  last: {type: [string, "null"], description: "Null if nothing has traded since the group began to keep candles."}
                  day: {oneOf: [$ref: "#/components/schemas/Candle", type: "null"], description: "It has `partial` if the group has kept candles for less than a day."}
                  at: {$ref: "#/components/schemas/Place"}
                  time: {$ref: "#/components/schemas/Time"}
                  in_doubt: {$ref: "#/components/schemas/InDoubt"}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/offers/{id}/claims:
    get:
      operationId: claims
      summary: The claims on an offer, newest first, as its group certified them.
      description: |
        An open offer names its last claim, and each claim names the one before. For an offer that
        is gone, the members' index finds the last. The evidence then proves the claims and their
        order; `/v1/proofs/claims/{id}` also proves that none which traded is left out.
      parameters:
        - $ref: "#/components/parameters/ActionId"
        - {name: height, in: query, description: "Only claims at or below this height, such as the `next` of the page before.", schema: {$ref: "#/components/schemas/Height"}}
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: A page. One commit's claims are never split, so it may pass `limit`.
          content:
            application/json:
              schema:
                type: object
                required: [claims, next, evidence]
                properties:
                  claims: {type: array, items: {$ref: "#/components/schemas/Record"}, description: Records of type `claimed`.}
                  next: {type: [integer, "null"]}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/proofs/{kind}/{id}:
    get:
      operationId: proof
      summary: A proof for a dispute about an order, as a file for `harbourline verify`.
      description: |
        `limit` shows that each fill kept to the signed limit, `claims` the order of the claims on an
        offer, and `cancel` which fills were granted before the cancel. It is `not_found` if the
        history that is kept has no such thing.
      parameters:
        - {name: kind, in: path, required: true, schema: {enum: [limit, claims, cancel]}}
        - $ref: "#/components/parameters/ActionId"
        - {name: claimant, in: query, description: "With `claims`, another order whose claim is to be shown among them.", schema: {type: string}}
      responses:
        "200": {description: A proof file., content: {application/json: {schema: {type: object, required: [network, proof, order, records]}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/fills/{at}:
    get:
      operationId: fill
      summary: A fill's certificate, with its legs, steps and signers.
      description: "`at` is the place of a `filled` record, as answers, trades and histories give it. For one pair's settlement of a wider sweep, the answer is the whole fill, at its own place. A caller who has a share of the fill gets that share, at its own place."
      parameters: [$ref: "#/components/parameters/At", $ref: "#/components/parameters/Evidence"]
      responses:
        "200":
          description: The certificate.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Fill"]
                required: [legs, steps, evidence]
                properties:
                  legs:
                    type: array
                    items:
                      type: object
                      required: [leg, market, side, claimant, size, pays, gets]
                      properties:
                        leg: {type: integer}
                        market: {type: string}
                        side: {$ref: "#/components/schemas/Side"}
                        claimant: {$ref: "#/components/schemas/Party"}
                        size: {$ref: "#/components/schemas/Decimal"}
                        pays: {$ref: "#/components/schemas/Money"}
                        gets: {$ref: "#/components/schemas/Money"}
                  steps:
                    description: The records that make the certificate, and the fill's other steps that lie near them in history, oldest first.
                    type: array
                    items:
                      type: object
                      required: [at, time, asset, step, in_certificate, signers]
                      properties:
                        at: {$ref: "#/components/schemas/Place"}
                        time: {$ref: "#/components/schemas/Time"}
                        asset: {type: string}
                        step: {type: string, examples: [open, funded, granted, ready, decided, accepted, filled]}
                        in_certificate: {type: boolean}
                        signers: {type: array, items: {$ref: "#/components/schemas/Member"}}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fills/{at}/certificate:
    get:
      operationId: certificate
      summary: The same fill's certificate, as a file for `harbourline verify`. All of it is signed.
      parameters: [$ref: "#/components/parameters/At"]
      responses:
        "200": {description: A certificate file., content: {application/json: {schema: {type: object, required: [network, records, fills]}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{at}:
    get:
      operationId: record
      summary: One record, with everything that it references.
      parameters: [$ref: "#/components/parameters/At", $ref: "#/components/parameters/Evidence"]
      responses:
        "200":
          description: The record.
          content:
            application/json:
              schema:
                type: object
                required: [record, evidence]
                properties:
                  record: {$ref: "#/components/schemas/Record"}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups:
    get:
      operationId: groups
      summary: Groups' health, height and time. A group that does not answer in 3 s is listed as unreachable. A broker that cannot confirm the members gives `unavailable`.
      parameters:
        - {name: assets, in: query, description: "Symbols, with commas between. The default is all.", schema: {type: string}}
        - {name: roll_call, in: query, description: True adds `answering` to each row., schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: One row a group.
          content:
            application/json:
              schema:
                type: object
                required: [groups, evidence]
                properties:
                  groups: {type: array, items: {$ref: "#/components/schemas/Group"}}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/commits:
    get:
      operationId: commits
      summary: A group's whole commits from a height upward, for audits.
      description: Each commit is one extract that holds all its records. What those reference is not attached. A page may be shorter than `limit`. It is empty if no member gave that height, as when it is not reached yet or is past retention; `/v1/groups` gives the current height.
      parameters:
        - $ref: "#/components/parameters/Asset"
        - {name: height, in: query, description: The first height; the default is 1., schema: {$ref: "#/components/schemas/Height"}}
        - $ref: "#/components/parameters/Limit"
        - {name: records, in: query, description: False leaves out the readable records., schema: {type: boolean, default: true}}
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema:
                type: object
                required: [commits, next, evidence]
                properties:
                  commits:
                    type: array
                    items:
                      type: object
                      required: [height, time, epoch, digest, previous, records]
                      properties:
                        height: {$ref: "#/components/schemas/Height"}
                        time: {$ref: "#/components/schemas/Time"}
                        epoch: {type: integer}
                        digest: {type: string}
                        previous: {type: string}
                        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
                  next: {type: integer, description: The height to ask for next.}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/handovers:
    get:
      operationId: handovers
      summary: The other groups' handovers that one group has pinned.
      description: Retired keys can still sign, so ask several groups before believing any. The handovers themselves are in the evidence. A large answer is cut short, so ask again, with what it gave added to `known`, until it is empty.
      parameters:
        - $ref: "#/components/parameters/Asset"
        - {name: known, in: query, description: "The digests of lineages to leave out, parted by commas. At most twice as many as there are assets.", schema: {type: string}}
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: One lineage for each other group that has replaced a member.
          content:
            application/json:
              schema:
                type: object
                required: [lineages, evidence]
                properties:
                  lineages:
                    type: array
                    items:
                      type: object
                      required: [asset, epoch, digest]
                      properties:
                        asset: {type: string}
                        epoch: {type: integer}
                        digest: {type: string}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/header:
    get:
      operationId: header
      summary: The digest of the header that a group's present members have at a height.
      description: This shows whether a record whose signers have since been replaced is true history.
      parameters:
        - $ref: "#/components/parameters/Asset"
        - {name: height, in: query, required: true, schema: {$ref: "#/components/schemas/Height"}}
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: The digest, or null if no two members can vouch for one now. That does not show that the height is no longer kept.
          content:
            application/json:
              schema:
                type: object
                required: [digest, evidence]
                properties:
                  digest: {type: [string, "null"]}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets:
    get:
      operationId: markets
      summary: The markets, with their steps and states, as their groups certify them now.
      description: A market is as this broker last learnt it if both of its groups are `unreachable`.
      parameters:
        - {name: assets, in: query, description: "Only the markets of these symbols, with commas between.", schema: {type: string}}
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: What the groups certify.
          content:
            application/json:
              schema:
                type: object
                required: [markets, unreachable, evidence]
                properties:
                  markets: {$ref: "#/components/schemas/Network/properties/markets"}
                  unreachable: {type: array, items: {type: string}}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/newcomers:
    get:
      operationId: newcomers
      summary: The next asset that has joined since the founding.
      description: Believe in it once over half of the founding groups certify the same. Ask again until `next` is null.
      parameters:
        - {name: known, in: query, description: "The numbers of the groups to leave out, with commas between.", schema: {type: string}}
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: What the groups certify.
          content:
            application/json:
              schema:
                type: object
                required: [next, evidence]
                properties:
                  next: {type: [object, "null"], required: [group, symbol], properties: {group: {type: integer}, symbol: {type: string}}}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/locks:
    get:
      operationId: locks
      summary: The four keys with which a trader can seal its own requests to a group.
      description: Verify the evidence, or the broker could give keys of its own. They last until the group's next handover, after which a seal is refused with `stale_locks`.
      parameters:
        - $ref: "#/components/parameters/Asset"
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: The locks.
          content:
            application/json:
              schema:
                type: object
                required: [epoch, keys, evidence]
                properties:
                  epoch: {type: integer}
                  keys: {type: array, minItems: 4, maxItems: 4, items: {type: string}}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/watermark:
    get:
      operationId: watermark
      summary: Up to what time a market's trades have settled in its base group.
      description: Trades do not settle in the order of their times. To list them by time, read this first, and leave out those from `before` on.
      parameters:
        - $ref: "#/components/parameters/Market"
        - $ref: "#/components/parameters/Nonce"
        - $ref: "#/components/parameters/Evidence"
      responses:
        "200":
          description: The watermark.
          content:
            application/json:
              schema:
                type: object
                required: [before, leads, at, time, in_doubt, evidence]
                properties:
                  before: {$ref: "#/components/schemas/Time", description: Every trade that is dated before this has settled.}
                  leads:
                    type: array
                    description: Some trades were dated up to `ms` after the commits that settled them. The last of those has the time `latest`.
                    items:
                      type: object
                      required: [ms, latest]
                      properties: {ms: {type: integer}, latest: {$ref: "#/components/schemas/Time"}}
                  at: {$ref: "#/components/schemas/Place"}
                  time: {$ref: "#/components/schemas/Time"}
                  in_doubt: {type: array, items: {$ref: "#/components/schemas/FillId"}}
                  evidence: {$ref: "#/components/schemas/Evidence"}
        default: {$ref: "#/components/responses/Error"}
  /v1/stream:
    get:
      operationId: stream
      summary: The WebSocket. The client sends StreamRequest messages and gets StreamMessage ones.
      description: |
        `trades` has the sequence numbers of the book's sell side, so some of its updates hold no trade.
        A snapshot's levels past the first 1,000 are read a moment later, and may already show the next
        updates. A book that is not `complete` ends with `resume_too_old` before the last of its levels
        goes, so the best price that you hold is always right. The broker pings every 20 s.
      responses:
        "101": {description: The socket is open.}
        default: {$ref: "#/components/responses/Error"}
  /v1/session:
    get:
      operationId: session
      summary: A WebSocket that carries a client's own binary session with a peer, as the JavaScript client uses.
      description: |
        Each binary message is one frame, of at most 256 KiB from the client. The broker's first names its
        network and wire. Each message in a frame counts as a call.
      responses:
        "101": {description: The socket is open.}
        default: {$ref: "#/components/responses/Error"}
  /v1/demo-traders:
    get:
      operationId: demoTraders
      summary: Funded traders of a test network, whose keys are no secret. Other networks answer `not_found`.
      responses:
        "200":
          description: Up to 10 traders.
          content:
            application/json:
              schema:
                type: object
                required: [traders]
                properties:
                  traders:
                    type: array
                    items:
                      type: object
                      required: [number, account, seed]
                      properties:
                        number: {type: integer}
                        account: {$ref: "#/components/schemas/Account"}
                        seed: {type: string, description: "The Ed25519 seed, in hex."}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: status
      summary: This peer's own account of itself. It is not certified, and is served only at the `http_admin` address.
      responses:
        "200": {description: "Its group, readiness, height, lag, silent members, liars, fills in doubt and counters.", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/openapi.yaml:
    get:
      operationId: openapi
      summary: This description.
      responses:
        "200": {description: OpenAPI 3.1., content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Error"}
  /health:
    get:
      operationId: health
      summary: Succeeds while the peer's event loop answers.
      responses:
        "200": {description: Alive., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /ready:
    get:
      operationId: ready
      summary: Succeeds once the peer has caught up, serves clients, and lacks no history that another member may have.
      responses:
        "200": {description: Ready., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: metrics
      summary: The peer's status in the Prometheus text format, only at the `http_admin` address.
      responses:
        "200": {description: Metrics., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    pass: {type: apiKey, in: header, name: Authorization, description: "`Harbourline`, a space, and what `harbourline pass` prints."}
  parameters:
    Account: {name: account, in: path, required: true, schema: {$ref: "#/components/schemas/Account"}}
    ActionId: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/ActionId"}}
    At: {name: at, in: path, required: true, schema: {$ref: "#/components/schemas/Place"}}
    Asset: {name: asset, in: query, required: true, description: "A symbol, in any letter case.", schema: {type: string, examples: [BTC]}}
    Market: {name: market, in: query, required: true, description: "A name in any letter case, or `id:` and an id.", schema: {type: string, examples: [BTC/EUR]}}
    From: {name: from, in: query, description: The `next` of the page before., schema: {$ref: "#/components/schemas/Place"}}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    Nonce:
      name: nonce
      in: query
      description: 16 random bytes in hex. Each Reading record in the evidence has them as the tag of its id, which proves that it is newer than the question.
      schema: {type: string, pattern: "^[0-9a-fA-F]{32}$"}
    Evidence: {name: evidence, in: query, description: False leaves `evidence` empty., schema: {type: boolean, default: true}}
  responses:
    Error:
      description: The broker's word that the call failed. It proves nothing.
      headers:
        Retry-After: {description: "With 429 and 503: the seconds to wait.", schema: {type: integer}}
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: {$ref: "#/components/schemas/Error"}
              format: {type: integer, description: "With `not_found`: the broker's format. One of format 6 gives none, and says `not_found` also of a request that is too new for it."}
  schemas:
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          type: string
          enum: [malformed, private, bad_pass, bad_signature, bad_amount, unknown_asset, unknown_market, wrong_group, not_found,
            method_not_allowed, too_large, too_slow, rate_limited, too_many_subscriptions, resume_too_old,
            overloaded, disk_full, catching_up, unavailable, history_away, timeout, group_unreachable, in_doubt, conflict, stale_locks, forgotten, retry_too_old, upgrade]
        message: {type: string, description: For people. It may change.}
    Reason:
      description: Why the ledger refused an action or a claim.
      type: string
      enum: [bad_signature, malformed, unknown_market, wrong_group, zero_amount, overflow, insufficient_funds,
        not_authorised, fee_too_high, too_late, expired, cancelled_first, nothing_to_replace, would_take, offer_gone,
        not_enough_offered, contended, group_unreachable, fill_aborted, too_many_open, abort_budget, overloaded,
        rate_limited, catching_up, self_trade, superseded, too_many_offers, in_doubt, stopped, already_filled,
        unusable_account, bond_needed, unstamped, wrong_offer, retry_too_old, key_may_trade,
        offers_not_granted, fee_not_granted, over_daily_limit, too_small, stale_citation, refused_meanwhile, market_halted, market_delisted, wrong_market,
        hidden_character, grant_ended, unknown_client_id]
    Base64: {type: string, contentEncoding: base64}
    Decimal: {type: string, pattern: "^[0-9]+([./][0-9]+)?$", description: "Exact, in the asset's own units. A price is quote units for one base unit. Where a step has no finite decimal form, it is a fraction such as 10/3."}
    Whole: {type: string, pattern: "^[0-9]+$", description: A 64-bit whole number.}
    Time: {type: integer, minimum: 0, maximum: 9007199254740991, description: "Milliseconds since the Unix epoch, in a group's time."}
    Height: {type: integer, minimum: 1, maximum: 9007199254740991}
    Account: {type: string, pattern: "^[0-9a-fA-F]{64}$", description: "An Ed25519 public key. Its capitals are a checksum, and a mistyped one is refused. Answers always have it, and a payee must."}
    ActionId: {type: string, pattern: "^[0-9]{1,4}-[0-9]{1,19}-[0-9a-fA-F]{32}$", description: GROUP-ADMIT_BY-TAG. An order keeps it for life.}
    FillId: {type: string, description: HOME_GROUP-SEQUENCE.}
    TradeId: {type: string, description: "FILL-MARKET-POSITION. Both parties and the public see the same id for a trade."}
    Place: {type: string, pattern: "^[0-9]{1,4}-[0-9]{1,19}-[0-9]{1,9}$", description: "Where a record stands: GROUP-HEIGHT-INDEX."}
    Side: {type: string, enum: [buy, sell]}
    Evidence: {type: array, items: {$ref: "#/components/schemas/Base64"}, description: "Encoded Extracts, in no order. One commit may appear in several. If a referenced record cannot be had in 2 s, as when its group is cut off, or is a fill of a `paged` result, the answer lists its place in `missing`."}
    InDoubt: {type: array, items: {type: string}, description: "Ids of undecided fills that the reading leaves out, though the group has waited for them. Nearly always empty, and always in a page that starts at a cursor."}
    Citation: {type: string, pattern: "^[0-9]+-[0-9a-f]{8}$", description: "The read's height and its header's mark, for a request that you build yourself."}
    Certified:
      type: object
      required: [at, time, evidence]
      properties:
        at: {$ref: "#/components/schemas/Place", description: The Reading record.}
        cite: {$ref: "#/components/schemas/Citation"}
        in_doubt: {$ref: "#/components/schemas/InDoubt"}
        time: {$ref: "#/components/schemas/Time"}
        evidence: {$ref: "#/components/schemas/Evidence"}
    Network:
      type: object
      required: [id, name, test_network, broker, time, assets, markets, limits]
      properties:
        id: {type: string}
        name: {type: string}
        test_network: {type: boolean}
        broker: {type: integer, description: "This peer: 4 x its group + its seat. A broker with no seat is 65535."}
        time: {type: integer, description: The broker's clock.}
        assets:
          type: array
          items:
            type: object
            required: [symbol, group, decimals, supply, reserve]
            properties:
              symbol: {type: string}
              group: {type: integer}
              decimals: {type: integer}
              supply: {$ref: "#/components/schemas/Decimal"}
              reserve: {type: [string, "null"]}
        markets:
          type: array
          items:
            type: object
            required: [name, id, base, quote, size_step, price_step]
            properties:
              name: {type: string}
              id: {type: [integer, string], description: A market that was listed after the founding has 64 bits here as a decimal string.}
              state: {type: string, enum: [open, halted, delisted]}
              cancel_delay_ms: {type: integer}
              base: {type: string}
              quote: {type: string}
              size_step: {$ref: "#/components/schemas/Decimal", description: One lot.}
              price_step: {$ref: "#/components/schemas/Decimal", description: One tick.}
        limits: {type: object, additionalProperties: {type: integer}}
    Draft:
      type: object
      additionalProperties: false
      required: [owner, actions]
      description: All the actions must belong to one group. A sweep must be the only action.
      properties:
        owner: {$ref: "#/components/schemas/Account"}
        signer: {$ref: "#/components/schemas/Account", description: A trading key that signs in the owner's place.}
        asset: {type: string, description: "The group. Needed unless an action implies it, as a place, take, sweep or cancel does. A transfer always needs it."}
        admit_by: {$ref: "#/components/schemas/Time", description: The default is 15 s past the group's time.}
        session:
          type: object
          additionalProperties: false
          required: [id, sequence]
          description: "Orders this request among one program's others, so that its cancel-all spares its later quotes. Without it, each request counts as a program of its own."
          properties:
            id: {type: integer, minimum: 0, maximum: 4294967295, description: "Drawn at random when the program starts, and shared with no other."}
            sequence: {type: integer, minimum: 0, description: Greater in each later request.}
        actions: {type: array, minItems: 1, maxItems: 256, items: {$ref: "#/components/schemas/Action"}}
    Action:
      description: A field that the type does not list is refused.
      type: object
      required: [type]
      properties:
        client_id: {type: string, minLength: 1, maxLength: 64, description: "Your name for the action, of up to 64 bytes. No other action of this owner, signer and group runs under that name while it is open, and then for a day after an order, for good after a transfer, and otherwise for a minute. In a crowded group, an order's repeat may get `retry_too_old` from a minute after its end. A transfer's name is the owner's, whichever key signs."}
        first_tried: {$ref: "#/components/schemas/Time", description: "When the action was first tried under its `client_id`. With it, an order's id needs no bond, and a try that is too late to be recognised gets `retry_too_old`. That is no refusal: an earlier try may have run. On a network that was upgraded from format 2, a named transfer with none gets the same."}
      oneOf:
        - title: place
          allOf: [$ref: "#/components/schemas/Limit"]
          properties:
            type: {const: place}
            tif: {type: string, enum: [gtc, ioc, fok, post_only], default: gtc}
            expires_at: {$ref: "#/components/schemas/Time"}
            replaces: {$ref: "#/components/schemas/ActionId", description: "What that order has filled counts toward `size`. Not with `fok`."}
            full_size: {type: boolean, default: false, description: "With `replaces`: the new order has all of `size`, whatever the old one filled."}
            kept_size: {type: boolean, default: false, description: "With `replaces`: `size` is the old order's `total_size`. If that has since been reduced, or is about to be, this is refused as `superseded`."}
            inherits: {type: string, description: "With `replaces`: the old order's client id, which then means the new one in cancels, reductions and reads."}
            quote: {type: boolean, default: false, description: "Signs a `gtc` or `post_only` order as a maker's quote. It is not sealed, and its receipt answers it if it seems to cross nothing."}
            fee: {$ref: "#/components/schemas/Fee"}
        - title: cancel
          required: [order]
          properties: {type: {const: cancel}, order: {$ref: "#/components/schemas/ActionId"}}
        - title: cancel by client id
          description: Cancels the order to which the signing key gave that client id, whichever try placed it. The request needs `asset`, the one that the order gives. After a refusal as `unknown_client_id`, no try that is on its way can run. With `market`, an order in another is left alone.
          required: [order_client_id]
          properties: {type: {const: cancel}, order_client_id: {type: string}, market: {type: string}}
        - title: reduce by client id
          description: The same for a reduction. An order that has yet to arrive is barred, and not reduced.
          required: [order_client_id, market, size]
          properties: {type: {const: reduce}, order_client_id: {type: string}, market: {type: string}, size: {$ref: "#/components/schemas/Decimal"}}
        - title: reduce
          description: Lowers an order's size, which includes what has filled, and keeps its id and its place. If fills have used that much up, it is a cancel. `market` must be the order's, since only lots are signed.
          required: [order, market, size]
          properties: {type: {const: reduce}, order: {$ref: "#/components/schemas/ActionId"}, market: {type: string}, size: {$ref: "#/components/schemas/Decimal"}}
        - title: take
          allOf: [$ref: "#/components/schemas/Limit"]
          required: [offer]
          properties: {type: {const: take}, offer: {$ref: "#/components/schemas/ActionId"}, fee: {$ref: "#/components/schemas/Fee"}}
        - title: sweep
          required: [legs]
          properties:
            type: {const: sweep}
            fee: {$ref: "#/components/schemas/Fee"}
            legs:
              type: array
              minItems: 1
              maxItems: 64
              items:
                allOf: [$ref: "#/components/schemas/Limit"]
                properties: {offers: {type: array, items: {$ref: "#/components/schemas/ActionId"}}}
        - title: transfer
          required: [to, amount]
          properties: {type: {const: transfer}, to: {$ref: "#/components/schemas/Account"}, amount: {$ref: "#/components/schemas/Decimal"}, memo: {type: string, minLength: 1, maxLength: 64, description: "Text for the payee's history, of up to 64 bytes, with no semicolon or control character."}}
        - title: cancel_all
          properties: {type: {const: cancel_all}, market: {type: string}}
        - title: cancel_all_after
          description: The dead man's switch. Without `after_ms` it is disarmed. If you arm it in each asset with `all_assets`, it also covers any that joins before it fires.
          properties: {type: {const: cancel_all_after}, all_assets: {type: boolean}, after_ms: {type: integer, minimum: 0, maximum: 9007199254740991}}
        - title: grant_key
          description: Gives the key these rights in place of any that it has.
          required: [key]
          properties: {type: {const: grant_key}, key: {$ref: "#/components/schemas/Account"}, rights: {$ref: "#/components/schemas/Rights"}}
        - title: grant_viewing_key or revoke_key
          required: [key]
          properties: {type: {enum: [grant_viewing_key, revoke_key]}, key: {$ref: "#/components/schemas/Account"}}
    Rights:
      type: object
      description: What a key may do in one asset. One that may trade can still lose the funds there, by bad trades.
      properties:
        trade: {type: boolean, default: true, description: "Place and cancel orders that the book serves best price first, and set the switch."}
        name_offers: {type: boolean, default: false, description: "Name offers in a take or a sweep, and so pass better ones."}
        fee:
          type: [object, "null"]
          description: The one payee that its orders may give a fee, and the most.
          required: [to, ppm]
          properties: {to: {$ref: "#/components/schemas/Account"}, ppm: {type: integer, minimum: 0, maximum: 50000}}
        withdraw: {type: boolean, default: false, description: Transfer any amount to the asset's reserve.}
        daily_limit: {$ref: "#/components/schemas/Decimal", description: How much else it may transfer in any 24 hours of the clock. It needs the request's `asset`.}
        expires_at: {type: [integer, "null"], minimum: 0, maximum: 9007199254740991, description: The group time from which it may only cancel.}
    Limit:
      type: object
      required: [market, side, price, size]
      properties:
        market: {type: string, examples: [BTC/EUR]}
        side: {$ref: "#/components/schemas/Side"}
        price: {$ref: "#/components/schemas/Decimal"}
        size: {$ref: "#/components/schemas/Decimal"}
    Fee:
      type: object
      additionalProperties: false
      required: [to, ppm]
      properties: {to: {$ref: "#/components/schemas/Account"}, ppm: {type: integer, minimum: 0, maximum: 50000}}
    Answer:
      type: object
      required: [id, status, might_run, record, fills, result]
      properties:
        id: {$ref: "#/components/schemas/ActionId", description: "For a retry under a client id, the id of the action that ran."}
        might_run: {type: boolean, description: "True if nothing proves whether it has run or will, as after `timeout` or `overloaded`. After `forgotten` or `conflict`, posting it again tells no more."}
        result: {oneOf: [$ref: "#/components/schemas/Result", type: "null"]}
        duplicate: {$ref: "#/components/schemas/Record", description: "Present if this was a retry under a client id, which did not run. The other fields are then the first action's answer."}
        status:
          type: string
          enum: [answered, never_ran, offer_gone, unknown]
          description: |
            `answered`: `record` is the action's certified answer.
            `never_ran`: `record` proves that its admit-by time passed and it was never admitted.
            `offer_gone`: only with `early`. The evidence's `gone` records, of which `record` is the first, prove that the claim has filled nothing and never will.
            `unknown`: nothing is proved, and `error` says why. The action may have run, or may yet.
        record: {oneOf: [$ref: "#/components/schemas/Record", type: "null"]}
        fills: {type: array, items: {$ref: "#/components/schemas/Fill"}, description: "The fills that a `completed` record lists, unless `result.paged`."}
        error: {$ref: "#/components/schemas/Error"}
    Result:
      type: object
      required: [status, time, client_id, trades, paged]
      description: |
        All that the answer proves, as of `time`, after checking it against the signed request.

        | status | Further fields | Meaning |
        |---|---|---|
        | resting | An order's | Some of it is in the book. |
        | filled | An order's | All of it traded. |
        | cancelled | An order's | Part of it traded, and the rest is released. |
        | unfilled | An order's | Nothing traded, and all is released. |
        | traded | An order's | It traded and is over. Only in a fate whose request is no longer kept. |
        | cancelled | order, filled_lots, released_lots | The answer to a cancel. |
        | reduced | order, size_lots, filled_lots, released_lots | The order rests in its place, with this size. |
        | nothing_to_cancel | order | |
        | refused | reason, message | It changed nothing. |
        | transferred | to, asset, amount | |
        | acknowledged | closed | The orders that a cancel-all closed. For a revocation, 0 if the key had not been granted. |
        | duplicate | first, same | It did not run, since the action `first` has its client id. Or it is a cancel or reduction that named a retry: see `record.names_retry`. |

        An order's fields are those from `market` on. A sweep over several markets has null for its sizes.
      properties:
        status: {type: string, enum: [resting, filled, cancelled, unfilled, traded, reduced, nothing_to_cancel, refused, transferred, acknowledged, duplicate]}
        time: {$ref: "#/components/schemas/Time"}
        client_id: {type: [string, "null"]}
        trades: {type: array, items: {$ref: "#/components/schemas/OwnTrade"}}
        paged: {type: boolean, description: "True if there were too many trades to list. `record.fills` has the place of each fill, for /v1/records."}
        reason: {$ref: "#/components/schemas/Reason", description: "Why it was refused. An order that is `cancelled` or `unfilled` has one unless no more was offered."}
        market: {type: [string, "null"]}
        filled: {type: [string, "null"]}
        resting: {type: [string, "null"]}
        released: {type: [string, "null"]}
        replaced: {type: [object, "null"], required: [order, filled, reserved, counted], description: "The order that it replaced, if that had traded. `reserved` was in fills under way, and `counted` was taken off the new size."}
        totals:
          type: [object, "null"]
          description: The sums over all its trades, listed or not. Null for a sweep.
          required: [trades, cost, fee]
          properties: {trades: {type: integer}, cost: {$ref: "#/components/schemas/Money"}, fee: {$ref: "#/components/schemas/Money"}}
        own_offers_cancelled: {description: "Own offers that gave way to the order, and have closed. The broker has read that from their group.", type: array, items: {$ref: "#/components/schemas/ActionId"}}
        own_offers_ending: {description: "Own offers that gave way, and whose end the broker could not learn in time. Others can take them until they close.", type: array, items: {$ref: "#/components/schemas/ActionId"}}
    Fate:
      type: object
      required: [status]
      properties:
        status:
          type: string
          enum: [not_yet, never, forgotten, pending, answered]
          description: "`not_yet` may still be admitted; `never` will not be. `forgotten` is too old for the ledger to know: see the owner's history."
        in_doubt: {type: boolean, description: "With `pending`: the group cannot learn its fill's outcome."}
        answer: {$ref: "#/components/schemas/Place"}
        filled_lots: {$ref: "#/components/schemas/Whole"}
        open: {oneOf: [$ref: "#/components/schemas/OpenOrder", type: "null"]}
    OpenOrder:
      allOf: [$ref: "#/components/schemas/Limit"]
      required: [id, filled, reserved, expires_at, last_claim]
      properties:
        id: {$ref: "#/components/schemas/ActionId"}
        filled: {$ref: "#/components/schemas/Decimal"}
        reserved: {$ref: "#/components/schemas/Decimal"}
        expires_at: {type: [integer, "null"]}
        last_claim: {type: [string, "null"]}
        post_only: {type: boolean}
        fee: {type: [object, "null"], properties: {to: {$ref: "#/components/schemas/Account"}, ppm: {type: integer}}}
        placed_at: {type: integer}
        counted: {$ref: "#/components/schemas/Decimal", description: What the orders that it replaced took off its signed size.}
        total_size: {$ref: "#/components/schemas/Decimal", description: "`size` plus `counted`. Give this as a replacement's size, to keep what rests."}
        client_id: {type: [string, "null"]}
    Balance:
      type: object
      required: [account, asset, free, escrowed, sequence, at, time]
      properties:
        account: {$ref: "#/components/schemas/Account"}
        asset: {type: string}
        free: {$ref: "#/components/schemas/Decimal"}
        escrowed: {$ref: "#/components/schemas/Decimal"}
        sequence: {type: integer, description: How many changes the account has had in this asset.}
        in_doubt: {$ref: "#/components/schemas/InDoubt"}
        cite: {$ref: "#/components/schemas/Citation"}
        at: {$ref: "#/components/schemas/Place"}
        time: {$ref: "#/components/schemas/Time"}
    Change:
      type: object
      required: [sequence, height, time, free, escrowed, records]
      properties:
        sequence: {type: integer}
        height: {$ref: "#/components/schemas/Height"}
        time: {$ref: "#/components/schemas/Time"}
        free: {$ref: "#/components/schemas/Decimal"}
        escrowed: {$ref: "#/components/schemas/Decimal"}
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
    Money:
      type: object
      required: [asset, amount]
      properties: {asset: {type: string}, amount: {$ref: "#/components/schemas/Decimal"}}
    Party:
      type: object
      required: [order, owner]
      properties: {order: {$ref: "#/components/schemas/ActionId"}, owner: {$ref: "#/components/schemas/Account"}}
    Trade:
      type: object
      required: [id, market, taker_side, price, size, cost, taker, maker]
      properties:
        id: {$ref: "#/components/schemas/TradeId"}
        leg: {type: integer, description: Absent in a Result.}
        time: {oneOf: [$ref: "#/components/schemas/Time", type: "null"], description: "The same for both parties and the public. A trade from before format 5 has none, but in a list of fills, where it is that of its record."}
        market: {type: string}
        taker_side: {$ref: "#/components/schemas/Side"}
        price: {$ref: "#/components/schemas/Decimal"}
        size: {$ref: "#/components/schemas/Decimal"}
        cost: {$ref: "#/components/schemas/Decimal", description: In the quote asset.}
        taker: {$ref: "#/components/schemas/Party"}
        maker: {$ref: "#/components/schemas/Party"}
    OwnTrade:
      allOf: [$ref: "#/components/schemas/Trade"]
      required: [fill, order, side, role, pays, gets, fee]
      description: "The owner's balances moved by `gets`, less `pays` and `fee`. `at` is absent in a Result."
      properties:
        pays: {$ref: "#/components/schemas/Money"}
        gets: {$ref: "#/components/schemas/Money"}
        fee: {oneOf: [$ref: "#/components/schemas/Money", type: "null"], description: "In the asset of `pays`. Null among the fills of the other asset, whose records do not show it."}
        fill: {$ref: "#/components/schemas/FillId"}
        at: {$ref: "#/components/schemas/Place"}
        order: {$ref: "#/components/schemas/ActionId"}
        side: {$ref: "#/components/schemas/Side"}
        role: {type: string, enum: [taker, maker]}
    Fill:
      type: object
      description: A record of type `filled`.
      required: [at, time, fill, stage, trades, proof, held_ms]
      properties:
        at: {$ref: "#/components/schemas/Place"}
        time: {$ref: "#/components/schemas/Time"}
        fill: {$ref: "#/components/schemas/FillId"}
        stage:
          type: string
          enum: [settled, certified, pair_settled]
          description: A fill of two groups is `settled` in each. A larger one is `certified`, which moves nothing, and then `pair_settled` for each pair of groups, with that pair's trades and no proof.
        trades: {type: array, items: {$ref: "#/components/schemas/Trade"}}
        proof: {type: array, items: {$ref: "#/components/schemas/Place"}}
        held_ms: {type: integer, description: How long this group held its locks.}
        share_of:
          type: [string, "null"]
          description: The account whose share of the fill this is, if it lists only that account's trades. `proof` is then empty, and /v1/fills gives its certificate.
    Level:
      type: object
      required: [price, size]
      properties: {price: {$ref: "#/components/schemas/Decimal"}, size: {$ref: "#/components/schemas/Decimal"}}
    Half:
      type: object
      required: [at, time, sequence, levels]
      properties:
        at: {$ref: "#/components/schemas/Place"}
        time: {$ref: "#/components/schemas/Time"}
        sequence: {type: integer, description: The stream's updates after this one keep the half current.}
        levels: {type: array, items: {$ref: "#/components/schemas/Level"}}
    Print:
      type: object
      required: [id, fill, at, time, taker_side, price, size]
      properties:
        id: {$ref: "#/components/schemas/TradeId"}
        fill: {$ref: "#/components/schemas/FillId"}
        at: {$ref: "#/components/schemas/Place", description: "The `filled` record, for /v1/fills."}
        time: {$ref: "#/components/schemas/Time", description: "As in its terms. For a trade from before format 5, when the group published it."}
        taker_side: {$ref: "#/components/schemas/Side"}
        price: {$ref: "#/components/schemas/Decimal"}
        size: {$ref: "#/components/schemas/Decimal"}
    Candle:
      type: object
      required: [start, open, high, low, close, volume, cost, trades, partial]
      properties:
        start: {$ref: "#/components/schemas/Time"}
        open: {$ref: "#/components/schemas/Decimal"}
        high: {$ref: "#/components/schemas/Decimal"}
        low: {$ref: "#/components/schemas/Decimal"}
        close: {$ref: "#/components/schemas/Decimal"}
        volume: {$ref: "#/components/schemas/Decimal"}
        cost: {$ref: "#/components/schemas/Decimal", description: "What was paid, in the quote asset."}
        trades: {type: integer}
        partial: {type: boolean}
    Member:
      type: object
      required: [seat, firm, key]
      properties: {seat: {type: integer}, firm: {type: string}, key: {$ref: "#/components/schemas/Account"}}
    Group:
      type: object
      required: [asset, group, reachable]
      description: The fields from `height` on are present if it is reachable.
      properties:
        asset: {type: string}
        group: {type: integer}
        reachable: {type: boolean}
        answering: {type: array, items: {type: integer}, description: "With `roll_call`: the seats whose members answer this broker and have caught up. It is the broker's word, and up to 8 s old."}
        height: {$ref: "#/components/schemas/Height"}
        time: {$ref: "#/components/schemas/Time"}
        epoch: {type: integer}
        open_fills: {type: integer}
        in_doubt: {type: array, items: {$ref: "#/components/schemas/FillId"}}
        resting_offers: {type: integer}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        signers: {type: array, items: {type: integer}, description: The seats that signed this answer.}
    Record:
      description: |
        A certified record, made readable. Amounts are in the asset of the record's group. Where a
        record names no market, sizes are in lots (`*_lots`).

        | type | Fields | Meaning |
        |---|---|---|
        | admitted | owner, signer, admit_by, actions (each an Action with `id`), and `skipped` if the actions at those positions did not run | What the owner signed. |
        | escrowed | id, owner, amount, offer (a Limit or null), claiming | The escrow receipt. It is the answer unless `claiming`. |
        | completed | id, owner, receipt, fills (places), filled_lots, resting_lots, and maybe reason | An arriving order has taken all that it will. `reason` says why size was released that might have traded. |
        | refused | id, owner, reason, message | The action is over and changed nothing. |
        | closed | order, owner, cause, cancel (id or null), filled_lots, released_lots, claims (how many it had; null before format 5) | The order left the book; nothing fills after this. It answers a cancel. |
        | closing | order, owner, cause, cancel, released_lots | It left the book, but fills hold some of its size. |
        | reduced | id, owner, order, size_lots, counted_lots, filled_lots, released_lots | The order is smaller. Its size includes its own fills, and those `counted` for orders that it replaced. |
        | nothing_to_cancel | id, owner, order, fate | The cancel found nothing open. |
        | transferred | id, from, to, amount, memo | Past 256 tiny ones in a day, the payee's history has it only in a `pooled`. |
        | pooled | owner, transfers, amount | The sum of tiny transfers to the owner since its last change. |
        | passing | reads, requests (each a list of first index and count) | Records of this commit that history need not keep. |
        | acknowledged | id, owner, closed, finished | Cancel-all, the switch or a key took effect. `finished` is there if a cancel-all waited for fills that then settled: each has fill, order and lots. |
        | skipped | id, fate | A repeat, or outside its time window. |
        | claimed | offer, place, previous, fill, result (queued, reserved or refused), reserved_lots or reason | One claim on one offer. |
        | sent | to (asset), sequence, ack, step, fill (or null) | A message to another group. |
        | filled | as in Fill | |
        | share | as in Fill | In `/v1/commits` only: one party's copy of trades that a `filled` before it has. Elsewhere a share is that party's `filled`. |
        | shared_step | share_of, fill, step (open or granted) | One claimant's part of a match's message. |
        | salt | | Stands before each record of a whole commit, where accounts are private. |
        | aborted | fill, held_ms | |
        | pair_aborted | fill, with (asset) | |
        | released | order, owner, amount | Escrow is free again because a claim failed, or a bond has come back. |
        | bonded | id, owner, amount, until | Escrow for an account or setting in a group whose free room is used up. |
        | fee_paid | fill, order, from, to, amount | |
        | account | account, sequence, previous, records, free, escrowed | An account's balance after a commit. |
        | depth | market, side, sequence, previous, levels, trades | The changes to half a book. |
        | reading | id, query (its kind), `action` and `fate` for a fate, and `in_doubt` if it leaves out undecided fills | The answer to a read. |
        | gone | offers, each with offer and named_until (a string) | Offers that this commit ended. |
        | handover | epoch, member | A seat changed hands. |
        | duplicate | id, owner, first, same, fate (of the first), names_retry | The action did not run, since `first` has its client id. With `names_retry`, it is instead a cancel or reduction of a retry, whose order ran as `first`: sign it again for that id. `fate` then says nothing. |
        | effects | id, owner, replaced, own_offers, totals (or null), waived_ppm | What an order did to its owner's other orders, the sums of its trades if it had 8 fills or more, and how far a last sale's fee is below the signed rate. It is the last of a `completed` record's `fills`. |
        | stopped | owner, market (or null), by (a cancel-all, or null for the switch), under_way | None of the owner's earlier orders takes on another fill. The fills `under_way` follow their course. |
        | restated | as `admitted` | A request that waited while its owner had no account in this asset. |
        | switch_done | owner, stopped, closed, finished | The fills that a fired switch listed have all ended. `finished` has what they traded. |
        | rules | version | The ledger's rules from this commit on. |
        | noted | id, owner, action | Puts a grant, a revocation or a cancel that found nothing in the owner's history. |
        | round | | Ties the commit to the blocks that it came from. |
      type: object
      required: [type, at, time]
      properties:
        type: {type: string}
        at: {$ref: "#/components/schemas/Place"}
        time: {$ref: "#/components/schemas/Time"}
        reason: {$ref: "#/components/schemas/Reason"}
        cause: {type: string, enum: [cancel, cancel_all, dead_mans_switch, replaced, expired, self_trade, would_take, delisted, contended]}
        fate: {$ref: "#/components/schemas/Fate"}
    StreamRequest:
      type: object
      required: [op, id]
      properties:
        op: {type: string, enum: [subscribe, unsubscribe]}
        id: {type: string, maxLength: 64, description: Your name for the subscription. Every message about it has this id.}
        channel: {type: string, enum: [account, book, trades]}
        account: {$ref: "#/components/schemas/Account", description: For `account`.}
        asset: {type: string, description: For `account`.}
        pass: {type: string, description: "For `account`, unless that is public."}
        market: {type: string, description: For `book` and `trades`.}
        side: {$ref: "#/components/schemas/Side", description: For `book`.}
        after: {type: integer, minimum: 0, description: The last sequence number that you have. Without it the stream starts with a snapshot.}
        nonce: {type: string, pattern: "^[0-9a-fA-F]{32}$"}
        evidence: {type: boolean, default: true}
        records: {type: boolean, default: true, description: "False leaves out levels, trades, balances and records, for a client that reads only `evidence`."}
    StreamMessage:
      type: object
      required: [type, id]
      description: |
        | type | Fields |
        |---|---|
        | snapshot | sequence, time, in_doubt, complete, evidence, and `free` and `escrowed`, or `levels` (none for `trades`). The evidence is a Reading with your nonce, and a later one for each further 1,000 levels. `complete` is false if `levels` stops at the best 10,000. |
        | resumed | sequence (your `after`), latest (the current one), in_doubt, evidence (a Reading) |
        | update | sequence, time, evidence, and the fields of a Change, or `levels` (size 0 removes one) and `trades` |
        | heartbeat | sequence (the last sent), time, in_doubt, evidence (a Reading): a quiet stream has missed nothing but those fills |
        | unsubscribed | |
        | error | error. The subscription is over. `id` is null if the request had none. |
      properties:
        type: {type: string, enum: [snapshot, resumed, update, heartbeat, unsubscribed, error]}
        id: {type: [string, "null"]}
        sequence: {type: integer}
        in_doubt: {$ref: "#/components/schemas/InDoubt"}
        evidence: {$ref: "#/components/schemas/Evidence"}
        error: {$ref: "#/components/schemas/Error"}
