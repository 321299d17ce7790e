//! A member's side of a request for history. Commits are read from disk and searched in the
//! background, so that trading does not wait.

use crate::Map;
use crate::admission::Admission;
use crate::admission::quota::Traffic;
use crate::context::Context;
use crate::history::lately_read::LatelyRead;
use crate::history::record_cache::RecordCache;
use crate::history::{WAIT, bytes_of, fetch_cost};
use crate::outbox::Asker;
use crate::outbox::links::Priority;
use crate::wire::PeerMessage;
use harbourline_flow::FairQueue;
use harbourline_types::first_rules::is_too_new_for;
use harbourline_types::io::{DiskOp, Effect};
use harbourline_types::{
    Account, ActionId, Bytes, CertifiedCommit, Depth, Extract, Fetch, Header, Height, MarketId,
    Mention, Micros, PeerId, Reason, Record, RecordRef, Select, Sight, StoredCommit, codec, limits,
};
use std::collections::BTreeSet;

/// An answer is closed once it passes this size.
const ANSWER_BYTES: u32 = 2 << 20;
/// Commits of an account's history, or of a market's deltas, in one answer.
const MAX_CHAIN_COMMITS: u32 = 200;
/// The most commits read at once for an account that is in nearly all of them.
const MAX_SPAN: u64 = 32;
/// Searches that run at a time. They share a thread with checkpoints.
const AT_ONCE: usize = 8;
/// A search ends after this long with what it has, so that its broker is still waiting.
const TIME_ALLOWED: Micros = WAIT / 2;

/// A request that is being served.
struct Search {
    asker: PeerId,
    token: u64,
    /// Where it began.
    height: Height,
    select: Select,
    sight: Sight,
    /// Whether it names a record that the asker may not see.
    is_denied: bool,
    attempt: Attempt,
    /// The owners of the first such record.
    owners: Vec<Account>,
    deadline: Micros,
    found: Vec<Extract>,
    /// The height to look at next, if any.
    next: Option<Height>,
    /// How many commits to read, ending at that height. It grows while they are of use.
    span: u64,
    bytes_read: usize,
    /// A commit that it has read, and that the next searches may want.
    to_keep: Option<Box<CertifiedCommit>>,
}

/// A background job's result.
pub struct Searched(Search);

/// A search that has found nothing, and has yet to be answered.
pub struct Fruitless {
    pub asker: PeerId,
    pub token: u64,
    pub height: Height,
    /// Whether it was of all commits from that height up.
    pub is_upward: bool,
}

/// A fetch of records that are not its key's own. It is served if one of `owners` has granted that key.
pub struct Foreign {
    pub asker: PeerId,
    pub token: u64,
    pub fetch: Fetch,
    pub sight: Sight,
    pub leave: harbourline_types::Leave,
    pub owners: Vec<Account>,
}

pub struct Searches {
    pub fruitless: Vec<Fruitless>,
    pub foreign: Vec<Foreign>,
    queue: FairQueue<PeerId, Search>,
    reading: Map<u64, Search>,
    lately_read: LatelyRead,
    tokens: u64,
    /// Whether this member was, at its last turn.
    is_caught_up: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    /// The gate still holds the fetch and will answer it, so finding nothing is not told.
    Early,
    Last,
}

impl Default for Searches {
    fn default() -> Searches {
        Searches {
            fruitless: Vec::new(),
            foreign: Vec::new(),
            queue: FairQueue::new(AT_ONCE),
            reading: Map::default(),
            lately_read: LatelyRead::default(),
            tokens: 0,
            is_caught_up: false,
        }
    }
}

impl Searches {
    pub fn next_wake(&self) -> Option<Micros> {
        self.queue.next_wake()
    }

