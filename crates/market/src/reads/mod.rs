//! Certified reads (R3), and the uncertified hints that a peer may take from its own copy.

mod waiting;

use crate::exchange::Exchange;
use crate::offers::{Shelf, Slot};
use crate::tables::Key;
use harbourline_commit::Engine;
use harbourline_types::limits::MAX_PAGE;
use harbourline_types::{
    Account, Action, ActionId, Balance, Fee, FillId, Holding, Joined, MAX_NEWCOMERS, MarketId,
    OrderDetail, Output, Query, Read, Reading, Record, Request, Tag, TimeInForce, Watermark, Which,
};
use serde::Serialize;

/// Commits from one watermark in history to the next.
const WATERMARK_EVERY: harbourline_types::Height = 64;

/// The sizes of a ledger's parts, for status pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    /// Accounts that have acted or been paid.
    pub accounts: u64,
    pub open_orders: u64,
    /// Actions that are over, and whose fate is still known.
    pub remembered_actions: u64,
    pub open_fills: u64,
}

impl Exchange {
    /// Answers a read now. The answer is provisional if it leaves out fills that are `in_doubt`.
    pub(crate) fn read(&mut self, read: &Read, in_doubt: Vec<FillId>, out: &mut Output) {
        let is_too_long = matches!(&read.query, Query::Balances(all) | Query::Holdings(all) if all.len() > MAX_PAGE as usize);
        if read.id.group != self.cx.group || is_too_long {
            return;
        }
        let reading = match &read.query {
            Query::Handovers(known) if known.len() > 2 * self.cx.genesis.most_groups() => return,
            Query::Handovers(known) => self.members.read_handovers(known),
            Query::Header(height) => {
                return self.members.inquiries.ask(read.id, *height, out.time());
            }
            Query::Health => Reading::Health {
                open_fills: self.cx.engine.open_fills() as u64,
                in_doubt: self.cx.engine.in_doubt().into_iter().take(MAX_PAGE as usize).collect(),
                resting_offers: self.offers.len().into(),
            },
            Query::Balances(all) => {
                Reading::Balances(all.iter().map(|a| self.balance(a)).collect())
            }
            Query::Holdings(all) => {
                Reading::Holdings(all.iter().map(|a| self.holding(a)).collect())
            }
            Query::Locks => {
                let committee = self.members.succession.committee(&self.cx.genesis, self.cx.group);
                Reading::Locks(self.sealing.locks(committee).map(|signed| signed.locks.into()))
            }
            Query::Listings => Reading::Listings(self.cx.listings.changed().collect()),
            Query::Newcomer(known) => {
                let unknown =
                    self.cx.listings.admissions.joined.iter().filter(|it| {
                        !known.iter().take(MAX_NEWCOMERS).any(|group| *group == it.group)
                    });
                Reading::Newcomer(unknown.min_by_key(|it| it.group).map(|it| {
                    let lineage = self.members.pinned().lineage(it.group).to_vec();
                    Joined { newcomer: it.clone(), lineage }.into()
                }))
            }
            Query::Fate(id) => Reading::Fate(self.fate(id)),
            Query::OpenOrders { owner, after, limit } => {
                let page = self.orders(owner, &Which::Page { after: *after, limit: *limit });
                let view = |slot| self.offers[slot].view(self.cx.group);
                Reading::OpenOrders(page.into_iter().map(view).collect())
            }
            Query::Keys(owner) => {
                let grants = self.accounts.grants(owner, self.cx.now);
                let live = grants.filter(|grant| !grant.rights.have_expired(self.cx.now));
                Reading::Keys(live.map(|grant| grant.key).collect())
            }
            Query::Grants(owner) => {
                Reading::Grants(self.accounts.grants(owner, self.cx.now).collect())
            }
            Query::ViewingKeys(owner) => Reading::Keys(
                self.accounts
                    .settings_of(owner)
                    .iter()
                    .flat_map(|it| &it.viewers)
                    .map(|it| it.key)
                    .collect(),
            ),
            Query::Orders { owner, which } => Reading::Orders(
                self.orders(owner, which).into_iter().map(|s| self.detail(s)).collect(),
            ),
            Query::Watermark(market) => self.watermark(*market),
            Query::Candles(query) => {
                Reading::Candles(self.feeds.charts(&self.cx, query.market).candles(query))
            }
            Query::Ticker(market) => {
                Reading::Ticker(self.feeds.charts(&self.cx, *market).ticker(self.cx.now).into())
            }
            Query::Book { market, after, levels } => {
                self.feeds.read_book(&self.cx, &mut self.offers, *market, *after, *levels, out)
            }
        };
        let (id, query) = (read.id, Box::new(read.query.clone()));
        out.push_passing(match in_doubt.is_empty() {
            true => Record::Reading { id, query, reading },
            false => Record::Provisional { id, query, reading, in_doubt },
        });
    }

