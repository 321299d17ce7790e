//! Judges price-time priority from the groups' records alone (O3, M6, M7). It takes it that all
//! clocks agree, and that no order needs a second fill.

use crate::harness::Net;
use harbourline_types::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

struct Offer {
    party: Party,
    limit: Limit,
    receipt: RecordRef,
    /// Where it was answered, and so joined the book.
    answer: Option<RecordRef>,
    /// Where it began to close.
    closed: Option<RecordRef>,
    claims: Vec<(RecordRef, ClaimResult)>,
    reductions: Vec<(Height, Lots)>,
    /// The fills in which it claims.
    own: BTreeSet<FillId>,
}

#[derive(Default)]
struct Fill {
    open: Option<(RecordRef, Arc<Open>)>,
    /// Each maker group's answer, with no trades if it refused.
    answers: BTreeMap<GroupId, (RecordRef, Arc<[Trade]>)>,
    /// Where each group settled it.
    settled: BTreeMap<GroupId, RecordRef>,
    aborted: BTreeMap<GroupId, RecordRef>,
    has_queued: bool,
    would_take: bool,
}

impl Offer {
    /// Whether it has met an order of its owner's, and so is in no cross (O6).
    fn gives_way(&self, at: RecordRef) -> bool {
        let why = [Reason::SelfTrade, Reason::WouldTake].map(ClaimResult::Refused);
        self.claims.iter().any(|(place, result)| *place < at && why.contains(result))
    }
}

impl Fill {
    /// Whether the group of `at` had yet to abort it.
    fn stands_at(&self, at: RecordRef) -> bool {
        self.aborted.get(&at.group).is_none_or(|aborted| *aborted > at)
    }
}

struct Story<'a> {
    net: &'a Net,
    offers: BTreeMap<ActionId, Offer>,
    fills: BTreeMap<FillId, Fill>,
    /// Where each order's own group first escrowed it.
    receipts: BTreeMap<ActionId, RecordRef>,
    /// Where each order's place was kept, and where it was given up (J9).
    places: BTreeMap<ActionId, (MarketId, Vec<RecordRef>)>,
}

/// One leg of a claim, as its maker group answered it.
struct Served<'a> {
    id: FillId,
    fill: &'a Fill,
    leg: &'a Leg,
    opened: RecordRef,
    answered: RecordRef,
    trades: Vec<&'a Trade>,
}

fn priority(offer: &Offer) -> (u64, RecordRef) {
    let Limit { side, price, .. } = offer.limit;
    (if side == Side::Buy { !price } else { price }, offer.receipt)
}

impl<'a> Story<'a> {
    fn of(net: &'a Net) -> Story<'a> {
        let (offers, fills, receipts, places) = Default::default();
        let mut story = Story { net, offers, fills, receipts, places };
        let records = net.groups.iter().flat_map(|group| &group.records);
        records.for_each(|(at, record)| story.read(*at, record));
        story
    }

    fn read(&mut self, at: RecordRef, record: &Record) {
        if let Record::Escrowed(it) = record
            && it.id.group == at.group
        {
            self.receipts.entry(it.id).or_insert(at);
        }
        match record {
            &Record::Escrowed(Escrowed { id, owner, offer: Some(limit), claiming, .. }) => {
                let (party, claims) = (Party { order: id, owner }, Vec::new());
                self.offers.insert(
                    id,
                    Offer {
                        party,
                        limit,
                        receipt: at,
                        answer: (!claiming).then_some(at),
                        closed: None,
                        claims,
                        reductions: Vec::new(),
                        own: BTreeSet::new(),
                    },
                );
            }
            Record::Completed(it) if it.resting > 0 => {
                self.offers.entry(it.id).and_modify(|offer| offer.answer = Some(at));
            }
            Record::Closing { order, .. } | Record::Closed(Closed { order, .. }) => {
                self.offers.entry(*order).and_modify(|it| _ = it.closed.get_or_insert(at));
            }
            Record::Reduced(it) => {
                self.offers
                    .entry(it.order)
                    .and_modify(|offer| offer.reductions.push((at.height, it.released)));
            }
            Record::Claimed(it) => {
                self.fills.entry(it.fill).or_default().has_queued |=
                    it.result == ClaimResult::Queued;
                self.offers.entry(it.offer).and_modify(|offer| offer.claims.push((at, it.result)));
            }
            Record::Filled(it) if it.stage != FillStage::Certified => {
                self.fills.entry(it.terms.fill).or_default().settled.insert(at.group, at);
            }
            Record::Aborted { fill, .. } => {
                self.fills.entry(*fill).or_default().aborted.insert(at.group, at);
            }
            Record::Sent(Envelope { message: Message::Fill(fill, step), .. }) => {
                let (id, fill) = (*fill, self.fills.entry(*fill).or_default());
                let trades = match step {
                    Step::Open(open) => {
                        for leg in &open.legs {
                            self.offers
                                .entry(leg.claimant.order)
                                .and_modify(|it| _ = it.own.insert(id));
                        }
                        return fill.open = fill.open.take().or(Some((at, open.clone())));
                    }
                    Step::Granted(trades) => trades.clone(),
                    Step::Refused(Reason::NotEnoughOffered) => Arc::from([]),
                    Step::Refused(Reason::WouldTake) => return fill.would_take = true,
                    _ => return,
                };
                fill.answers.entry(at.group).or_insert((at, trades));
            }
            Record::Sent(Envelope { message: Message::Place(it), .. }) => {
                self.places.entry(it.order).or_insert((it.market, Vec::new())).1.push(at);
            }
            _ => {}
        }
    }

    fn time(&self, at: RecordRef) -> Millis {
        self.net.groups[at.group.index()].history[at.height as usize - 1].header.header.time
    }

    fn received(&self, it: &Served) -> Millis {
        self.time(self.receipts[&it.leg.claimant.order])
    }

    fn group_of(&self, market: MarketId, side: Side) -> GroupId {
        self.net.genesis.pair(market).paying_group(side)
    }

    /// The legs of all claims but matches, and those that chose their offers when they queued.
    fn served(&self) -> impl Iterator<Item = Served<'_>> {
        let fills =
            self.fills.iter().filter_map(|(id, fill)| Some((*id, fill, fill.open.as_ref()?)));
        let fills =
            fills.filter(|(_, it, (_, open))| open.kind != FillKind::Match && !it.has_queued);
        fills.flat_map(move |(id, fill, (opened, open))| {
            (0..).zip(&open.legs).filter_map(move |(number, leg)| {
                let maker = self.group_of(leg.limit.market, leg.limit.side.opposite());
                let (answered, all) = fill.answers.get(&maker)?;
                let trades = all.iter().filter(|trade| trade.leg == number).collect();
                let opened = self.places.get(&leg.claimant.order).map_or(*opened, |it| it.1[0]);
                Some(Served { id, fill, leg, opened, answered: *answered, trades })
            })
        })
    }

