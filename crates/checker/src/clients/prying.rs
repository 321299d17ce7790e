//! Others than its owner ask about an account in a private network.

use super::brokers::Reader;
use super::pen::Form;
use super::scene::{OUT_OF_REACH, Scene, order};
use crate::log::{Asker, Event, now_ms, now_us};
use crate::signing::Signer;
use crate::wire::{Action, Key, Record, Tif};
use base64::prelude::{BASE64_STANDARD, Engine};
use rand::seq::IndexedRandom;
use serde_json::Value;

impl Scene<'_> {
    /// Has `host` trade and grant keys, and looks at it as each kind of outsider.
    pub fn keep_prying(mut self, host: &Signer, until_ms: u64) {
        while now_ms() < until_ms {
            self.watch_a_trade(host);
            self.view_until_revoked(host);
            self.nap(300);
        }
    }

    /// The public follows an offer that is taken. A stranger asks for the records behind it.
    fn watch_a_trade(&mut self, host: &Signer) {
        let (limit, taker) = (self.limit(OUT_OF_REACH), self.trader());
        let Some(offer) = self.place(host, order(limit, Tif::Gtc)) else { return };
        let take = self.sign(taker, offer.take(1));
        let answer = self.brokers.post(&take);
        self.act(host, Action::Cancel { order: offer.id });
        let (made, taken) = (offer.id, take.id);
        let market = &self.brokers.genesis().market(limit.market).name;
        for path in [
            format!("/v1/trades?market={market}"),
            format!("/v1/depth?market={market}"),
            format!("/v1/actions/{made:?}"),
            format!("/v1/actions/{taken:?}"),
            format!("/v1/offers/{made:?}/claims"),
        ] {
            self.pry(Asker::Public, None, path);
        }
        let mut paths = self.paths_of(host.key, made.group);
        paths.extend([
            format!("/v1/actions/{made:?}/request"),
            format!("/v1/actions/{made:?}/receipt"),
            format!("/v1/proofs/limit/{taken:?}"),
            format!("/v1/proofs/claims/{made:?}"),
            format!("/v1/proofs/cancel/{made:?}"),
            format!("/v1/opening?asset={}", self.brokers.symbol(made.group)),
        ]);
        if let Some(Record::Completed { receipt, fills, .. }) = answer {
            for at in fills.into_iter().chain([receipt]) {
                let place = format!("{}-{}-{}", at.group, at.height, at.index);
                let asset = self.brokers.symbol(at.group);
                paths.extend([
                    format!("/v1/records/{place}"),
                    format!("/v1/fills/{place}"),
                    format!("/v1/fills/{place}/certificate"),
                    format!("/v1/commits?asset={asset}&height={}&limit=1", at.height),
                ]);
            }
        }
        let stranger = &Signer::named("stranger");
        let readers = [None, Some((stranger, None)), Some((stranger, Some(host.key)))];
        for path in paths {
            let reader = *readers.choose(&mut self.rng).expect("there are three");
            self.pry(Asker::Stranger, reader, path);
        }
    }

    /// A viewing key reads at once after its grant, and again at once after its revocation.
    fn view_until_revoked(&mut self, host: &Signer) {
        let group = *self.cast.groups.choose(&mut self.rng).expect("there are groups");
        let viewer = &Signer::named(&format!("viewer {}", rand::random::<u64>()));
        let key = viewer.key;
        for (action, asker) in [
            (Action::GrantViewingKey { key }, Asker::Viewer),
            (Action::RevokeKey { key }, Asker::Revoked),
        ] {
            let signed = self.brokers.sign_as(host.key, host, group, action, Form::fresh());
            if let Some(Record::Acknowledged { .. }) = self.brokers.post(&signed) {
                for path in self.paths_of(host.key, group) {
                    self.pry(asker, Some((viewer, Some(host.key))), path);
                }
            }
        }
    }

    fn paths_of(&self, account: Key, group: u16) -> Vec<String> {
        let asset = self.brokers.symbol(group);
        let lists = ["history?limit=3&", "fills?limit=3&", "orders?limit=3&", "keys?"];
        let lists = lists.map(|list| format!("/v1/accounts/{account:?}/{list}asset={asset}"));
        lists
            .into_iter()
            .chain([format!("/v1/balances?assets={asset}&accounts={account:?}")])
            .collect()
    }

    fn pry(&self, asker: Asker, reader: Option<Reader>, path: String) {
        let sent_us = now_us();
        let reply = self.brokers.ask(self.brokers.any(), &path, None, reader, 6);
        let error = reply.as_ref().err().map(ToString::to_string);
        let text = reply.unwrap_or_else(|error| error.to_string());
        let mut bytes = text.clone().into_bytes();
        unpack(&serde_json::from_str(&text).unwrap_or_default(), &mut bytes);
        let lower = text.to_lowercase();
        let is_named = |account: &Key| {
            // The JSON may repeat the question.
            let name = format!("{account:?}");
            (lower.contains(&name) && !path.contains(&name))
                || bytes.windows(32).any(|window| window == account.0)
        };
        let shown = self.brokers.owners.keys().copied().filter(is_named).collect();
        self.brokers.log.write(&Event::Pried { asker, path, sent_us, shown, error });
    }
}

/// Adds the bytes of every string that is base64.
fn unpack(json: &Value, bytes: &mut Vec<u8>) {
    match json {
        Value::String(text) => bytes.extend(BASE64_STANDARD.decode(text).unwrap_or_default()),
        Value::Array(items) => items.iter().for_each(|item| unpack(item, bytes)),
        Value::Object(fields) => fields.values().for_each(|field| unpack(field, bytes)),
        _ => {}
    }
}
