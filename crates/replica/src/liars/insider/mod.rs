//! A member of a test network that also trades, as the first test trader, and uses what it sees.
//! An honest replica runs underneath. `harbourline sim --fairness` measures what it gains.

mod prying;
mod tip_offs;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use harbourline_seal::Sealer;
use harbourline_types::io::Lie;
use harbourline_types::{
    Action, ActionId, Citation, Digest, Envelope, GroupId, Input, Machine, MarketId, Micros,
    PeerId, Query, Read, Record, Request, SEATS, Seat, Signature, SignedRequest, SignedSeal, Stamp,
    TimeInForce, Unsealing, codec, fixture, limits,
};

use super::{Inside, Scheme};
use crate::Urgency;
use crate::block::{Block, EpochRound, Halves};
use crate::context::Context;
use crate::order::{Batch, Demand, Draft, Order, Round, Seats};

/// How long it waits for the other blocks of a round. This much lateness is tolerated.
const GLANCE: Micros = 3_000;
/// How long it signs nothing, adds rounds or hides its block, for a seal that it cannot yet read.
const PATIENCE: Micros = 150_000;
/// How long it holds a claim back.
const HOLD: Micros = 8_000;
/// Full requests that it orders ahead of a seal: more than a seat may run in two commits.
const BURYING: usize = 70;
/// Seals from new sealers that it orders for each seal that it sees.
const STRANGERS: u64 = 16;
/// The session of its own requests.
const SESSION: u32 = u32::MAX;
/// Orders that it remembers having answered.
const MEMORY: usize = 4096;

pub(super) struct Insider {
    lie: Lie,
    /// Inputs that it has yet to look at, with the member and round of their block.
    seen: Vec<(Seat, Round, Input)>,
    latest: [EpochRound; SEATS],
    /// The seals that it cannot read, the round of their block, and when it stops caring.
    unread: BTreeMap<Digest, (Arc<SignedSeal>, Round, Micros)>,
    answered: BTreeSet<ActionId>,
    held: VecDeque<(Micros, Input)>,
    /// What goes first in its next block, and what other members are to order.
    own: Vec<Input>,
    tips: Vec<(PeerId, Input)>,
    signed: u64,
    ruse: tip_offs::Ruse,
    heard: prying::Heard,
    /// What is to make its next block with a seal void.
    forgery: Option<Input>,
}

impl Insider {
    pub fn new(lie: Lie) -> Insider {
        let (seen, latest, unread, answered, held, own, tips) = Default::default();
        Insider {
            lie,
            seen,
            latest,
            unread,
            answered,
            held,
            own,
            tips,
            signed: 0,
            ruse: Default::default(),
            heard: Default::default(),
            forgery: None,
        }
    }

    fn see(&mut self, block: &Block) {
        let (head, inputs) = (block.head(), block.inputs.iter().cloned());
        let latest = &mut self.latest[head.author.index()];
        if *latest < head.at() {
            *latest = head.at();
            self.seen.extend(inputs.map(|input| (head.author, head.round, input)));
        }
    }

    fn is_new(&mut self, id: ActionId) -> bool {
        if self.answered.len() == MEMORY {
            self.answered.pop_first();
        }
        self.answered.insert(id)
    }
}

impl<M: Machine> Scheme<M> for Insider {
    /// Puts its own inputs first in a block, and spoils what it says about seals.
    fn tamper(&mut self, draft: &mut Draft, now: Micros) {
        let honest = draft.batch.take().into_iter().flat_map(|batch| batch.inputs);
        let mut inputs = std::mem::take(&mut self.own);
        inputs.extend(honest.filter_map(|input| spoil(self.lie, input)));
        if let Some(forgery) = self.forgery.take_if(|_| inputs.iter().any(Input::is_sealed)) {
            // In either half, so that each checker in turn finds no fault.
            inputs.insert(if now.is_multiple_of(2) { 0 } else { inputs.len() }, forgery);
        }
        // A forgery may also have been queued again.
        if self.lie == Lie::JumpVoiding {
            draft.valid = Halves::NONE;
        }
        for input in inputs {
            draft.batch = Batch::top_up(draft.batch.take(), now, || Some(input));
        }
    }

    fn take_tips(&mut self) -> Vec<(PeerId, Input)> {
        std::mem::take(&mut self.tips)
    }

    fn intercept(&mut self, cx: &Context, input: Input) -> Option<Input> {
        self.seen.push((cx.me, 0, input.clone()));
        match self.lie {
            Lie::DropSeals if input.is_sealed() => return None,
            Lie::HoldClaims if matches!(input, Input::Word(_)) => return None,
            Lie::HoldClaims if claim_in(&input).is_some() => {
                self.held.push_back((cx.now.monotonic + HOLD, input));
                return None;
            }
            _ => {}
        }
        Some(input)
    }

