//! Gathers signatures on executed commits' headers (R1).

mod history;
mod words;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use harbourline_types::{
    CertifiedCommit, Committee, Digest, Header, Height, Micros, SEATS, Seat, Signature,
    SignatureBatch, Signatures, SignedHeader, StoredCommit,
};

use crate::context::Context;
use crate::execute::Applied;
use crate::message::{Endorsement, MAX_ENTRIES};
use crate::order::{Commit, Order, Seats};
use crate::{Certified, Disagreement};

/// Executed commits that may lack a certificate. At this bound the member stops ordering.
const MAX_OPEN: usize = 1024;
/// Certificates from one member that may wait for their commits.
const MAX_OFFERED: usize = 3 * MAX_ENTRIES;
/// A member whose signatures are this many heights behind is withholding them.
const WITHHELD_HEIGHTS: Height = 8;
/// Certificates kept in memory for members that missed them.
const RECENT: usize = 512;

/// A commit that has been applied to the machine.
struct Executed {
    header: Header,
    /// What members sign.
    message: Vec<u8>,
    committee: Arc<Committee>,
    applied: Applied,
    at: Micros,
}

struct Open {
    commit: Executed,
    signatures: [Option<Signature>; SEATS],
    /// Members that signed some other header at this height, or sent a certificate for one.
    dissent: Seats,
}

impl Open {
    fn items(&self) -> usize {
        self.commit.applied.encoded.len() + self.commit.applied.commit.inputs.len()
    }

    fn quorum(&self) -> Option<Signatures> {
        let mut signed =
            Seat::ALL.into_iter().filter_map(|seat| Some((seat, self.signatures[seat.index()]?)));
        Some([signed.next()?, signed.next()?, signed.next()?])
    }
}

#[derive(Default)]
pub struct Certifier {
    certified: Height,
    /// The commits after `certified`.
    open: VecDeque<Open>,
    /// Each member's signatures that are not yet checked, mostly because they came before the commit.
    unchecked: [BTreeMap<Height, Signature>; SEATS],
    /// The certificates from each member, to be tried once the blocks that came with them are executed.
    offered: [BTreeMap<Height, Signatures>; SEATS],
    /// This member's signatures that have yet to be sent.
    unsent: Vec<Endorsement>,
    recent: VecDeque<(Height, Signatures)>,
    /// Their records and inputs, and the bound on those.
    open_items: usize,
    max_items: usize,
    /// The last height for which each member has sent a signature that was not shown to be bad.
    endorsed: [Height; SEATS],
    /// The last header in this member's history, until its ledger has made the same (K10).
    last_kept: Option<Header>,
    pub gives_words: bool,
}

impl Certifier {
    /// `block_bytes` sets the bound on open commits, at the output of some twenty full blocks.
    pub fn new(block_bytes: usize, last_kept: Option<Header>) -> Certifier {
        Certifier { max_items: block_bytes / 2, last_kept, ..Certifier::default() }
    }

    pub fn certified(&self) -> Height {
        self.certified
    }

    /// The header that is to be certified next, once it is executed.
    pub fn next_header(&self) -> Option<&Header> {
        self.open.front().map(|open| &open.commit.header)
    }

    /// Those who are to sign it.
    pub fn next_committee(&self) -> Option<&Arc<Committee>> {
        self.open.front().map(|open| &open.commit.committee)
    }

