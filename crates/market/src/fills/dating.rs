//! Gives trades their one time, as they are granted (F2).

use crate::context::Context;
use harbourline_types::{FillId, Leg, Open, Output, Reason, Trade};

impl Context {
    /// Each payer's pledge has come by now. So the time is no earlier than the fill's locks in either
    /// group of a trade, whichever clock is ahead (S5).
    pub fn grant(&mut self, fill: FillId, mut trades: Vec<Trade>, out: &mut Output) {
        let payers = trades.iter().map(|trade| self.market(trade.market).paying_group(trade.side));
        let time = payers.map(|payer| self.clocks.after(payer, self.now)).max();
        trades.iter_mut().for_each(|trade| trade.time = time);
        self.engine.grant(fill, trades, out);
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
