//! Catching up from the other members' checkpoint.

use std::sync::Arc;

use bytes::Bytes;
use harbourline_types::codec::DecodeError;
use harbourline_types::{Committee, Height, Machine, Micros};

use super::transfer::Transfer;
use super::{Checkpoints, Offer};
use crate::context::Context;
use crate::fetch::RETRY;
use crate::message::Body;
use crate::order::{Order, Position};

/// How long one member's offer waits, in case another member's log still reaches back far enough.
const OFFER_WAIT: Micros = 300_000;

/// A transfer that takes longer than this is held up by its line, so a replay goes on beside it.
const REPLAY_WAITS: Micros = 5_000_000;

/// A whole checkpoint from the others.
pub struct Fetched {
    offer: Offer,
    committee: Arc<Committee>,
    chunks: Vec<Bytes>,
    /// False if the member had passed it by the time that it was decoded.
    has_jumped: bool,
}

/// The result of decoding one.
pub struct Restored<M>(Box<Fetched>, Result<M, DecodeError>);

/// Where a member is to go on from.
pub struct Jump<M> {
    pub machine: M,
    pub position: Position,
    pub committee: Arc<Committee>,
}

/// How far this member has come with a checkpoint from the others.
#[derive(Default)]
pub enum Catchup {
    #[default]
    Idle,
    /// One member has offered it, at this time.
    Offered(usize, Micros),
    Fetching(Box<Transfer>),
    Restoring,
    /// The member goes on from it, but signs no block until it is on disk, since votes depend on it (G3).
    Unsaved(Box<Fetched>),
    Saving(Box<Fetched>),
}

impl Catchup {
    pub fn is_under_way(&self) -> bool {
        !matches!(self, Catchup::Idle | Catchup::Offered(..))
    }

    /// Whether the member needs neither offers nor blocks for now.
    pub fn is_busy(&self) -> bool {
        match self {
            Catchup::Fetching(transfer) => transfer.has_sources(),
            _ => matches!(self, Catchup::Restoring),
        }
    }

    /// Whether a replay should leave the processor to it, since it is about to make that needless.
    pub fn is_near(&self, cx: &mut Context) -> bool {
        match self {
            Catchup::Fetching(transfer) => {
                transfer.has_sources() && !cx.is_due(transfer.began_at + REPLAY_WAITS)
            }
            _ => matches!(self, Catchup::Restoring),
        }
    }

    /// Whether the member's state is ahead of all that its disk leads to.
    pub fn is_ahead_of_disk(&self) -> bool {
        matches!(self, Catchup::Unsaved(_) | Catchup::Saving(_))
    }

    /// The member's own checkpoints up to this number are of no use to it.
    pub fn covers(&self) -> u64 {
        match self {
            Catchup::Idle | Catchup::Offered(..) => 0,
            Catchup::Fetching(_) | Catchup::Restoring => u64::MAX,
            Catchup::Unsaved(fetched) | Catchup::Saving(fetched) => fetched.offer.manifest.number(),
        }
    }

    /// Requests on the old link may have been lost, so they are made again.
    pub fn link_up(&mut self, seat: usize) {
        if let Catchup::Fetching(transfer) = self {
            transfer.drop_source(seat);
            transfer.offered_by(seat);
        }
    }

    /// Takes an offer in place of the blocks that were asked for. If this member has that state but
    /// nobody has the certificates that it lacks, gives the height up to which it must do without.
    pub fn on_offer(
        &mut self,
        cx: &mut Context,
        (order, checkpoints, certified): (&Order, &mut Checkpoints, Height),
        from: usize,
        offer: Offer,
    ) -> Option<Height> {
        let now = cx.now.monotonic;
        cx.fetcher.want(from, now + RETRY);
        let position = &offer.manifest.position;
        let ahead = position.is_beyond(order.position());
        let uncertified = certified + 1..=order.position().height;
        if !ahead && !uncertified.contains(&position.height) {
            return None;
        }
        let Some(committee) = offer.verify(order.committee().group(), &mut cx.verifier) else {
            cx.refuse(from);
            return None;
        };
        checkpoints.offers.hear(&cx.mates, from, &offer);
        let (sources, is_trusted) = (cx.others(), checkpoints.offers.is_trusted(&cx.mates, &offer));
        *self = match std::mem::take(self) {
            Catchup::Offered(first, at) if first == from && now < at + OFFER_WAIT => {
                Catchup::Offered(first, at)
            }
            Catchup::Offered(first, at) if now < at + 2 * (OFFER_WAIT + RETRY) && !is_trusted => {
                Catchup::Offered(first, at)
            }
            Catchup::Offered(_, at) if now < at + 2 * (OFFER_WAIT + RETRY) && !ahead => {
                return Some(position.height);
            }
            Catchup::Offered(_, at) if now < at + 2 * (OFFER_WAIT + RETRY) => {
                Catchup::Fetching(Box::new(Transfer::new((offer, now), committee, sources, None)))
            }
            Catchup::Idle | Catchup::Offered(..) => {
                sources.without(from).iter().for_each(|seat| cx.fetcher.want(seat, now));
                Catchup::Offered(from, now)
            }
            Catchup::Fetching(earlier)
                if is_trusted
                    && offer.manifest.number() > earlier.number()
                    && !earlier.has_sources() =>
            {
                Catchup::Fetching(Box::new(Transfer::new(
                    (offer, now),
                    committee,
                    sources,
                    Some(*earlier),
                )))
            }
            Catchup::Fetching(mut transfer) => {
                if offer.manifest.number() == transfer.number() {
                    transfer.offered_by(from);
                }
                Catchup::Fetching(transfer)
            }
            later => later,
        };
        None
    }

