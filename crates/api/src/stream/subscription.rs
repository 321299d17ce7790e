//! Makes a stream with no gap out of a feed that may repeat, skip or stop (M4).

use super::{Outgoing, request::Wish};
use crate::call::malformed;
use crate::chain::{self, Head};
use crate::error::{Code, Error, Result};
use crate::render::merge;
use crate::{app::App, bundle::Bundle};
use bytes::Bytes;
use harbourline_client::chain::{End, Gap, Link};
use harbourline_types::{Feed, Reading};
use serde_json::{Value, json};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

/// Only a certified read can tell a quiet feed from a broken one. The first comes soon, since the
/// feed may have started later than the snapshot.
const FIRST_CHECK: Duration = Duration::from_secs(1);
const CHECK_WHEN_QUIET: Duration = Duration::from_secs(5);
const MOST_MISSED: u64 = 10_000;
const MOST_MISSED_BYTES: usize = 16 << 20;
const FETCH_BATCH: u64 = 256;

pub struct Subscription {
    pub app: Arc<App>,
    pub outbox: mpsc::Sender<Outgoing>,
    pub id: Arc<str>,
    pub serial: u64,
    pub wish: Wish,
}

fn too_old() -> Error {
    Code::ResumeTooOld.because("too much was missed; read the history, and subscribe afresh")
}

impl Subscription {
    pub async fn serve(&self) {
        let Err(error) = self.follow().await;
        self.post(Err(error)).await;
    }

    async fn follow(&self) -> Result<Infallible> {
        let topic = self.wish.topic;
        let mut feed = self.app.gateway.subscribe(topic).await?;
        let mut sent = self.begin().await?;
        let mut check_at = Instant::now() + FIRST_CHECK;
        loop {
            match timeout_at(check_at, feed.records.recv()).await {
                Ok(Some(proven)) => {
                    let Some(link) = Link::find(topic, proven) else { continue };
                    if link.sequence() > sent {
                        self.catch_up(sent, link.before()).await?;
                        self.update(&link).await?;
                        sent = link.sequence();
                        check_at = Instant::now() + CHECK_WHEN_QUIET;
                    }
                }
                Ok(None) => return Err(harbourline_client::Error::Closed.into()),
                Err(_) => {
                    sent = self.check(sent).await?;
                    check_at = Instant::now() + CHECK_WHEN_QUIET;
                }
            }
        }
    }

    /// Sends the snapshot, or all that came after the client's last update.
    async fn begin(&self) -> Result<u64> {
        let Wish { topic, levels, after, nonce, .. } = self.wish;
        let head = Head::read(&self.app, topic, levels, nonce).await?;
        let Some(after) = after else {
            let render = &self.app.render;
            let state = match (&head.read.reading, topic.feed) {
                (Reading::Book { levels, .. }, Feed::Market(market)) => {
                    json!({ "levels": render.levels(market, levels) })
                }
                (Reading::Balances(one), _) if one.len() == 1 => {
                    render.holdings(topic.group, one[0].free, one[0].escrowed)
                }
                _ => return Err(Error::senseless()),
            };
            self.certify("snapshot", head.sequence, &head, state).await?;
            return Ok(head.sequence);
        };
        if after > head.sequence {
            return Err(malformed(format!("after is past the latest update, {}", head.sequence)));
        }
        self.certify("resumed", after, &head, json!({ "latest": head.sequence })).await?;
        self.catch_up(after, (head.sequence, head.last)).await?;
        Ok(head.sequence)
    }

    /// Sends what a quiet feed has left out, and then the proof that there is no more.
    async fn check(&self, sent: u64) -> Result<u64> {
        let head = Head::read(&self.app, self.wish.topic, 0, None).await?;
        self.catch_up(sent, (head.sequence, head.last)).await?;
        let sent = sent.max(head.sequence);
        self.certify("heartbeat", sent, &head, json!({})).await?;
        Ok(sent)
    }

    /// Sends the updates after `sent`, up to `last`.
    async fn catch_up(&self, sent: u64, last: End) -> Result<()> {
        let mut gap = Gap::new(sent, last, MOST_MISSED).map_err(|_| too_old())?;
        if gap.rest()?.is_none() {
            return Ok(());
        }
        let turn = self.app.history_turn().await?;
        let (mut missed, mut bytes) = (Vec::new(), 0);
        while let Some((cursor, left)) = gap.rest()? {
            let most = left.min(FETCH_BATCH) as u32;
            for link in chain::fetch_links(&self.app, self.wish.topic, cursor, most).await? {
                gap.fill(&link)?;
                let weight = chain::weight(link.proven());
                bytes += weight;
                if bytes > MOST_MISSED_BYTES {
                    return Err(too_old());
                }
                missed.push((link, self.app.set_aside(weight)?));
            }
        }
        drop(turn);
        while let Some((link, _room)) = missed.pop() {
            self.update(&link).await?;
        }
        Ok(())
    }

    async fn update(&self, link: &Link) -> Result<()> {
        let (render, mut bundle) = (&self.app.render, Bundle::default());
        let fields = match link {
            Link::Delta(delta) => {
                bundle.add(delta.at, &delta.proven);
                render.delta(delta.at.group, delta.time(), &delta.depth)
            }
            Link::Change(commit) => {
                chain::add_change(commit, &mut bundle);
                render.change(commit)
            }
        };
        self.send("update", fields, bundle).await
    }

    async fn certify(&self, kind: &str, sequence: u64, head: &Head, fields: Value) -> Result<()> {
        let fields = merge(fields, json!({ "sequence": sequence, "time": head.read.time() }));
        self.send(kind, fields, Bundle::from(&head.read)).await
    }

    async fn send(&self, kind: &str, fields: Value, bundle: Bundle) -> Result<()> {
        let mut message = merge(fields, json!({ "type": kind, "id": self.id }));
        bundle.attach(&self.app.gateway, &mut message, self.wish.evidence).await;
        let text = self.app.text(&message)?;
        drop(message);
        self.post(Ok(text)).await;
        Ok(())
    }

    /// If the socket has gone, this task is about to be stopped.
    async fn post(&self, text: Result<Bytes>) {
        let _ = self.outbox.send(Outgoing { id: self.id.clone(), serial: self.serial, text }).await;
    }
}
