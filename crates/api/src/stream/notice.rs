//! A stream's messages. Each is rendered once in each form, however many subscribers get it.

use super::{request::Form, snapshot::Snapshot};
use crate::chain::{Head, add_change};
use crate::error::Result;
use crate::render::{self, merge};
use crate::{app::App, bundle::Bundle};
use bytes::Bytes;
use harbourline_client::chain::Link;
use serde_json::{Value, json};
use std::sync::Arc;
use tokio::sync::OnceCell;

/// What a message is about.
pub trait Subject {
    /// Its type, sequence number and time, with its evidence.
    fn outline(&self) -> (Value, Bundle);

    /// The rest of its fields.
    fn readable(&self, _app: &App) -> Value {
        json!({})
    }
}

pub struct Notice<T> {
    pub subject: T,
    texts: [[OnceCell<Bytes>; 2]; 2],
}

impl<T: Subject> Notice<T> {
    pub fn new(subject: T) -> Arc<Notice<T>> {
        Arc::new(Notice { subject, texts: Default::default() })
    }

    pub async fn text(&self, app: &App, Form { evidence, records }: Form) -> Result<Bytes> {
        let cell = &self.texts[usize::from(evidence)][usize::from(records)];
        let text = cell.get_or_try_init(async || {
            let (outline, mut bundle) = self.subject.outline();
            bundle.is_streamed = true;
            let readable = if records { self.subject.readable(app) } else { json!({}) };
            let mut message = merge(readable, outline);
            bundle.attach(&app.gateway, &mut message, evidence).await;
            app.text(&message)
        });
        text.await.cloned()
    }
}

fn certified(kind: &str, sequence: u64, head: &Head) -> (Value, Bundle) {
    let (time, in_doubt) = (head.read.time(), render::fills(head.read.in_doubt()));
    let outline = json!({ "type": kind, "sequence": sequence, "time": time, "in_doubt": in_doubt });
    (outline, Bundle::from(&head.read))
}

impl Subject for Link {
    fn outline(&self) -> (Value, Bundle) {
        let mut bundle = Bundle::default();
        match self {
            Link::Delta(delta) => bundle.add(delta.at, &delta.proven),
            Link::Change(commit) => add_change(commit, &mut bundle),
        }
        let time = self.proven().header().time;
        (json!({ "type": "update", "sequence": self.sequence(), "time": time }), bundle)
    }

    fn readable(&self, app: &App) -> Value {
        match self {
            Link::Delta(delta) => app.render.delta(delta.at.group, delta.time(), &delta.depth),
            Link::Change(commit) => app.render.change(commit),
        }
    }
}

impl Subject for Head {
    fn outline(&self) -> (Value, Bundle) {
        certified("heartbeat", self.sequence, self)
    }
}

impl Subject for Snapshot {
    fn outline(&self) -> (Value, Bundle) {
        let (outline, mut bundle) = certified("snapshot", self.head.sequence, &self.head);
        self.deeper.iter().for_each(|page| bundle.add(page.at, &page.proven));
        (merge(outline, json!({ "complete": self.horizon().is_none() })), bundle)
    }

    fn readable(&self, app: &App) -> Value {
        self.state(&app.render)
    }
}

/// The start of a stream that goes on after the update `after`.
pub struct Resumed<'a> {
    pub after: u64,
    pub head: &'a Head,
}

impl Subject for Resumed<'_> {
    fn outline(&self) -> (Value, Bundle) {
        let (outline, bundle) = certified("resumed", self.after, self.head);
        (merge(outline, json!({ "latest": self.head.sequence })), bundle)
    }
}