    pub fn serve(
        &mut self,
        cx: &mut Context,
        admission: &mut Admission,
        cache: &RecordCache,
        (asker, token): (PeerId, u64),
        fetch: Fetch,
        (sight, attempt): (Sight, Attempt),
    ) {
        if fetch.group != cx.group()
            || !admission.charge(cx, Asker::Peer(asker), Traffic::Fetches, fetch_cost(&fetch))
        {
            return say_busy(cx, asker, token);
        }
        let mut search = Search {
            asker,
            token,
            height: fetch.height,
            select: fetch.select,
            sight,
            is_denied: false,
            attempt,
            owners: Vec::new(),
            deadline: cx.now.monotonic + TIME_ALLOWED,
            found: Vec::new(),
            next: Some(fetch.height),
            span: 1,
            bytes_read: 0,
            to_keep: None,
        };
        if let Select::Records(_) | Select::Among(_) = search.select
            && let Some(commit) = cache.commit(fetch.group, fetch.height)
        {
            search.take_from(&commit);
            // There a repeat is answered by a bare pointer, and this spares its client two more trips.
            if let Some(found) = search.found.pop_if(|_| cx.genesis.guards_accounts()) {
                search.found = cache.with_references(&found);
            }
            return self.conclude(cx, search);
        }
        if !self.queue.push(asker, search) {
            say_busy(cx, asker, token);
        }
    }

    /// Starts the searches whose turn has come.
    pub fn run(&mut self, cx: &mut Context, is_caught_up: bool) {
        self.is_caught_up = is_caught_up;
        self.lately_read.expire(cx.now.monotonic);
        while let Some(mut search) = self.queue.start(cx.now.monotonic) {
            if let Select::Records(_) | Select::Among(_) = search.select
                && let Some(commit) = self.lately_read.get(search.height)
            {
                search.take_from(commit);
            }
            self.history_searched(cx, Searched(search));
        }
    }

    fn read_history(&mut self, cx: &mut Context, search: Search, height: Height) {
        let span = search.span.min(height).max(1);
        let (from, commits) = match search.select {
            Select::Commits(commits) => (height, commits.min(limits::MAX_PAGE)),
            Select::Mentions { .. } => (height, 1),
            _ => (height - (span - 1), span as u32),
        };
        self.tokens += 1;
        let (token, bytes) = (self.tokens, ANSWER_BYTES);
        cx.effects.push(Effect::Disk(match search.select {
            Select::Mentions { mention, .. } => {
                DiskOp::ReadMentions { token, mention, from, bytes }
            }
            _ => DiskOp::ReadHistory { token, from, commits, bytes },
        }));
        self.reading.insert(token, search);
    }

    pub fn history_read(&mut self, cx: &mut Context, token: u64, commits: Vec<Bytes>) {
        if let Some(search) = self.reading.remove(&token) {
            cx.effects.push(Effect::Job(Box::new(move || Box::new(search.run(&commits)))));
        }
    }

    /// The disk cannot go on, so the search ends as one that has run out of time.
    pub fn history_busy(&mut self, cx: &mut Context, token: u64) {
        if let Some(search) = self.reading.remove(&token) {
            self.history_searched(cx, Searched(Search { deadline: 0, ..search }));
        }
    }

    pub fn history_searched(&mut self, cx: &mut Context, Searched(mut search): Searched) {
        let now = cx.now.monotonic;
        if let Some(commit) = search.to_keep.take() {
            self.lately_read.keep(now, *commit);
        }
        if let Some(height) = search.next.filter(|_| now < search.deadline) {
            return self.read_history(cx, search, height);
        }
        // Reading and hashing a byte costs far less than sending it.
        let bytes = bytes_of(&search.found).max(search.bytes_read / 8);
        self.queue.finish(now, search.asker, bytes);
        self.conclude(cx, search);
    }

    fn deny(&mut self, cx: &mut Context, search: Search) {
        let Search { asker, token, height, select, mut sight, owners, .. } = search;
        if let Some(leave) = sight.leave.take() {
            let fetch = Fetch { group: cx.group(), height, select };
            self.foreign.push(Foreign { asker, token, fetch, sight, leave: *leave, owners });
        } else {
            let denial = PeerMessage::Denied { token, reason: Reason::Private };
            cx.send(asker, Priority::Now, &denial);
        }
    }