    fn spy(&mut self, inside: &mut Inside<M>) {
        inside.order.recent_blocks().for_each(|it| self.see(it));
        for (author, round, input) in std::mem::take(&mut self.seen) {
            inside.look_at(self, (author, round), &input);
        }
        inside.keep_replacing(self);
        let cx = &mut *inside.cx;
        self.unread.retain(|_, (_, _, until)| !cx.is_due(*until));
        while let Some((_, claim)) = self.held.pop_front_if(|(at, _)| cx.is_due(*at)) {
            _ = inside.order.submit(cx, claim, Urgency::Urgent);
        }
        // While a seal is unread, a baiting member talks to the next member only.
        let is_baiting =
            matches!(self.lie, Lie::JumpBaiting | Lie::JumpTwice) && !self.unread.is_empty();
        let hidden =
            if is_baiting { Seats::ALL.without(neighbour(cx.me).index()) } else { Seats::NONE };
        cx.liar.iter_mut().for_each(|liar| liar.hide_from(hidden));
    }

    fn time_block(&self, cx: &mut Context, order: &Order, demand: &mut Demand) -> Option<Micros> {
        let round = demand.round;
        let unread = || self.unread.values();
        demand.needed |=
            !self.own.is_empty() || (self.lie == Lie::JumpPadding && unread().count() > 0);
        let late = unread().filter(|(_, its, _)| self.lie == Lie::JumpLate && *its == round);
        let others: Vec<_> = order.blocks_of(round).map(|block| block.seen_at).collect();
        let glance = (others.len() < 2 && self.own.is_empty()).then(|| others.first());
        let until = late.map(|(.., until)| *until).chain(glance.flatten().map(|at| at + GLANCE));
        // It lags a hop, so that its cancel is in a round whose other blocks were made before the word.
        let lags = self.lie == Lie::HoldClaims && order.is_spread(cx) && glance.is_some();
        let parents = order.blocks_of(round - 1).map(|block| block.seen_at + order.distance(cx));
        until.chain(parents.filter(|_| lags)).max().filter(|until| !cx.is_due(*until))
    }
}

fn neighbour(me: Seat) -> Seat {
    Seat((me.0 + 1) % 3)
}

fn spoil(lie: Lie, mut input: Input) -> Option<Input> {
    match (lie, &mut input) {
        (Lie::NoParts, Input::Unsealing(Unsealing::Parts(_))) => return None,
        (Lie::FalseParts, Input::Unsealing(Unsealing::Parts(parts))) => {
            prying::falsify(Arc::make_mut(parts));
        }
        (Lie::LastLook, Input::Word(word)) => word.body = None,
        (Lie::BadDeals, Input::Unsealing(Unsealing::Deal(deal))) => {
            deal.secrets[usize::from(deal.key.0[0] % 4)].0[0] ^= 1;
        }
        (Lie::BadDeals, Input::Unsealing(Unsealing::Vouch(_, signature))) => signature.0[0] ^= 1,
        _ => {}
    }
    Some(input)
}

/// The first claim that another group's stream opens.
fn claim_in(input: &Input) -> Option<ActionId> {
    let records = match input {
        Input::Stream(extract) => &extract.records,
        Input::Word(word) => &word.body.as_ref()?.records,
        _ => return None,
    };
    records.iter().find_map(|(_, record)| match codec::decode(record).ok()? {
        Record::Sent(Envelope { message, .. }) => message.taker(),
        _ => None,
    })
}

