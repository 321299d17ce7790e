//! One subscriber's stream: a snapshot or a resumption, and then every update in order (M4).

use super::notice::{Notice, Resumed, Subject};
use super::topic::{self, Event, Followed, WIDEST_GAP};
use super::{Outgoing, request::Wish};
use crate::app::App;
use crate::call::malformed;
use crate::error::{Code, Result};
use bytes::Bytes;
use harbourline_client::chain::{End, Link, weight};
use harbourline_types::{Feed, Level, Ticks, limits::DELTAS_OF_A_MARKET};
use std::{convert::Infallible, sync::Arc};
use tokio::sync::mpsc;

pub struct Subscription {
    pub app: Arc<App>,
    pub outbox: mpsc::Sender<Outgoing>,
    pub id: Arc<str>,
    pub serial: u64,
    pub wish: Wish,
}

/// What the subscriber has.
struct Sent {
    sequence: u64,
    /// The worst price in a snapshot that left out deeper ones.
    horizon: Option<Ticks>,
}

impl Subscription {
    pub async fn serve(&self) {
        let error = tokio::select! {
            Err(error) = crate::lanes::unless_it_panics(self.follow()) => error,
            Some(error) = self.succeeded() => error,
        };
        self.post(Err(error)).await;
    }

    /// A stream that was asked for by name ends when that passes to another market (L5).
    async fn succeeded(&self) -> Option<crate::error::Error> {
        let Feed::Market(market) = self.wish.topic.feed else { return None };
        self.app.await_successor(self.wish.name.as_ref()?, market).await;
        let why = format!("the market id:{market} has a successor; subscribe afresh");
        Some(Code::ResumeTooOld.because(why))
    }

    async fn follow(&self) -> Result<Infallible> {
        let (followed, mut events) = topic::join(&self.app, self.wish.topic);
        let mut sent = self.begin(&followed).await?;
        loop {
            // `followed` keeps the channel open, and events that were overrun show as a gap.
            let Ok(event) = events.recv().await else { continue };
            match event {
                Event::Started(end) => self.catch_up(&mut sent, end).await?,
                Event::Update(update) if update.subject.sequence() > sent.sequence => {
                    self.catch_up(&mut sent, update.subject.before()).await?;
                    self.update(&mut sent, &update).await?;
                }
                Event::Heartbeat(head) if head.subject.sequence >= sent.sequence => {
                    self.catch_up(&mut sent, head.subject.end()).await?;
                    self.send(&head).await?;
                }
                Event::Update(_) | Event::Heartbeat(_) => {}
                Event::Failed(error) => return Err(error),
            }
        }
    }

    /// Sends the snapshot, or all that came after the client's last update.
    async fn begin(&self, followed: &Followed) -> Result<Sent> {
        let snapshot = followed.snapshot(&self.app, &self.wish).await?;
        let (head, horizon) = (&snapshot.subject.head, snapshot.subject.horizon());
        let Some(after) = self.wish.after else {
            self.send(&snapshot).await?;
            return Ok(Sent { sequence: head.sequence, horizon });
        };
        let first = head.sequence - head.sequence % DELTAS_OF_A_MARKET;
        if (1..first).contains(&after) {
            let why = "after is of an earlier market of this name; subscribe afresh";
            return Err(Code::ResumeTooOld.because(why));
        }
        if after > head.sequence {
            return Err(malformed(format!("after is past the latest update, {}", head.sequence)));
        }
        self.send(&Notice::new(Resumed { after, head })).await?;
        let mut sent = Sent { sequence: after.max(first), horizon };
        self.catch_up(&mut sent, head.end()).await?;
        Ok(sent)
    }

    /// Sends the updates up to `last`.
    async fn catch_up(&self, sent: &mut Sent, last: End) -> Result<()> {
        if last.0 <= sent.sequence {
            return Ok(());
        }
        let turn = self.app.history_turn(Some(self.wish.topic.group)).await?;
        let missed = self.app.gateway.missed(self.wish.topic, (sent.sequence, last), WIDEST_GAP);
        let missed = missed.await?;
        let _room = self.app.set_aside(missed.iter().map(|link| weight(link.proven())).sum())?;
        drop(turn);
        for link in missed {
            self.update(sent, &Notice::new(link)).await?;
        }
        Ok(())
    }

    /// While the snapshot's worst level stands, the best price is one that the subscriber knows.
    async fn update(&self, sent: &mut Sent, update: &Notice<Link>) -> Result<()> {
        if let (Link::Delta(delta), Some(price)) = (&update.subject, sent.horizon)
            && delta.depth.levels.contains(&Level { price, lots: 0 })
        {
            let message = "the book has moved past the snapshot's last level; subscribe afresh";
            return Err(Code::ResumeTooOld.because(message));
        }
        sent.sequence = update.subject.sequence();
        self.send(update).await
    }

    async fn send(&self, notice: &Notice<impl Subject>) -> Result<()> {
        self.post(Ok(notice.text(&self.app, self.wish.form).await?)).await;
        Ok(())
    }

    /// If the socket has gone, this task is about to be stopped.
    async fn post(&self, text: Result<Bytes>) {
        let _ = self.outbox.send(Outgoing { id: self.id.clone(), serial: self.serial, text }).await;
    }
}
