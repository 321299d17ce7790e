//! A broker's side of a client's request for history: it asks one member after another, and takes
//! the answer of any that it has asked.

use super::held::Held;
use super::private::REFUSALS;
use crate::Map;
use crate::admission::passes::cost_of_checks;
use crate::admission::quota::Traffic;
use crate::context::Context;
use crate::history::{WAIT, bytes_of, fetch_cost};
use crate::outbox::Asker;
use crate::outbox::links::Priority;
use crate::shared::Shared;
use crate::wire::PeerMessage;
use harbourline_flow::FairQueue;
use harbourline_types::first_rules::{FIRST_NEW_TOKEN, is_too_new_for};
use harbourline_types::io::SessionId;
use harbourline_types::{
    BrokerMessage, Credentials, Extract, Fetch, GroupId, Micros, PeerId, Reason, SEATS, Seat,
    Select, Verifier, codec,
};
use harbourline_verify::{Proven, reply_to};
use std::collections::{BTreeMap, BTreeSet};

/// Fetches of whole commits or of an account's history that are under way at a time.
const LARGE_AT_ONCE: usize = 64;
/// The longest that a member is waited for, however slow its answers have been.
const LONGEST_WAIT: Micros = 4 * WAIT;
/// The wait for a member that has let a fetch go unanswered, unless nobody else can settle this one.
const BRIEF_WAIT: Micros = WAIT / 20;

/// Whether a fetch waits its turn. Single records do not, since they back the answers to orders.
fn is_large(fetch: &Fetch) -> bool {
    !matches!(fetch.select, Select::Records(_) | Select::Among(_))
}

/// Whether `extracts` are genuine, and begin with what `fetch` asks for. A liar can send any other
/// part of that commit, which a client could not tell from history that is not kept.
fn answers(verifier: &mut Verifier, fetch: &Fetch, extracts: &[Extract]) -> bool {
    let Some(start) = extracts.first().map(|first| first.place(0)) else { return false };
    let (first, rest): (Vec<_>, Vec<_>) = extracts.iter().partition(|it| it.place(0) == start);
    let network = *verifier.genesis().id();
    let verdicts = verifier.verify_each(first.into_iter().cloned().collect()).into_iter();
    let proven: Option<Vec<_>> = verdicts.map(|it| Some(Proven::new(it.ok()?, &network))).collect();
    proven.is_some_and(|proven| reply_to(fetch, &proven).is_some()) && verifier.all_valid(rest)
}

/// About the memory that a fetch takes while it is under way. An empty record is two bytes encoded.
fn size_of_fetch(fetch: &Fetch, credentials: Option<&Credentials>) -> usize {
    let extracts = credentials.iter().flat_map(|shown| &shown.records);
    let records: usize = extracts.map(|extract| size_of_val(&extract.records[..])).sum();
    size_of::<Asked>() + 4 * codec::size(&(fetch, credentials)) + records
}

struct Asked {
    session: SessionId,
    /// What it counts for in [`Fetches::held`].
    bytes: usize,
    client_token: u64,
    fetch: Fetch,
    credentials: Option<Box<Credentials>>,
    /// The member that was asked last.
    member: PeerId,
    tries: usize,
    /// The token that each member has yet to answer.
    awaited: [Option<u64>; SEATS],
    /// The members that have said that they lack it.
    denials: [bool; SEATS],
    /// For each member, how many of those have said that it may keep this.
    referrals: [usize; SEATS],
    /// Those that lack it and are behind. They are not its keepers, but their word denies nothing.
    behind: [bool; SEATS],
    /// How many members have answered in any way.
    heard: usize,
    /// The members that have refused it to this asker.
    refusals: u8,
    /// When it moves on, and the token of the last try.
    deadline: (Micros, u64),
}

/// What it means that no member gave some history (K5).
enum Verdict {
    NotKept,
    /// Only a member that could not be heard may keep it.
    Away,
    Unknown,
}

impl Asked {
    fn unanswered(&self) -> impl Iterator<Item = (PeerId, u64)> {
        let members = Seat::ALL.map(|seat| PeerId::new(self.fetch.group, seat));
        members.into_iter().zip(self.awaited).filter_map(|(member, token)| Some((member, token?)))
    }

