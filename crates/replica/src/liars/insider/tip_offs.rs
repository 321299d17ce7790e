//! The ways in which an insider that has read an order tries to take its own offer back in time.

use harbourline_types::io::Lie;
use harbourline_types::{
    Action, ActionId, Atoms, GroupId, Limit, Machine, Micros, Order, PeerId, Request, Side,
    TimeInForce, fixture,
};

use super::Insider;
use crate::liars::Inside;

/// How often it sends a replacement that is to fail.
const REPLACING_GAP: Micros = 4_000;
/// The trader that funds the one which is to run, and what it sends.
const PURSE: (u64, Atoms) = (7, 500_000);

/// The replacement that it keeps sending, and when it sends the next.
#[derive(Default)]
pub struct Ruse(Option<(ActionId, Order, Micros)>);

impl Ruse {
    /// Its trader tells it of an offer by asking this group to replace that. The size is one that
    /// the trader cannot pay for.
    pub fn learn(&mut self, request: &Request, now: Micros) {
        if let [(_, Action::Place(told @ Order { replaces: Some(offer), .. }))] =
            &request.actions[..]
            && offer.group != request.group
        {
            let limit = Limit { side: told.limit.side.opposite(), ..told.limit };
            self.0 = Some((*offer, Order { limit, ..told.clone() }, now));
        }
    }
}

impl<M: Machine> Inside<'_, M> {
    pub(super) fn keep_replacing(&mut self, insider: &mut Insider) {
        while let Some((offer, order, next)) = &mut insider.ruse.0
            && self.cx.is_due(*next)
        {
            *next = self.cx.now.monotonic + REPLACING_GAP;
            let (group, replacement) = (offer.group, Action::Place(order.clone()));
            self.tip(insider, (0, group), replacement);
        }
    }

    /// Answers an order within `limit`.
    pub(super) fn tip_off(&self, insider: &mut Insider, limit: Limit) {
        let Some(market) = self.cx.verifier.genesis().market(limit.market) else { return };
        let [paying, offering] =
            [limit.side, limit.side.opposite()].map(|it| market.paying_group(it));
        let (signer, action) = match insider.lie {
            Lie::TipOffReplacing => {
                let to = fixture::trader_key(0).public();
                ((PURSE.0, offering), Action::Transfer { to, amount: PURSE.1 })
            }
            Lie::TipOffSelfTrading => {
                let price =
                    if limit.side == Side::Sell { limit.price - 1 } else { limit.price + 1 };
                let past_its_own = Limit { price, ..limit };
                ((0, paying), Action::Place(Order::new(past_its_own, TimeInForce::Ioc)))
            }
            Lie::TipOffSwitching => ((0, offering), Action::CancelAllAfter { after_ms: Some(0) }),
            _ => ((0, offering), Action::CancelAll { market: None }),
        };
        self.tip(insider, signer, action);
        if let Some((offer, order, _)) = insider.ruse.0.take() {
            self.tip(insider, (0, offer.group), Action::Place(order));
        }
    }

    fn tip(&self, insider: &mut Insider, signer @ (_, group): (u64, GroupId), action: Action) {
        let signed = self.sign_as(insider, signer, vec![action]);
        insider.tips.extend(self.urgent(signed).map(|tip| (PeerId::new(group, self.cx.me), tip)));
    }
}
