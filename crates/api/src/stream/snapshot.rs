//! The state from which a stream's updates go on.

use super::request::Wish;
use crate::error::Result;
use crate::{app::App, chain::Head, gateway::Read, render::Render};
use harbourline_types::{Feed, Level, Query, Reading, Ticks, Topic, limits::MAX_PAGE};
use serde_json::{Value, json};

/// With its evidence, this many pages make a message under the 1 MiB that WebSocket libraries
/// commonly allow.
const MOST_PAGES: usize = 10;

pub struct Snapshot {
    topic: Topic,
    pub head: Head,
    /// A deep book's further pages. They were read later, so they may be ahead of the first
    /// updates; an update gives a level's whole size, so applying it all the same does no harm.
    pub deeper: Vec<Read>,
}

fn levels(page: &Read) -> &[Level] {
    if let Reading::Book { levels, .. } = &page.reading { levels } else { &[] }
}

impl Snapshot {
    pub async fn read(
        app: &App,
        &Wish { topic, has_levels, nonce, .. }: &Wish,
    ) -> Result<Snapshot> {
        let head = Head::read(app, topic, if has_levels { MAX_PAGE } else { 0 }, nonce).await?;
        let mut snapshot = Snapshot { topic, head, deeper: Vec::new() };
        while let (after @ Some(_), Feed::Market(market)) = (snapshot.horizon(), topic.feed)
            && snapshot.pages().count() < MOST_PAGES
        {
            let query = Query::Book { market, after, levels: MAX_PAGE };
            snapshot.deeper.push(app.gateway.read(topic.group, query, None).await?);
        }
        Ok(snapshot)
    }

    fn pages(&self) -> impl Iterator<Item = &Read> {
        std::iter::once(&self.head.read).chain(&self.deeper)
    }

    /// The worst price listed, if there may be levels beyond it.
    pub fn horizon(&self) -> Option<Ticks> {
        levels(self.pages().last()?).get(MAX_PAGE as usize - 1).map(|level| level.price)
    }

    pub fn state(&self, render: &Render) -> Value {
        match (&self.head.read.reading, self.topic.feed) {
            (Reading::Balances(one), _) if one.len() == 1 => {
                render.holdings(self.topic.group, one[0].free, one[0].escrowed)
            }
            (_, Feed::Market(market)) => {
                let all: Vec<_> = self.pages().flat_map(levels).copied().collect();
                json!({ "levels": render.levels(market, &all) })
            }
            _ => json!({}),
        }
    }
}
