//! Tells a repeat of a command from another action under its client id (O9).
//!
//! A ledger compares signed actions. Some commands take part of theirs from the clock, or from an
//! order that their first try has since ended. For those, its word that two differ proves nothing.

use harbourline_client::{Answer, Client, Delay, Edit, Error, Options, Trader, Unserved};
use harbourline_types::{
    Action, ActionId, Genesis, GroupId, Limit, Order, Record, Side, TimeInForce,
};
use tokio::task::JoinSet;

/// What a command would sign if it took all that was not typed from this action, which has that id. `None` if it can
/// sign nothing of that kind.
pub type Rebuild<'a> = &'a dyn Fn(ActionId, &Action) -> Option<Action>;

/// One run of a command.
pub struct Try<'a> {
    pub client: &'a Client,
    pub trader: Trader,
    pub options: Options,
}

impl Try<'_> {
    /// `rebuild` is for an action that a first try may have signed otherwise.
    pub async fn send(
        &self,
        action: Action,
        rebuild: Option<Rebuild<'_>>,
    ) -> Result<Answer, Error> {
        match (self.client.act(&self.trader, action, self.options).await, rebuild) {
            (Err(Error::ClientIdUsed { first, answer }), Some(rebuild)) => {
                self.judge(first, answer, rebuild).await
            }
            (result, _) => result,
        }
    }

    /// For a command that has nothing left to sign: asks each of `groups` what holds the client id.
    /// `None` if nothing does.
    pub async fn recall(
        &self,
        groups: impl IntoIterator<Item = GroupId>,
        rebuild: Rebuild<'_>,
    ) -> Option<Result<Answer, Error>> {
        let mut asked = JoinSet::new();
        for action in groups.into_iter().filter_map(|it| expired_order(self.client.genesis(), it)) {
            let (client, trader, options) =
                (self.client.clone(), self.trader.clone(), self.options);
            asked.spawn(async move { client.act(&trader, action, options).await });
        }
        let (mut unknown, mut other) = (None, None);
        while let Some(joined) = asked.join_next().await {
            let result = match joined.unwrap_or(Err(Error::Closed)) {
                Err(Error::Refused { .. }) => continue,
                Err(Error::ClientIdUsed { first, answer }) => {
                    self.judge(first, answer, rebuild).await
                }
                result => result,
            };
            match result {
                Ok(_) => return Some(result),
                Err(Error::ClientIdUsed { .. }) => other = Some(result),
                Err(_) => unknown = Some(result),
            }
        }
        unknown.or(other)
    }

    /// Whether any action in `group` holds the client id that `asked` would take. Orders have their
    /// own, and a transfer of nothing finds any other.
    pub async fn is_held(&self, group: GroupId, asked: &Action) -> Result<bool, Error> {
        let question = match asked.is_order() {
            true => expired_order(self.client.genesis(), group),
            false => Some(Action::Transfer { to: self.trader.account(), amount: 0 }),
        };
        let Some(action) = question else { return Ok(false) };
        let Options { client_id, first_tried, .. } = self.options;
        let options = Options { client_id, first_tried, ..Options::in_group(group) };
        match self.client.act(&self.trader, action, options).await {
            Err(Error::Refused { .. }) => Ok(false),
            Ok(_) | Err(Error::ClientIdUsed { .. }) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// The answer to `first`, if that was this command. `used` is the ledger's word that it holds the id.
    async fn judge(
        &self,
        first: ActionId,
        used: Box<Answer>,
        rebuild: Rebuild<'_>,
    ) -> Result<Answer, Error> {
        let Record::Duplicate(duplicate) = &used.record else { return Err(Error::Nonsense) };
        let holder = self.client.holding_duplicate(&used);
        let found = holder.first_answer(first, duplicate.fate.clone()).await;
        let different = Err(Error::ClientIdUsed { first, answer: used });
        let signed = match &found {
            Ok(answer) => answer.facts.signed.as_ref(),
            Err(Error::Refused { answer, .. }) => answer.facts.signed.as_ref(),
            Err(_) => None,
        };
        if let Some(action) = signed.map(|signed| &signed.action) {
            return match rebuild(first, action).filter(|it| it == action) {
                // Its size is the first try's, so the ledger must say whether that kept the old one too.
                Some(edit) if self.options.kept_size => {
                    self.client.act(&self.trader, edit, self.options).await
                }
                Some(_) => found,
                None => different,
            };
        }
        // History lacks its request. If it is open, the ledger has its terms, and can compare again.
        let open = self.client.order_detail(self.trader.account(), first).await;
        let Ok(Some(open)) = open else {
            return Err(match found {
                Ok(_) | Err(Error::Unserved(Unserved::NoSuchHistory)) => {
                    Error::Delayed { id: first, delay: Delay::Pruned }
                }
                Err(delayed @ Error::Delayed { .. }) => delayed,
                Err(_) => Error::Unresolved(first),
            });
        };
        let as_it_is = Edit::default().of(&open);
        let Some(action) = rebuild(first, &Action::Place(as_it_is.clone())) else {
            return different;
        };
        // Its size may have been reduced since. If this try takes that size over, a mismatch shows nothing.
        let larger = Edit { price: None, lots: Some(as_it_is.limit.lots.saturating_add(1)) };
        let takes_size =
            rebuild(first, &Action::Place(larger.to(first, as_it_is))).as_ref() != Some(&action);
        let may_be_it = takes_size && action.limits().all(|it| it.price == open.open.limit.price);
        match self.client.act(&self.trader, action, self.options).await {
            Err(Error::ClientIdUsed { .. }) if may_be_it => {
                Err(Error::Delayed { id: first, delay: Delay::Pruned })
            }
            result => result,
        }
    }
}

/// An order for `group` that is refused if its client id is free, and so leaves that free.
fn expired_order(genesis: &Genesis, group: GroupId) -> Option<Action> {
    let (market, side) = genesis.named_markets().into_iter().find_map(|market| {
        let side = [Side::Buy, Side::Sell]
            .into_iter()
            .find(|it| genesis.pair(market).paying_group(*it) == group);
        Some((market, side?))
    })?;
    let order = Order::new(Limit { market, side, price: 1, lots: 1 }, TimeInForce::PostOnly);
    Some(Action::Place(Order { expires_at: Some(1), ..order }))
}