    /// Silence, "busy" and nonsense all count alike: that member may be the one keeper, unless two
    /// others, and so an honest one, hold those heights themselves or have heard that it does not.
    fn verdict(&self) -> Verdict {
        let denials = self.denials.iter().filter(|denies| **denies).count();
        let lacks = |seat: usize| {
            self.denials[seat] || self.behind[seat] || self.referrals[seat] + 2 <= denials
        };
        match (denials >= SEATS - 1, (0..SEATS).all(lacks)) {
            (true, true) => Verdict::NotKept,
            (true, false) => Verdict::Away,
            (false, _) => Verdict::Unknown,
        }
    }
}

pub struct Fetches {
    /// By the token of the last try, to which `tries` leads from each that is unanswered.
    asked: BTreeMap<u64, Asked>,
    tries: Map<u64, u64>,
    deadlines: BTreeSet<(Micros, u64)>,
    /// The last token. Each is about the time of its try, so that even a very late answer can be timed.
    tokens: u64,
    /// What each member's last answer took, if that was long and it has not since been given up.
    slow: Map<PeerId, Micros>,
    /// The members that have answered nothing since a whole wait for them ran out.
    mute: BTreeSet<PeerId>,
    /// A line for each group, so that one that is out of reach holds up no other.
    large: FairQueue<(SessionId, GroupId), Asked>,
    held: Held,
}

impl Default for Fetches {
    fn default() -> Fetches {
        Fetches {
            asked: BTreeMap::new(),
            tries: Map::default(),
            deadlines: BTreeSet::new(),
            tokens: 0,
            slow: Map::default(),
            mute: BTreeSet::new(),
            large: FairQueue::new(LARGE_AT_ONCE),
            held: Held::default(),
        }
    }
}

impl Fetches {
    pub fn next_wake(&self) -> Option<Micros> {
        let deadline = self.deadlines.first().map(|(at, _)| *at);
        deadline.into_iter().chain(self.large.next_wake()).min()
    }

    pub fn start(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        session: SessionId,
        client_token: u64,
        (fetch, mut credentials): (Fetch, Option<Box<Credentials>>),
    ) {
        let (now, group) = (cx.now.monotonic, fetch.group);
        if credentials.iter().flat_map(|shown| &shown.request).any(|it| !it.request.within_limits())
        {
            return Self::deny(cx, session, client_token, Reason::BadPass);
        }
        // The session pays what each member will charge this broker.
        let cost = fetch_cost(&fetch) + credentials.as_deref().map_or(0, cost_of_checks);
        if !shared.admission.charge(cx, Asker::Client(session), Traffic::Fetches, cost) {
            return Self::answer(cx, session, client_token, None);
        }
        if cx.genesis.asset(group).is_none() {
            return Self::answer(cx, session, client_token, Some(Vec::new()));
        }
        if let Some(pass) = credentials.as_mut().and_then(|shown| shown.pass.as_mut()) {
            let asked = harbourline_types::Asked::Fetch(&fetch);
            match shared.admission.take_pass(cx, Asker::Client(session), pass, asked) {
                Ok(()) => {}
                Err(Reason::RateLimited) => return Self::answer(cx, session, client_token, None),
                Err(reason) => return Self::deny(cx, session, client_token, reason),
            }
        }
        let bytes = size_of_fetch(&fetch, credentials.as_deref());
        if !self.held.take(session, bytes) {
            return Self::answer(cx, session, client_token, None);
        }
        let seat = match fetch.select {
            Select::Mentions { seat: Some(seat), .. } => Seat::wrapping(seat.index()),
            _ => shared.routing.seat(now, group),
        };
        let member = PeerId::new(group, seat);
        let (tries, denials, referrals, refusals, deadline) = Default::default();
        let asked = Asked {
            session,
            bytes,
            client_token,
            fetch,
            credentials,
            member,
            tries,
            awaited: [None; SEATS],
            denials,
            referrals,
            behind: [false; SEATS],
            heard: 0,
            refusals,
            deadline,
        };
        if !is_large(&asked.fetch) {
            self.ask(cx, asked);
        } else if !self.large.push((session, group), asked) {
            self.held.release(session, bytes);
            Self::answer(cx, session, client_token, None);
        }
    }