    pub fn on_chunk(
        &mut self,
        (from, now): (usize, Micros),
        checkpoint: u64,
        index: u32,
        chunk: Option<Bytes>,
    ) {
        if let Catchup::Fetching(transfer) = self
            && transfer.number() == checkpoint
        {
            transfer.receive((from, now), index, chunk);
        }
    }

    /// Asks for chunks, and decodes them once it has all, unless the member at `position` is past them,
    /// or has since heard of a handover that spoils them.
    pub fn advance<M: Machine>(
        &mut self,
        cx: &mut Context,
        (position, checkpoints): (&Position, &Checkpoints),
        origin: &M::Origin,
    ) {
        let now = cx.now.monotonic;
        let Catchup::Fetching(transfer) = self else { return };
        if !transfer.offer.manifest.position.is_beyond(position)
            || !checkpoints.offers.is_trusted(&cx.mates, &transfer.offer)
        {
            *self = Catchup::Idle;
        } else if let Some(chunks) = transfer.chunks() {
            let (offer, committee) = (transfer.offer.clone(), transfer.committee.clone());
            let origin = origin.clone();
            *self = Catchup::Restoring;
            cx.execute(move || {
                let machine = M::restore(&origin, &chunks);
                Restored(Box::new(Fetched { offer, committee, chunks, has_jumped: false }), machine)
            });
        } else {
            let checkpoint = transfer.number();
            for (seat, index) in transfer.requests(now) {
                cx.send(seat, Body::GetChunk { checkpoint, index });
            }
            match transfer.next_timeout(now) {
                Some(at) => cx.wake_at(at),
                None => cx.fetch_from_all(now + RETRY),
            }
        }
    }

    /// Gives the state to go on from, unless the member at `own` has passed it.
    pub fn on_restored<M>(
        &mut self,
        cx: &mut Context,
        (own, checkpoints): (&Position, &Checkpoints),
        Restored(mut fetched, machine): Restored<M>,
    ) -> Option<Jump<M>> {
        if !checkpoints.offers.is_trusted(&cx.mates, &fetched.offer) {
            *self = Catchup::Idle;
            return None;
        }
        let halt = |error| cx.halt(format!("a certified checkpoint is unreadable: {error}"));
        let (machine, committee) = (machine.map_err(halt).ok()?, fetched.committee.clone());
        let position = fetched.offer.manifest.position.clone();
        fetched.has_jumped = position.is_beyond(own);
        let jump = fetched.has_jumped.then_some(Jump { machine, position, committee });
        *self = Catchup::Unsaved(fetched);
        jump
    }

    /// Writes it to disk. The member must have read all of its log, since this takes that log's place (K2).
    pub fn save(&mut self, cx: &mut Context, order: &mut Order, checkpoints: &mut Checkpoints) {
        *self = match std::mem::take(self) {
            Catchup::Unsaved(mut fetched) => {
                order.find_own_block_in(cx, &fetched.offer.manifest.position, &fetched.committee);
                checkpoints.save_fetched(cx, &fetched.offer, std::mem::take(&mut fetched.chunks));
                Catchup::Saving(fetched)
            }
            other => other,
        };
    }

    /// The checkpoint `number` has reached the disk.
    pub fn on_saved(&mut self, cx: &mut Context, checkpoints: &mut Checkpoints, number: u64) {
        match std::mem::take(self) {
            Catchup::Saving(fetched) if fetched.offer.manifest.number() == number => {
                checkpoints.fetched(cx, fetched.offer, fetched.has_jumped)
            }
            other => *self = other,
        }
    }
}