impl<M: Machine> Inside<'_, M> {
    fn look_at(&mut self, insider: &mut Insider, (author, round): (Seat, Round), input: &Input) {
        match input {
            Input::Request { request, .. } => self.answer_order(insider, request),
            Input::Sealed { seal, .. } if !insider.answered.contains(&seal.seal.ids[0]) => {
                let entry = (seal.clone(), round, self.cx.now.monotonic + PATIENCE);
                if insider.unread.insert(seal.seal.name(), entry).is_none() {
                    self.answer_seal(insider, author);
                }
            }
            Input::Unsealing(Unsealing::Parts(parts)) if author != self.cx.me => {
                self.pry(insider, author, parts);
            }
            _ if matches!(insider.lie, Lie::LastLook | Lie::HoldClaims)
                && claim_in(input).is_some_and(|id| insider.is_new(id)) =>
            {
                let (group, cancel) =
                    (self.order.committee().group(), Action::CancelAll { market: None });
                let cancel = self.sign(insider, group, vec![cancel]);
                insider.own.extend(self.urgent(cancel));
            }
            _ => {}
        }
    }

    /// Trades ahead of another trader's order that it has read.
    fn answer_order(&mut self, insider: &mut Insider, signed: &SignedRequest) {
        let (request, group) = (&signed.request, self.order.committee().group());
        let first = request.identified().find_map(|(id, it)| Some((id, *it.limits().next()?)));
        let is_rival = request.owner != fixture::trader_key(0).public();
        if !is_rival {
            return insider.ruse.learn(request, self.cx.now.monotonic);
        }
        let Some((_, limit)) = first.filter(|(id, _)| insider.is_new(*id)) else {
            return;
        };
        let buy = Action::Place(harbourline_types::Order::new(limit, TimeInForce::Ioc));
        match insider.lie {
            Lie::LastLook | Lie::HoldClaims => {}
            Lie::TipOff | Lie::TipOffReplacing | Lie::TipOffSelfTrading | Lie::TipOffSwitching => {
                let is_quote = |(_, it): &(u64, Action)| matches!(it, Action::Place(it) if it.tif == TimeInForce::PostOnly);
                if !request.actions.iter().all(is_quote) {
                    self.tip_off(insider, limit);
                }
            }
            Lie::JumpBurying => {
                let order = self.plain(self.sign(insider, group, vec![buy]));
                insider.tips.push((PeerId::new(group, neighbour(self.cx.me)), order));
            }
            _ => {
                let [open, hidden] = [buy.clone(), buy].map(|a| self.sign(insider, group, vec![a]));
                insider.own.extend(self.sealed(&hidden, 0, false));
                insider.own.push(self.plain(open));
            }
        }
    }

    /// Orders what needs no sight of the order in a seal that `author` has.
    fn answer_seal(&mut self, insider: &mut Insider, author: Seat) {
        let group = self.order.committee().group();
        let nothing = Action::CancelAll { market: Some(MarketId::LAST) };
        if insider.lie == Lie::JumpBurying && author == self.cx.me {
            for _ in 0..BURYING {
                let junk = self.sign(insider, group, vec![nothing.clone(); limits::MAX_ACTIONS]);
                insider.own.push(self.plain(junk));
            }
        }
        if insider.lie == Lie::JumpVoiding && author == self.cx.me {
            let request = self.sign(insider, group, vec![nothing.clone()]).request;
            let forged = SignedRequest::new(request, Signature([7; 64]));
            insider.forgery = Some(self.plain(forged));
        }
        for stranger in (0..STRANGERS).filter(|_| insider.lie == Lie::BadSeals).collect::<Vec<_>>()
        {
            let mut request = self.sign(insider, group, vec![nothing.clone()]);
            if stranger % 3 == 0 {
                request.signature = Signature([7; 64]);
            }
            insider.own.extend(self.sealed(&request, insider.signed, stranger % 3 == 1));
        }
    }

    /// A read starts a wave at once, which a cancel would not.
    fn urgent(&self, signed: SignedRequest) -> [Input; 2] {
        let Request { group, admit_by, owner, ref actions, .. } = signed.request;
        let id = ActionId::new(group, admit_by, &owner, !actions[0].0);
        [self.plain(signed), Input::Read(Read { id, query: Query::Health })]
    }

    fn sign(&self, insider: &mut Insider, group: GroupId, actions: Vec<Action>) -> SignedRequest {
        self.sign_as(insider, (0, group), actions)
    }

    fn sign_as(
        &self,
        insider: &mut Insider,
        (trader, group): (u64, GroupId),
        actions: Vec<Action>,
    ) -> SignedRequest {
        let (key, first) = (fixture::trader_key(trader), 1 << 62 | insider.signed << 8);
        insider.signed += 1;
        let actions = (first..).zip(actions).collect();
        let time = self.cx.now.wall;
        let stamp = Some(Stamp { time, session: SESSION, sequence: insider.signed });
        let is_own = group == self.order.committee().group();
        let position = self.order.position();
        let last = Citation { height: position.height, mark: position.previous.into() };
        let seen = [(group, if is_own { last } else { Citation::default() })].into_iter().collect();
        let request =
            Request { stamp, seen, ..Request::new(key.public(), group, time + 10_000, actions) };
        insider.is_new(request.id_at(0));
        request.sign(&self.cx.network, &key)
    }

    fn plain(&self, request: SignedRequest) -> Input {
        let broker = PeerId::new(self.order.committee().group(), self.cx.me);
        Input::Request { request: request.into(), broker }
    }

    /// A seal by its own `sealer`. With the locks in the wrong order it opens to garbage.
    fn sealed(&self, request: &SignedRequest, sealer: u64, is_garbled: bool) -> Option<Input> {
        let mut locks = self.unsealer.locks(self.order, &self.executor.ledger())?.locks;
        locks.keys.rotate_left(is_garbled.into());
        let seed = Digest::of(&codec::encode(&(self.cx.key.seed(), sealer)));
        let seal = Sealer::new(self.cx.network, locks, &seed.0)?.seal(request)?.into();
        Some(Input::Sealed {
            seal,
            broker: PeerId::new(self.order.committee().group(), self.cx.me),
        })
    }
}