    /// `None` says that the broker could not find out.
    fn answer(cx: &mut Context, session: SessionId, token: u64, found: Option<Vec<Extract>>) {
        let fetched = |extracts| BrokerMessage::Fetched { token, extracts };
        cx.outbox.sessions.send(session, found.map_or(BrokerMessage::Busy { token }, fetched));
    }

    fn deny(cx: &mut Context, session: SessionId, token: u64, reason: Reason) {
        cx.outbox.sessions.send(session, BrokerMessage::Denied { token, reason });
    }

    fn ask(&mut self, cx: &mut Context, mut asked: Asked) {
        if !cx.outbox.sessions.is_open(asked.session) {
            return self.end_fetch(cx, asked, None);
        }
        let now = cx.now.monotonic;
        self.tokens = now.max(self.tokens + 1);
        let token = self.tokens;
        let (fetch, credentials) = (asked.fetch.clone(), asked.credentials.clone());
        let message = PeerMessage::Fetch { token: token | FIRST_NEW_TOKEN, fetch, credentials };
        cx.send(asked.member, Priority::Now, &message);
        // What the first member is likely to have is not asked of two at once, since it may be large.
        let is_search =
            matches!(asked.fetch.select, Select::Mentions { .. }) || asked.denials.contains(&true);
        let wait = if is_search && self.mute.contains(&asked.member) { BRIEF_WAIT } else { WAIT };
        (asked.tries, asked.deadline) = (asked.tries + 1, (now + wait, token));
        asked.awaited[asked.member.seat().index()] = Some(token);
        self.hold(asked);
    }

    fn hold(&mut self, asked: Asked) {
        let (_, last) = asked.deadline;
        self.tries.extend(asked.awaited.iter().flatten().map(|token| (*token, last)));
        self.deadlines.insert(asked.deadline);
        self.asked.insert(last, asked);
    }

    fn take(&mut self, last: u64) -> Option<Asked> {
        let asked = self.asked.remove(&last)?;
        asked.awaited.iter().flatten().for_each(|token| _ = self.tries.remove(token));
        self.deadlines.remove(&asked.deadline);
        Some(asked)
    }

    /// Until when an answer may yet come that is worth the wait. A member's slowness holds up no other.
    fn awaits_until(&self, asked: &Asked) -> Option<Micros> {
        let is_last_hope = asked.tries == SEATS && !matches!(asked.verdict(), Verdict::NotKept);
        let due = |(member, token): (PeerId, u64)| {
            let took = self.slow.get(&member).copied().unwrap_or(0);
            let usual = (member == asked.member).then_some(asked.deadline.0);
            is_last_hope.then(|| token + LONGEST_WAIT.min(took + WAIT)).or(usual)
        };
        asked.unanswered().filter_map(due).max()
    }

    fn ask_next(&mut self, cx: &mut Context, mut asked: Asked) {
        if let Some(until) = self.awaits_until(&asked).filter(|until| *until > cx.now.monotonic) {
            return self.hold(Asked { deadline: (until, asked.deadline.1), ..asked });
        }
        let overdue = asked.unanswered().filter(|(_, token)| token + WAIT / 2 < cx.now.monotonic);
        self.mute.extend(overdue.map(|(member, _)| member));
        if asked.tries == SEATS {
            asked.unanswered().for_each(|(member, _)| _ = self.slow.remove(&member));
        }
        if asked.tries == SEATS && asked.heard < SEATS - 1 {
            return self.refuse(cx, asked, Reason::GroupUnreachable);
        }
        if asked.tries == SEATS {
            return match asked.verdict() {
                Verdict::NotKept => self.end_fetch(cx, asked, Some(Vec::new())),
                Verdict::Away => {
                    self.leave_line(cx, &asked, 0);
                    let token = asked.client_token;
                    cx.outbox.sessions.send(asked.session, BrokerMessage::Away { token })
                }
                Verdict::Unknown => self.end_fetch(cx, asked, None),
            };
        }
        let seat = Seat::wrapping(asked.member.seat().index() + 1);
        asked.member = PeerId::new(asked.fetch.group, seat);
        self.ask(cx, asked);
    }