    /// An offer's own claims, each with what it was granted.
    fn own_claims(&self, order: ActionId) -> impl Iterator<Item = (FillId, &Fill, Lots)> {
        self.offers[&order].own.iter().map(move |id| {
            let fill = &self.fills[id];
            let trades = fill.answers.values().flat_map(|(_, trades)| trades.iter());
            let own = trades.filter(|it| it.claimant.order == order);
            (*id, fill, own.map(|trade| trade.lots).sum())
        })
    }

    /// Whether `offer` surely has size left at `at`, after those of its own claims that `count`.
    fn has_rest(&self, offer: &Offer, at: RecordRef, count: impl Fn(&Fill) -> bool) -> bool {
        let lots = |(_, result): &(_, ClaimResult)| match *result {
            ClaimResult::Reserved(lots) => lots,
            ClaimResult::Queued => offer.limit.lots,
            ClaimResult::Refused(_) => 0,
        };
        let claimed: Lots = offer.claims.iter().filter(|(place, _)| *place < at).map(lots).sum();
        let own = self.own_claims(offer.party.order).filter(|(_, fill, _)| count(fill));
        let is_closed = offer.closed.is_some_and(|closed| closed.height <= at.height);
        let cut: Lots = offer.reductions.iter().filter(|it| it.0 <= at.height).map(|it| it.1).sum();
        !is_closed && cut + claimed + own.map(|(.., lots)| lots).sum::<Lots>() < offer.limit.lots
    }

    fn half(&self, market: MarketId, side: Side) -> impl Iterator<Item = &Offer> {
        self.offers.values().filter(move |it| (it.limit.market, it.limit.side) == (market, side))
    }

    /// Whether the last claim of `offer` that was served before `at` left it no right to rest: it is
    /// post-only and met an offer, claims again, or missed an order that has since come to rest (M9).
    fn was_turned_back(&self, offer: &Offer, at: RecordRef) -> bool {
        let is_alone = |fill: &&Fill| fill.open.iter().any(|it| it.1.kind == FillKind::Partial);
        let claims =
            |offer: &Offer| self.own_claims(offer.party.order).map(|it| it.1).filter(is_alone);
        let served = claims(offer).filter_map(|fill| Some(fill.answers.get(&at.group)?.0));
        let Limit { market, side, price, .. } = offer.limit;
        let has_missed = |served: RecordRef| {
            self.half(market, side.opposite()).any(|other| {
                side.accepts(price, other.limit.price)
                    && other.receipt < served
                    && other.answer.is_some_and(|answer| (served..at).contains(&answer))
            })
        };
        let is_to_come = |fill: &Fill| fill.answers.get(&at.group).is_none_or(|it| it.0 > at);
        claims(offer).any(|fill| fill.would_take)
            || claims(offer).skip(1).any(is_to_come)
            || served.filter(|it| *it < at).max().is_some_and(has_missed)
    }