    fn conclude(&mut self, cx: &mut Context, search: Search) {
        if search.attempt == Attempt::Early && (search.is_denied || search.found.is_empty()) {
            return;
        } else if search.is_denied {
            return self.deny(cx, search);
        }
        let Search { asker, token, height, found: extracts, next, select, .. } = search;
        if is_too_new_for(token, &extracts) {
            say_busy(cx, asker, token);
        } else if !extracts.is_empty() {
            cx.send(asker, Priority::Now, &PeerMessage::Fetched { token, extracts });
        } else if next.is_some() {
            // It has not looked everywhere, so it may keep this.
            say_busy(cx, asker, token);
        } else if self.is_caught_up {
            let is_upward = matches!(select, Select::Mentions { .. });
            self.fruitless.push(Fruitless { asker, token, height, is_upward });
        } else {
            cx.send(asker, Priority::Now, &PeerMessage::Behind { token });
        }
    }
}

fn say_busy(cx: &mut Context, asker: PeerId, token: u64) {
    cx.send(asker, Priority::Now, &PeerMessage::Busy { token });
}

impl Search {
    fn run(mut self, commits: &[Bytes]) -> Searched {
        self.bytes_read += commits.iter().map(Bytes::len).sum::<usize>();
        let mut decoded = commits.iter().map_while(|c| codec::decode::<StoredCommit>(c).ok());
        match self.select {
            Select::Records(_) | Select::Among(_) => {
                if let Some(commit) = decoded.next() {
                    if let Select::Among(indices) = &mut self.select {
                        let record = |index: &u32| commit.records.get(*index as usize);
                        indices.retain(|index| {
                            record(index).is_none_or(|it| !StoredCommit::is_dropped(it))
                        });
                    }
                    if LatelyRead::takes(&commit) {
                        let commit = Box::new(CertifiedCommit::from(commit));
                        self.take_from(&commit);
                        self.to_keep = Some(commit);
                    } else {
                        let indices = self.shown_of(&commit);
                        self.found.extend(commit.select(&indices));
                    }
                }
                self.next = None;
            }
            Select::Public { claims_on } => {
                self.found.extend(
                    decoded.next().and_then(|commit| public(commit, claims_on, &self.sight)),
                );
                self.next = None;
            }
            Select::Commits(_) => (self.found, self.next) = (whole_or_begun(decoded), None),
            Select::Part { first } => {
                self.found.extend(decoded.next().and_then(|commit| part(commit, first)));
                self.next = None;
            }
            Select::Mentions { mention, .. } => {
                let mut last = 0;
                for commit in decoded {
                    last = commit.header.header.height;
                    self.found.extend(mentioning(commit, mention, &self.sight));
                }
                let was_cut = commits.iter().map(Bytes::len).sum::<usize>() > ANSWER_BYTES as usize;
                let has_room = bytes_of(&self.found) < ANSWER_BYTES as usize;
                self.next = (was_cut && has_room && last > 0).then(|| last + 1);
            }
            Select::Account { account, commits: wanted } => {
                let after = self.sight.after;
                self.walk_back(wanted, commits, |commit, _| concerning(commit, &account, after));
            }
            Select::Deltas { market, newest, commits: wanted } => {
                let link =
                    |commit, is_first: bool| deltas(commit, market, is_first.then_some(newest));
                self.walk_back(wanted, commits, link);
            }
        }
        Searched(self)
    }

    fn take_from(&mut self, commit: &CertifiedCommit) {
        let indices = self.shown_of(&commit.stored);
        self.found.extend(pick(commit, &indices));
    }

