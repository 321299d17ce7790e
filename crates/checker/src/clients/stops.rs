//! A bot cancels all while its orders rest, are on their way, or are held up. It then looks, and quotes again.

use super::Signed;
use super::pen::Form;
use super::scene::{OUT_OF_REACH, Offer, Scene, order};
use crate::log::now_ms;
use crate::signing::Signer;
use crate::wire::{Action, Limit, Query, Record, Tif};
use rand::Rng;
use std::thread::{scope, sleep};
use std::time::Duration;

pub const APART: Duration = Duration::from_millis(20);
/// Longer than an Open takes to reach another group.
const LONG_BEFORE: Duration = Duration::from_millis(400);
const REST: Duration = Duration::from_millis(200);

impl Scene<'_> {
    /// Stops in one group after another. Nobody else signs for `bot`.
    pub fn keep_stopping(mut self, bot: &Signer, until_ms: u64) {
        while now_ms() < until_ms {
            self.stop(bot);
            sleep(REST);
        }
    }

    fn stop(&mut self, bot: &Signer) -> Option<()> {
        let (quote, maker) = (self.limit(OUT_OF_REACH), self.trader());
        let (group, session, is_own) = (self.payer(quote), self.rng.random(), self.rng.random());
        let form = || if is_own { Form::of(session) } else { Form::fresh() };
        let (orders, rested) =
            (self.orders(maker, quote)?, self.place(bot, order(quote, Tif::Gtc))?);
        let sign_all = |scene: &Self| -> Vec<Signed> {
            orders.iter().map(|action| scene.sign_as(bot, action.clone(), form())).collect()
        };
        let (mut racing, held) = (sign_all(self), sign_all(self));
        racing.extend(
            [Form::Unstamped, Form::Older].map(|it| self.sign_as(bot, orders[0].clone(), it)),
        );
        racing.push(self.sign(maker, rested.take(1)));
        sleep(if self.rng.random_bool(0.3) { LONG_BEFORE } else { APART });
        let stop = Action::CancelAll { market: None };
        let stop = self.brokers.sign_as(bot.key, bot, group, stop, Form::of(session));
        let requote = || Action::Place(order(quote, Tif::Gtc));
        let eager = self.sign_as(bot, requote(), Form::of(session));
        let lag = Duration::from_millis(self.rng.random_range(0..60));
        // The quote that follows the stop may come well before it.
        let lead = if self.rng.random_bool(0.3) { 3 * APART } else { Duration::ZERO };
        scope(|threads| {
            threads.spawn(|| self.post_all(&racing));
            sleep(lag);
            threads.spawn(|| self.brokers.post(&eager));
            sleep(lead);
            if let Some(Record::Acknowledged { .. } | Record::StopDone { .. }) =
                self.brokers.post(&stop)
            {
                let open = Query::OpenOrders { owner: bot.key, after: None, limit: 100 };
                threads.spawn(|| drop(self.brokers.read(group, open)));
                threads.spawn(|| self.post_all(&held));
                threads.spawn(|| self.act(maker, rested.take(1)));
                sleep(APART);
                self.brokers.post(&self.sign_as(bot, requote(), form()));
            }
        });
        Some(())
    }

    /// One order of each kind that `quote`'s group pays for, with offers to meet. One sweep has its home elsewhere.
    fn orders(&mut self, maker: &Signer, quote: Limit) -> Option<Vec<Action>> {
        let far = self.limit_in(quote.market, quote.side.opposite(), OUT_OF_REACH);
        let offer = self.place(maker, order(Limit { lots: 8, ..far }, Tif::Gtc))?;
        let elsewhere = Limit { lots: 2, ..self.limit(OUT_OF_REACH) };
        let other = self.place(maker, order(elsewhere, Tif::Gtc))?;
        let leg = |offer: Offer| (offer.against(1), vec![offer.id]);
        let crossing = Limit { lots: 1, ..self.limit_in(quote.market, quote.side, -5..-4) };
        Some(vec![
            Action::Place(order(quote, Tif::Gtc)),
            Action::Place(order(crossing, Tif::Ioc)),
            offer.take(1),
            Action::Sweep { legs: vec![leg(offer), leg(other)], fee: None },
            Action::Sweep { legs: vec![leg(other), leg(offer)], fee: None },
        ])
    }
}