    /// M6: an older order of the claim's side, which could have had an offer that the claim took.
    fn older_rival(&self, it: &Served) -> Option<&Offer> {
        let Limit { market, side, .. } = it.leg.limit;
        let settled = *it.fill.settled.get(&self.group_of(market, side))?;
        let is_earlier = |fill: &Fill| {
            fill.answers.values().any(|(at, _)| *at < it.answered) && fill.stands_at(it.answered)
        };
        let firm =
            || it.trades.iter().filter(|t| !self.offers[&t.offer.order].gives_way(it.answered));
        self.half(market, side).find(|offer| {
            let is_older = match offer.receipt.group == it.opened.group {
                true => offer.receipt < it.opened,
                false => self.time(offer.receipt) < self.time(it.opened),
            };
            let is_unanswered = offer.answer.is_none_or(|at| self.time(at) >= self.time(it.opened));
            // An order that claims again keeps its age (C5, M2).
            is_older
                && self.time(offer.receipt) <= self.received(it)
                && offer.party != it.leg.claimant
                && !offer.gives_way(settled)
                && firm().any(|trade| side.accepts(offer.limit.price, trade.price))
                && self.has_rest(offer, settled, is_earlier)
                && !(is_unanswered && self.was_turned_back(offer, it.answered))
        })
    }

    /// Whether a taker had to wait for `offer`, though that had no answer yet (M7). With no other claim
    /// of its side under way it is large, and with none of another offer's there is no ring or cross.
    fn had_to_wait(&self, it: &Served, offer: &Offer, worst_price: Ticks) -> bool {
        let Limit { market, side, price, .. } = offer.limit;
        let (from, to) = (self.time(offer.receipt), self.time(it.answered));
        let disturbs = |leg: &Leg| {
            leg.limit.market == market
                && leg.claimant != offer.party
                && (leg.limit.side == side || self.offers.contains_key(&leg.claimant.order))
        };
        let was_open = |fill: &Fill| {
            let has_ended = |group| {
                let end = fill.settled.get(&group).or(fill.aborted.get(&group));
                end.is_some_and(|at| self.time(*at) < from)
            };
            fill.open.iter().any(|(at, open)| {
                open.legs.iter().any(disturbs)
                    && self.time(*at) <= to
                    && !(has_ended(at.group)
                        && (open.legs.len() == 1 || has_ended(it.answered.group)))
            })
        };
        let was_kept = |(of, said): &(MarketId, Vec<RecordRef>)| {
            *of == market
                && self.time(said[0]) <= to
                && said[1..].last().is_none_or(|left| self.time(*left) >= from)
        };
        worst_price.abs_diff(price) > price / 1_000
            && from < self.received(it)
            && !self.places.values().any(was_kept)
            && !self.fills.values().any(was_open)
    }

    /// M7: the older offers that are better than what a book claim got.
    fn better_offers(&self, it: &Served) -> impl Iterator<Item = &Offer> {
        let Limit { market, side, price, lots } = it.leg.limit;
        let is_short = it.trades.iter().map(|trade| trade.lots).sum::<Lots>() < lots;
        let is_one_leg = it.fill.open.as_ref().is_some_and(|it| it.1.legs.len() == 1);
        let worst_price = it.trades.last().filter(|_| !is_short).map_or(price, |trade| trade.price);
        let worst = it.trades.last().map(|trade| priority(&self.offers[&trade.offer.order]));
        let is_earlier = |fill: &Fill| {
            fill.open.iter().any(|(at, _)| *at < it.answered) && fill.stands_at(it.answered)
        };
        self.half(market, side.opposite()).filter(|_| it.leg.offers.is_empty()).filter(
            move |offer| {
                let is_partial =
                    || it.fill.open.as_ref().is_some_and(|it| it.1.kind == FillKind::Partial);
                self.time(offer.receipt) < self.time(it.opened)
                    && !(it.leg.post_only && offer.gives_way(it.answered))
                    && side.accepts(price, offer.limit.price)
                    && offer.party.owner != it.leg.claimant.owner
                    && (if is_short {
                        is_partial()
                    } else {
                        is_one_leg && Some(priority(offer)) < worst
                    })
                    && it.trades.iter().all(|trade| trade.offer != offer.party)
                    && self.has_rest(offer, it.answered, is_earlier)
                    && (offer.answer.is_some_and(|answer| answer < it.answered)
                        || self.had_to_wait(it, offer, worst_price))
            },
        )
    }
}

/// Gives the number of legs that it has judged.
pub fn assert_none_passed(net: &Net) -> usize {
    let story = Story::of(net);
    let judge = |it: &Served| {
        let better = story.better_offers(it).next();
        for (side, offer) in [("own", story.older_rival(it)), ("other", better)] {
            let passed = offer.map(|offer| (offer.receipt, offer.limit));
            let (id, at, limit) = (it.id, it.answered, it.leg.limit);
            assert_eq!(passed, None, "{id} for {limit:?} passed on its {side} side, at {at}");
        }
    };
    story.served().inspect(judge).count()
}