    fn end_fetch(&mut self, cx: &mut Context, asked: Asked, found: Option<Vec<Extract>>) {
        self.leave_line(cx, &asked, found.as_deref().map_or(0, bytes_of));
        let found = found.filter(|extracts| !is_too_new_for(asked.client_token, extracts));
        Self::answer(cx, asked.session, asked.client_token, found);
    }

    fn refuse(&mut self, cx: &mut Context, asked: Asked, reason: Reason) {
        self.leave_line(cx, &asked, 0);
        Self::deny(cx, asked.session, asked.client_token, reason);
    }

    fn leave_line(&mut self, cx: &Context, asked: &Asked, bytes: usize) {
        self.held.release(asked.session, asked.bytes);
        if is_large(&asked.fetch) {
            self.large.finish(cx.now.monotonic, (asked.session, asked.fetch.group), bytes);
        }
    }

    fn answered_by(&mut self, cx: &Context, from: PeerId, token: u64) -> Option<Asked> {
        let token = token & !FIRST_NEW_TOKEN;
        self.mute.remove(&from);
        match cx.now.monotonic.saturating_sub(token) {
            took if took > WAIT / 2 => self.slow.insert(from, took),
            _ => self.slow.remove(&from),
        };
        let last = *self.tries.get(&token)?;
        self.asked.get(&last)?.unanswered().find(|it| *it == (from, token))?;
        let mut asked = self.take(last)?;
        (asked.heard, asked.awaited[from.seat().index()]) = (asked.heard + 1, None);
        Some(asked)
    }

    /// Handles a member's word that the asker may not see what it asked for.
    pub fn refused(&mut self, cx: &mut Context, from: PeerId, token: u64, reason: Reason) {
        let Some(mut asked) = self.answered_by(cx, from, token) else { return };
        asked.refusals += 1;
        if asked.refusals < REFUSALS {
            return self.ask_next(cx, asked);
        }
        self.refuse(cx, asked, reason);
    }

    /// Handles the word of a member that is behind, and lacks that history.
    pub fn behind(&mut self, cx: &mut Context, from: PeerId, token: u64) {
        let Some(mut asked) = self.answered_by(cx, from, token) else { return };
        asked.behind[from.seat().index()] = true;
        self.ask_next(cx, asked);
    }

    /// Handles a member's word that it lacks that history, which `keepers` may have.
    pub fn lacks(&mut self, cx: &mut Context, from: PeerId, token: u64, keepers: [bool; SEATS]) {
        let Some(mut asked) = self.answered_by(cx, from, token) else { return };
        asked.denials[from.seat().index()] = true;
        asked.referrals.iter_mut().zip(keepers).for_each(|(sum, it)| *sum += usize::from(it));
        self.ask_next(cx, asked);
    }

    /// Handles a member's answer: `None` if it is busy, and empty if it lacks that history.
    pub fn fetched(
        &mut self,
        cx: &mut Context,
        verifier: &mut Verifier,
        from: PeerId,
        token: u64,
        found: Option<Vec<Extract>>,
    ) {
        let Some(mut asked) = self.answered_by(cx, from, token) else { return };
        let Some(extracts) = found else { return self.ask_next(cx, asked) };
        if answers(verifier, &asked.fetch, &extracts) {
            self.end_fetch(cx, asked, Some(extracts));
        } else {
            asked.denials[from.seat().index()] = extracts.is_empty();
            self.ask_next(cx, asked);
        }
    }

    /// Starts the fetches whose turn has come, and moves on from members that have not answered.
    pub fn run(&mut self, cx: &mut Context) {
        let now = cx.now.monotonic;
        while let Some(&(at, last)) = self.deadlines.first()
            && at <= now
            && let Some(asked) = self.take(last)
        {
            self.ask_next(cx, asked);
        }
        while let Some(asked) = self.large.start(now) {
            self.ask(cx, asked);
        }
    }
}