    /// The indices that were asked for, as far as they are to be served; none if one is not kept.
    /// `Among` gives the asker's share in place of a whole that it may not see.
    fn shown_of(&mut self, commit: &StoredCommit) -> Vec<u32> {
        let (Select::Records(indices) | Select::Among(indices)) = &self.select else {
            return Vec::new();
        };
        self.next = None;
        if self.sight.is_whole || !indices.is_sorted_by(|a, b| a < b) {
            return indices.clone();
        }
        let (Header { group, height, .. }, all) = (commit.header.header, &commit.records);
        let shows = |index, it: &_| self.sight.shows(RecordRef { group, height, index }, it, all);
        let (is_among, mut shown) = (matches!(self.select, Select::Among(_)), BTreeSet::new());
        for &index in indices {
            let bytes = all.get(index as usize).filter(|it| !StoredCommit::is_dropped(it));
            let Some(bytes) = bytes else { return Vec::new() };
            let Ok(record) = codec::decode::<Record>(bytes) else { continue };
            if shows(index, &record) {
                shown.insert(index);
                continue;
            }
            if self.owners.is_empty() {
                record.for_each_owner(|owner| self.owners.push(*owner));
            }
            if is_among {
                let shares = record.shares_among(index, all).into_iter();
                shown.extend(shares.filter(|(at, share)| shows(*at, share)).map(|(at, _)| at));
            }
        }
        self.is_denied = shown.len() < if is_among { indices.len().min(1) } else { indices.len() };
        if self.is_denied { Vec::new() } else { Vec::from_iter(shown) }
    }

    /// Follows a chain through `commits`, which should end at the next height. `link` gives a
    /// commit's part of it and the height of the part before, and is told if it is the first.
    fn walk_back(
        &mut self,
        wanted: u32,
        commits: &[Bytes],
        link: impl Fn(StoredCommit, bool) -> Option<(Extract, Height)>,
    ) {
        let wanted = wanted.min(MAX_CHAIN_COMMITS) as usize;
        let (Some(top), before) = (self.next, self.found.len()) else { return };
        if (commits.len() as u64) < self.span.min(top).max(1) {
            // The read stopped at its size limit or at a gap. One commit alone may still be there.
            (self.next, self.span) = (self.next.filter(|_| self.span > 1), 1);
            return;
        }
        while let Some(height) = self.next
            && let Some(bytes) = commits.iter().rev().nth((top - height) as usize)
        {
            let found =
                codec::decode(bytes).ok().and_then(|commit| link(commit, self.found.is_empty()));
            self.next = found.and_then(|(extract, previous)| {
                self.found.push(extract);
                let room =
                    self.found.len() < wanted && bytes_of(&self.found) < ANSWER_BYTES as usize;
                (room && (1..height).contains(&previous)).then_some(previous)
            });
        }
        let size = commits.iter().map(Bytes::len).max().unwrap_or(0).max(1);
        let fits = (ANSWER_BYTES as usize / 2 / size).max(1) as u64;
        let is_dense = 4 * (self.found.len() - before) as u64 >= self.span
            && self.next.is_some_and(|next| top - next <= 4 * self.span);
        self.span = if is_dense { (4 * self.span).min(MAX_SPAN).min(fits) } else { 1 };
    }
}

fn pick(commit: &CertifiedCommit, indices: &[u32]) -> Option<Extract> {
    let valid = (*indices.last()? as usize) < commit.stored.records.len()
        && indices.is_sorted_by(|a, b| a < b);
    valid.then(|| commit.extract(indices))
}

/// The commits before any that is too large, or else the first part of that one.
fn whole_or_begun(commits: impl Iterator<Item = StoredCommit>) -> Vec<Extract> {
    let fits = |StoredCommit { records, .. }: &StoredCommit| {
        limits::is_served_whole(records.len(), records.iter().map(Bytes::len).sum())
    };
    let mut commits = commits.peekable();
    let found: Vec<_> =
        std::iter::from_fn(|| commits.next_if(fits)).map(StoredCommit::into_whole).collect();
    match commits.next().filter(|_| found.is_empty()) {
        Some(large) => Vec::from_iter(part(large, 0)),
        None => found,
    }
}