    fn watermark(&mut self, market: Option<MarketId>) -> Reading {
        let before = self.promise_dates(market);
        Reading::Watermark(Watermark { before, leads: self.feeds.leads.of(market) })
    }

    /// Leaves one in history now and then, so that an export needs few whole commits however late it
    /// is made (A11).
    pub(crate) fn keep_watermark(&mut self, out: &mut Output) {
        if out.height().is_multiple_of(WATERMARK_EVERY) && !out.records().is_empty() {
            let id = ActionId { admit_by: 0, group: self.cx.group, tag: Tag([0; 16]) };
            let (query, reading) = (Query::Watermark(None).into(), self.watermark(None));
            out.push(Record::Reading { id, query, reading });
        }
    }

    fn orders(&self, owner: &Account, which: &Which) -> Vec<Slot> {
        let Some(number) = self.accounts.find(owner) else { return Vec::new() };
        let one = match which {
            Which::Page { after, limit } => {
                return self.page(owner, *after, *limit).flatten().collect();
            }
            Which::Id(order) => self.offers.slot_of(order),
            Which::Named { signer, client_id } => {
                let name = self
                    .actions
                    .names
                    .of_order(&Request::namer_of(owner, signer.as_ref()), client_id);
                self.actions.names.open_bearers(name).find_map(|key| self.offers.find(&key))
            }
        };
        one.into_iter()
            .filter(|slot| self.offers[*slot].owner == number && self.is_listed(*slot))
            .collect()
    }

    fn is_listed(&self, slot: Slot) -> bool {
        !self.offers[slot].flags.never_rests() && self.is_live(&self.offers[slot])
    }

    /// A page of an owner's offers, with `None` for each that it passes over.
    fn page(
        &self,
        owner: &Account,
        after: Option<ActionId>,
        limit: u32,
    ) -> impl Iterator<Item = Option<Slot>> {
        let (after, mut room) = (after.as_ref().map(Key::from), MAX_PAGE.min(limit));
        let owned = self.accounts.find(owner).map(|it| self.offers.owned(it, Shelf::OPEN, after));
        owned.into_iter().flatten().map_while(move |(_, slot)| {
            let listed = (room > 0).then(|| self.is_listed(slot).then_some(slot))?;
            room -= u32::from(listed.is_some());
            Some(listed)
        })
    }

    fn detail(&self, slot: Slot) -> OrderDetail {
        let offer = &self.offers[slot];
        OrderDetail {
            open: offer.view(self.cx.group),
            post_only: offer.flags.is_post_only(),
            // As it was signed, since an edit that keeps it must be the same in each try.
            fee: (offer.activity().fee)
                .map(|fee| Fee { ppm: fee.ppm + offer.activity().waived_ppm, ..fee }),
            placed_at: (offer.escrowed_at - u64::from(offer.ahead_ms)).min(self.cx.now),
            counted: offer.activity().counted,
            client_id: (self.actions.names.heirs.of(&offer.key))
                .or_else(|| self.actions.names.open.of(&offer.key))
                .and_then(|named| named.text.parse().ok()),
        }
    }

    /// An account's holdings, as of the last commit.
    pub fn balance(&self, account: &Account) -> Balance {
        self.accounts.balance(account)
    }

    /// The same, with the account's tally (S4).
    pub fn holding(&self, account: &Account) -> Holding {
        self.accounts.holding(account)
    }

    /// This group's replacements under way, and the other groups' handovers.
    pub fn members(&self) -> &crate::Members {
        &self.members
    }

    /// The fills that this group has had to appeal, ascending.
    pub fn fills_in_doubt(&self) -> Vec<FillId> {
        self.cx.engine.in_doubt()
    }

    /// How many prices this group's half of a known market lists.
    pub fn levels(&self, market: MarketId) -> usize {
        self.offers.depth(market).level_count()
    }

    /// The streams and fills of this group.
    pub fn engine(&self) -> &Engine {
        &self.cx.engine
    }

    /// Whether `request` would probably go on to wait for another group.
    pub fn would_claim(&self, request: &Request) -> bool {
        request.actions.iter().any(|(_, action)| match action {
            Action::Place(order) => match order.tif {
                TimeInForce::Gtc | TimeInForce::PostOnly => self.seems_to_take(&order.limit),
                TimeInForce::Ioc | TimeInForce::Fok => true,
            },
            other => matches!(other, Action::Take { .. } | Action::Sweep { .. }),
        })
    }

    /// Takes time in proportion to the fills in flight.
    pub fn counts(&self) -> Counts {
        Counts {
            accounts: self.accounts.len().into(),
            open_orders: self.offers.len().into(),
            remembered_actions: self.actions.remembered(),
            open_fills: self.cx.engine.open_fills() as u64,
        }
    }

    /// The rows of the tables that make up most of a checkpoint.
    pub fn rows(&self) -> u64 {
        let Counts { accounts, open_orders, remembered_actions, open_fills, .. } = self.counts();
        accounts + open_orders + remembered_actions + open_fills + self.actions.names.held()
    }
}