    /// The seat has a new holder, who is not to answer for the last one's signatures.
    pub fn forget(&mut self, seat: usize) {
        self.unchecked[seat].clear();
        self.offered[seat].clear();
        self.open.iter_mut().for_each(|open| open.dissent = open.dissent.without(seat));
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// When the oldest commit without a certificate was executed.
    pub fn waiting_since(&self) -> Option<Micros> {
        self.open.front().map(|open| open.commit.at)
    }

    pub fn is_full(&self) -> bool {
        let is_large = self.open.len() > 1 && self.open_items >= self.max_items;
        self.open.len() >= MAX_OPEN || (is_large && !self.is_near_end_of_history())
    }

    /// Members whose signatures have stopped coming.
    pub fn withholding(&self) -> Seats {
        (0..SEATS).filter(|&seat| self.endorsed[seat] + WITHHELD_HEIGHTS < self.certified).collect()
    }

    /// Nobody owes a signature for the heights so far.
    pub fn forgive(&mut self) {
        self.endorsed = [self.certified; SEATS];
    }

    /// Gives up on the heights up to `height`, which a checkpoint covers.
    pub fn skip_to(&mut self, height: Height) {
        if height > self.certified {
            self.certified = height;
            self.open.retain(|open| open.commit.header.height > height);
            self.open_items = self.open.iter().map(Open::items).sum();
            self.recent.clear();
        }
    }

    /// Puts a commit's records under `header`, and gives that header's digest.
    pub fn push(
        &mut self,
        cx: &Context,
        (header, committee): (Header, Arc<Committee>),
        applied: Applied,
    ) -> Digest {
        let message = header.message(&cx.network);
        let digest = Digest::of(&message);
        let commit = Executed { header, message, committee, applied, at: cx.now.monotonic };
        let open = Open { commit, signatures: [None; SEATS], dissent: Seats::NONE };
        self.open_items += open.items();
        self.open.push_back(open);
        digest
    }

    /// Signs the open headers that need this member's signature. It signs no other, since a liar and a key
    /// that has retired since would make a certificate of it (R5).
    ///
    /// The signatures need no sync of their own: a commit rests on three votes, and each was on its
    /// author's disk, with its ancestors, before anyone counted it (G3).
    pub fn endorse(&mut self, cx: &mut Context) {
        for open in &mut self.open {
            let (me, commit) = (cx.me, &open.commit);
            let needed = open.signatures[me.index()].is_none() && open.quorum().is_none();
            if !needed || commit.committee.key(me) != Some(cx.key.public()) {
                continue;
            }
            let signature = *open.signatures[me.index()].insert(cx.key.sign(&commit.message));
            self.unsent.push((commit.header.height, signature));
            if self.gives_words {
                words::give(cx, (commit.header, signature), &commit.committee, &commit.applied);
            }
        }
    }

    pub fn take_unsent(&mut self) -> Vec<Endorsement> {
        std::mem::take(&mut self.unsent)
    }

    /// Keeps a certificate that `from` has sent. The highest gives way, since it waits for all the others.
    pub fn offer(&mut self, from: usize, height: Height, signatures: Signatures) {
        let offered = &mut self.offered[from];
        if height > self.certified {
            offered.insert(height, signatures);
        }
        if offered.len() > MAX_OFFERED {
            offered.pop_last();
        }
    }

    /// The height up to which `seat` need send no certificate. Those that wait for their commits count.
    pub fn given_by(&self, seat: usize) -> Height {
        let has = |height: &Height| {
            self.offered[seat].contains_key(height)
                || self.index(*height).is_some_and(|at| self.open[at].quorum().is_some())
        };
        (self.certified + 1..).take_while(has).last().unwrap_or(self.certified)
    }

    /// Tries the certificates that others have sent. Those for later heights are kept only if there
    /// is `more_to_execute`. A member that rests checks them together.
    pub fn try_offered(&mut self, cx: &mut Context, order: &Order, more_to_execute: bool) {
        let keep_above = if more_to_execute { order.position().height } else { Height::MAX };
        let mut ready = Vec::new();
        for (from, offered) in self.offered.iter_mut().enumerate() {
            let due = offered.extract_if(..=keep_above, |_, _| true);
            ready.extend(due.map(|(height, signatures)| (from, height, signatures)));
        }
        ready.sort_by_key(|(_, height, _)| *height);
        let all = ready.iter().map(|(_, height, signatures)| (*height, signatures));
        let are_valid = order.is_resting(cx) && self.are_valid(all);
        for (from, height, signatures) in ready {
            if !cx.is_ignored(from)
                && self.lacks(height)
                && !self.adopt(height, &signatures, are_valid)
            {
                cx.refuse(from);
                let open = self.index(height).map(|index| &mut self.open[index]);
                open.into_iter().for_each(|open| open.dissent = open.dissent.with(from));
            }
        }
    }

    /// This member's signatures on open headers above `height`.
    pub fn endorsements(&self, me: Seat, height: Height) -> Vec<Endorsement> {
        let own = |open: &Open| Some((open.commit.header.height, open.signatures[me.index()]?));
        self.open
            .iter()
            .filter_map(own)
            .filter(|(own, _)| *own > height)
            .take(MAX_ENTRIES)
            .collect()
    }

    pub fn receive(&mut self, from: usize, endorsements: Vec<Endorsement>) {
        let unchecked = &mut self.unchecked[from];
        unchecked.extend(endorsements.into_iter().take(MAX_ENTRIES));
        while unchecked.len() > MAX_OPEN {
            unchecked.pop_last();
        }
    }

    fn index(&self, height: Height) -> Option<usize> {
        usize::try_from(height.checked_sub(self.certified + 1)?)
            .ok()
            .filter(|index| *index < self.open.len())
    }

    /// Whether `height` is executed and short of a quorum.
    fn lacks(&self, height: Height) -> bool {
        self.index(height).is_some_and(|index| self.open[index].quorum().is_none())
    }

    /// Whether each of `certificates` that an open header lacks is valid. They are checked together.
    fn are_valid<'a>(&self, certificates: impl Iterator<Item = (Height, &'a Signatures)>) -> bool {
        let mut batch = SignatureBatch::default();
        for (height, signatures) in certificates {
            let open = self.index(height).map(|index| &self.open[index]);
            let Some(Open { commit, .. }) = open.filter(|open| open.quorum().is_none()) else {
                continue;
            };
            let Some(signers) = commit.committee.signers(signatures) else { return false };
            signers
                .into_iter()
                .for_each(|(key, signature)| batch.push(key, &commit.message, signature));
        }
        batch.verify()
    }

    /// Takes a whole certificate for an open header. One that has been checked, or comes from this
    /// member's own log, is `trusted`.
    pub fn adopt(&mut self, height: Height, signatures: &Signatures, trusted: bool) -> bool {
        let Some(index) = self.index(height) else { return false };
        if !self.lacks(height) {
            return true;
        }
        let valid = self.open[index].commit.committee.signers(signatures).is_some()
            && (trusted || self.are_valid([(height, signatures)].into_iter()));
        for (seat, signature) in signatures.iter().filter(|_| valid) {
            self.open[index].signatures[seat.index()] = Some(*signature);
        }
        valid
    }

    /// The next commit, if it has its quorum, and when it was executed. Checks no more signatures
    /// than that takes.
    pub fn pop(&mut self) -> Option<(Certified, Micros)> {
        let open = self.open.front_mut()?;
        let height = open.commit.header.height;
        for (seat, unchecked) in self.unchecked.iter_mut().enumerate() {
            while let Some(first) = unchecked.first_entry().filter(|first| *first.key() <= height) {
                let (signed, signature) = first.remove_entry();
                self.endorsed[seat] = self.endorsed[seat].max(signed);
                if signed < height || open.signatures[seat].is_some() || open.quorum().is_some() {
                    continue;
                }
                if open.commit.committee.members()[seat]
                    .key
                    .verify(&open.commit.message, &signature)
                {
                    open.signatures[seat] = Some(signature);
                } else {
                    open.dissent = open.dissent.with(seat);
                    self.endorsed[seat] = 0;
                }
            }
        }
        let signatures = open.quorum()?;
        self.open_items -= open.items();
        let Executed { header, committee, applied, at, .. } = self.open.pop_front()?.commit;
        let Applied { commit: Commit { inputs, .. }, records, encoded, tree, .. } = applied;
        self.certified = height;
        if self.recent.len() == RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back((height, signatures));
        let header =
            Arc::new(SignedHeader { header, signatures, lineage: committee.lineage().to_vec() });
        let commit =
            Arc::new(CertifiedCommit { stored: StoredCommit { header, records: encoded }, tree });
        Some((Certified { commit, records, inputs }, at))
    }

    /// R6: of two members that contradict this one's next header, one is honest. So some ledger has
    /// gone wrong, though only three show whose.
    pub fn disagreement(&self) -> Option<Disagreement> {
        let open = self.open.front().filter(|open| open.dissent.count() >= 2)?;
        let seats = open.dissent.iter().map(Seat::wrapping).collect();
        Some(Disagreement { height: open.commit.header.height, seats })
    }

    /// The certificates above `height`, unless memory no longer has them all.
    pub fn recent_after(
        &self,
        height: Height,
    ) -> Option<impl Iterator<Item = &(Height, Signatures)>> {
        let covered = height >= self.certified - self.recent.len() as u64;
        covered.then(|| self.recent.iter().filter(move |(recent, _)| *recent > height))
    }
}