fn part(commit: StoredCommit, first: u32) -> Option<Extract> {
    let (mut indices, mut bytes) = (Vec::new(), 0);
    for (index, record) in (0..).zip(&commit.records).skip(first as usize) {
        if limits::is_full_part(indices.len(), bytes) {
            break;
        }
        indices.push(index);
        bytes += record.len();
    }
    commit.select(&indices)
}

/// The commit's records that concern `account` or admit its requests, and the height of its change before.
fn concerning(commit: StoredCommit, account: &Account, after: u64) -> Option<(Extract, Height)> {
    let (mut indices, mut previous) = (Vec::new(), None);
    // A record that concerns an account holds its key, so the others need not be decoded.
    let key = memchr::memmem::Finder::new(&account.0);
    for (index, bytes) in (0..).zip(&commit.records).filter(|(_, bytes)| key.find(bytes).is_some())
    {
        let record: Record = codec::decode(bytes).ok()?;
        let is_own_request = record.request().is_some_and(|it| it.request.owner == *account);
        if is_own_request || record.concerns(account) {
            // A share comes after the whole that it stands for, with none of the account's between.
            indices.pop_if(|last| record.share().is_some_and(|share| share.whole == *last));
            indices.push(index);
            if let Record::Account(change) = record {
                previous = (change.sequence > after).then_some(change.previous);
            }
        }
    }
    commit.select(&indices).zip(previous)
}

fn public(commit: StoredCommit, claims_on: Option<ActionId>, sight: &Sight) -> Option<Extract> {
    let decode = |(index, bytes): (usize, &Bytes)| {
        Some((index as u32, codec::decode::<Record>(bytes).ok()?))
    };
    let records = || commit.records.iter().enumerate().filter_map(decode);
    let claims = |offer| {
        records()
            .filter(move |(_, it)| matches!(it, Record::Claimed(claim) if claim.offer == offer))
    };
    let mut indices: Vec<_> =
        claims_on.into_iter().flat_map(claims).map(|(index, _)| index).collect();
    if indices.is_empty() {
        indices.push(records().rfind(|(_, record)| record.is_public() || sight.is_whole)?.0);
    }
    commit.select(&indices)
}

fn mentioning(commit: StoredCommit, mention: Mention, sight: &Sight) -> Option<Extract> {
    let Header { group, height, .. } = commit.header.header;
    let is_wanted = |index, record: Record| {
        let at = RecordRef { group, height, index };
        record.mentions(group, mention) && sight.shows(at, &record, &commit.records)
    };
    let found = (0..).zip(&commit.records);
    let found =
        found.filter(|(index, bytes)| codec::decode(bytes).is_ok_and(|it| is_wanted(*index, it)));
    let indices: Vec<_> = found.map(|(index, _)| index).collect();
    commit.select(&indices)
}

/// The commit's deltas of `market`, which must include the record `named`, and the height of the
/// delta before them.
fn deltas(commit: StoredCommit, market: MarketId, named: Option<u32>) -> Option<(Extract, Height)> {
    let blank = Depth { market, sequence: 0, previous: None, levels: vec![], trades: vec![] };
    let variant = codec::encode(&Record::Depth(blank))[0];
    let (mut indices, mut previous) = (Vec::new(), None);
    for (index, bytes) in (0..).zip(&commit.records).filter(|(_, r)| r.first() == Some(&variant)) {
        if let Record::Depth(depth) = codec::decode(bytes).ok()?
            && depth.market == market
        {
            indices.push(index);
            previous.get_or_insert(depth.previous.map_or(0, |at| at.height));
        }
    }
    let previous = previous.filter(|_| named.is_none_or(|index| indices.contains(&index)))?;
    Some((commit.select(&indices)?, previous))
}
