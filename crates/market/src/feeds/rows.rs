//! Where the feeds stand, as the rows of an upgrade (V3).

use crate::feeds::Feeds;
use crate::feeds::charts::Charts;
use crate::feeds::depth::Feed;
use crate::rows::Row;
use harbourline_types::{GroupId, Millis};

impl Feeds {
    /// Every change must have been published.
    pub fn rows(&self, group: GroupId) -> impl Iterator<Item = Row> {
        let feeds = (self.markets.iter()).map(|(&market, feed)| Row::Feed {
            market,
            sequence: feed.sequence,
            last: feed.last,
        });
        let named = (self.named.latest.iter())
            .map(move |(offer, &time)| Row::NamedUntil { offer: Some(offer.id(group)), time });
        let leads =
            self.leads.0.iter().map(|(&(market, ms), &latest)| Row::Lead { market, ms, latest });
        let charts = self.markets.iter().map(|(id, it)| Row::Charts(*id, it.charts.clone().into()));
        feeds
            .chain(charts)
            .chain(leads)
            .chain(named)
            .chain([Row::NamedUntil { offer: None, time: self.named.floor }])
    }

    pub fn import(&mut self, row: Row, now: Millis) {
        match row {
            Row::Feed { market, sequence, last } => {
                // Format 4 kept no charts, so no row of them may follow.
                let charts = Charts::kept_from(if sequence > 0 { now + 1 } else { 0 });
                self.markets.insert(market, Feed { sequence, last, charts, ..Feed::default() });
            }
            Row::Charts(market, charts) => self.markets.entry(market).or_default().charts = *charts,
            Row::NamedUntil { offer: Some(offer), time } => {
                self.named.latest.insert((&offer).into(), time);
            }
            Row::NamedUntil { offer: None, time } => self.named.floor = time,
            Row::Lead { market, ms, latest } => _ = self.leads.0.insert((market, ms), latest),
            _ => {}
        }
    }
}
