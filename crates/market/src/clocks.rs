//! What this group has heard of the other groups' times, which may be minutes from its own (G5). No trade
//! is dated before a lock that it rests on (F2).

use crate::context::Context;
use crate::rows::Row;
use harbourline_types::{FillId, GroupId, Header, Leg, Millis, Open, Output, Reason, Trade};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How far ahead of this group another's time may be, or behind it, and cost nothing.
pub const MOST_SKEW_MS: Millis = 600_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Clocks {
    heard: BTreeMap<GroupId, Millis>,
    /// The most that each one's time has been ahead of this group's as it was heard, since that was last forgotten.
    leads: BTreeMap<GroupId, i64>,
}

impl Clocks {
    pub fn hear(&mut self, header: &Header, now: Millis) {
        let lead = header.time.checked_signed_diff(now).unwrap_or(0);
        self.leads.entry(header.group).and_modify(|most| *most = lead.max(*most)).or_insert(lead);
        let heard = self.heard.entry(header.group).or_default();
        *heard = header.time.max(*heard);
    }

    /// `now`, or a later time if that is needed to come after all that `other` has said so far.
    pub fn after(&self, other: GroupId, now: Millis) -> Millis {
        let theirs = self.heard.get(&other).map_or(0, |time| time.saturating_add(1));
        theirs.clamp(now, now.saturating_add(MOST_SKEW_MS))
    }

    /// Whether `after` cannot come after all that `other` has said.
    pub fn is_far_ahead(&self, other: GroupId, now: Millis) -> bool {
        self.heard.get(&other).is_some_and(|time| *time >= self.after(other, now))
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        self.heard.iter().map(|(&group, &time)| Row::Clock { group, time })
    }

    pub fn import(&mut self, group: GroupId, time: Millis) {
        self.heard.insert(group, time);
    }

    /// How long before the last time that `other` has told `date` was.
    pub fn age(&self, other: GroupId, date: Millis) -> Millis {
        self.heard.get(&other).map_or(0, |time| time.saturating_sub(date))
    }

    /// How long ago `other` told its last time, beyond its quickest message, if its clock has kept pace.
    pub fn staleness(&self, other: GroupId, now: Millis) -> Millis {
        let told = self.heard.get(&other).zip(self.leads.get(&other));
        told.map_or(0, |(time, lead)| now.saturating_add_signed(*lead).saturating_sub(*time))
    }

    /// The last that `other` has told is known to be fresh. Clocks drift, so older leads say less than that.
    pub fn renew_lead(&mut self, other: GroupId, now: Millis) {
        let lead = self.heard.get(&other).and_then(|time| time.checked_signed_diff(now));
        self.leads.extend(lead.map(|lead| (other, lead)));
    }

    /// Whether `other` has yet to reach a `deadline` that has passed here.
    pub fn is_behind(&self, other: GroupId, deadline: Millis, now: Millis) -> bool {
        self.heard.get(&other).is_some_and(|time| *time <= deadline)
            && now <= deadline.saturating_add(MOST_SKEW_MS)
    }
}

impl Context {
    /// Each payer's pledge has come by now. So the time is no earlier than the fill's locks in either
    /// group of a trade, whichever clock is ahead (S5).
    pub fn grant(&mut self, fill: FillId, mut trades: Vec<Trade>, out: &mut Output) {
        let time = self.date_of_grant(&trades);
        trades.iter_mut().for_each(|trade| trade.time = time);
        self.engine.grant(fill, trades, out);
    }

    pub fn date_of_grant(&self, trades: &[Trade]) -> Option<Millis> {
        let payers = trades.iter().map(|trade| self.market(trade.market).paying_group(trade.side));
        payers.map(|payer| self.clocks.after(payer, self.now)).max()
    }

    /// A trade that could not be dated after its payer's lock would settle behind that group's watermark.
    pub fn check_datable(&self, open: &Open) -> Result<(), Reason> {
        let payer = |leg: &Leg| self.market(leg.limit.market).paying_group(leg.limit.side);
        match self.made_here(open).any(|leg| self.clocks.is_far_ahead(payer(leg), self.now)) {
            true => Err(Reason::GroupUnreachable),
            false => Ok(()),
        }
    }
}
