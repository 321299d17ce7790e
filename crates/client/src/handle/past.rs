//! Certified history: records, commits, fills' certificates, and the chains of accounts and claims.

use super::access::unless_private;
use super::hub::ReplyResult;
use super::{Client, Error};
use crate::{ACCOUNT_PAGE, Certified, Facts, Proved, Signed, fetches, request_in};
use crate::{
    AccountCommit, Answer, Effect, Evidence, Fill, Options, OwnTrade, Proven, Reply, Unserved,
};
use futures_util::future::try_join_all;
use harbourline_types::{
    Account, Action, ActionId, Claimed, Extract, Fetch, FillId, FillStage, Filled, GroupId, Header,
    Height, Lots, Mention, Order, Record, RecordRef, Seat, Select, Tag, Verifier, limits::MAX_PAGE,
};
use std::ops::RangeInclusive;
use std::sync::Arc;
use tokio::sync::oneshot;

/// A part of an account's history in one asset, newest first and with no gap.
#[derive(Clone, Debug)]
pub struct HistoryPage {
    pub commits: Vec<AccountCommit>,
    /// Where the next page starts; `None` at the account's beginning.
    pub next: Option<Height>,
    /// In a page that starts at the present, the undecided fills that it may leave out (S2).
    pub in_doubt: Vec<FillId>,
}

/// A member, with the broker that it is asked through.
#[derive(Clone, Copy)]
pub(super) struct Informant(usize);

impl Informant {
    fn seat(self) -> Seat {
        Seat::wrapping(self.0)
    }
}

/// How many records before an action's first are searched for its request, at the first try. Each
/// further try takes this many times more.
const LOOK_BACK: u32 = 8;
const FETCHES_AT_ONCE: usize = 8;

/// `None` if the custodians no longer keep what was asked for.
pub(super) fn unless_pruned<T>(fetched: Result<T, Error>) -> Result<Option<T>, Error> {
    match fetched {
        Err(Error::Unserved(Unserved::NoSuchHistory)) => Ok(None),
        other => other.map(Some),
    }
}

/// `None` also if its one keeper is away. It is for what the caller can do without, or says it lacks.
pub(super) fn if_served<T>(fetched: Result<T, Error>) -> Result<Option<T>, Error> {
    match fetched {
        Err(Error::Unserved(why)) if why.ends_history() => Ok(None),
        other => other.map(Some),
    }
}

impl Client {
    async fn start_fetch(&self, fetch: Fetch) -> Result<oneshot::Receiver<ReplyResult>, Error> {
        self.ask(move |core, now| core.fetch(now, fetch, Options::default())).await
    }

    /// All who must be asked before a search is taken to be complete: each member, and each listed broker.
    pub(super) fn informants(&self) -> impl Iterator<Item = Informant> + Clone + use<> {
        (0..self.listed.max(Seat::ALL.len())).map(Informant)
    }

    /// The same, after the usual broker and whichever member that likes.
    pub(super) fn anyone_then_informants(&self) -> impl Iterator<Item = Option<Informant>> + use<> {
        [None].into_iter().chain(self.informants().map(Some))
    }

    /// A broker can leave out of a search what its custodians have given it, so `from` chooses that too.
    pub(super) async fn fetch_from(
        &self,
        fetch: Fetch,
        from: Option<Informant>,
    ) -> Result<Reply, Error> {
        self.request(move |core, now| {
            let broker = from.and_then(|it| core.broker_for((fetch.group, it.seat()), it.0));
            core.fetch(now, fetch, Options { broker, ..Options::default() })
        })
        .await
    }

    /// A page of the records of `group` with `mention`, from `height` on.
    pub(super) async fn mentions(
        &self,
        (group, mention): (GroupId, Mention),
        height: Height,
        from: Option<Informant>,
    ) -> Result<Reply, Error> {
        let select = Select::Mentions { mention, seat: from.map(Informant::seat) };
        self.fetch_from(Fetch { group, height, select }, from).await
    }

    /// One record of history.
    pub async fn record(&self, at: RecordRef) -> Result<Certified<Record>, Error> {
        let proof =
            self.records(&[at], &Evidence::default()).await?.pop().ok_or(Error::Nonsense)?;
        Ok(Certified { value: proof.get(at).ok_or(Error::Nonsense)?.clone(), proof })
    }

    /// `known` may have the records that cite them.
    async fn records(
        &self,
        places: &[RecordRef],
        known: &Evidence,
    ) -> Result<Vec<Arc<Proven>>, Error> {
        let (mut asked, mut found) = (Vec::new(), Vec::new());
        for fetch in fetches(places).collect::<Vec<_>>() {
            asked.push(self.citing(known.citing(&fetch)).start_fetch(fetch).await?);
        }
        for receiver in asked {
            let Reply::Records(proven) = self.reply(receiver).await? else {
                return Err(Error::Nonsense);
            };
            found.push(proven);
        }
        Ok(found)
    }

    /// The record `root` and all that it references.
    pub(super) async fn evidence(&self, root: RecordRef) -> Result<Evidence, Error> {
        self.complete(root, Evidence::default()).await
    }

    /// Adds to `evidence` the record `root` and all that it references.
    pub async fn complete(
        &self,
        root: RecordRef,
        mut evidence: Evidence,
    ) -> Result<Evidence, Error> {
        let mut verifier = self.call(|hub| hub.driver.core().fresh_verifier()).await?;
        loop {
            let missing = evidence.gather(root, &mut verifier, |_| None);
            if missing.is_empty() {
                return Ok(evidence);
            }
            self.records(&missing, &evidence)
                .await?
                .into_iter()
                .for_each(|proven| evidence.add(proven));
        }
    }

    /// The answer at `at`, with its request if that can be found.
    pub(super) async fn answer_at(&self, id: ActionId, at: RecordRef) -> Result<Answer, Error> {
        let answer = Answer::assemble(&self.genesis, (id, None), at, self.evidence(at).await?);
        let mut answer = answer.map_err(|_| Error::Nonsense)?;
        if_served(self.add_request(&mut answer).await)?;
        Ok(answer)
    }

    /// Adds the group's record of the signed request to an answer, so that a saved certificate
    /// shows what was asked. That of a cancel, transfer or setting which had to wait is not found.
    pub async fn add_request(&self, answer: &mut Answer) -> Result<(), Error> {
        self.add_request_nearby(answer).await?;
        if answer.admitted.is_none()
            && matches!(answer.facts.effect, Effect::Order(_) | Effect::Refused(_))
            && let Some((_, proven)) = if_served(self.admission(answer.id).await)?.flatten()
        {
            answer.admit(&self.genesis, &proven).map_err(|_| Error::Conflict(answer.id))?;
        }
        Ok(())
    }

    /// The first page of the records that name `order`, as far as its group keeps them. Nothing
    /// proves a page complete, so each member is asked in turn until one has a record that `is_wanted`.
    pub(super) async fn first_mentions(
        &self,
        order: ActionId,
        is_wanted: impl Fn(&Record) -> bool,
    ) -> Result<Vec<Arc<Proven>>, Error> {
        for from in self.anyone_then_informants() {
            let page = self.mentions((order.group, Mention::Order(order)), 1, from).await;
            let Some(Reply::Commits(page)) = unless_pruned(page)? else { return Ok(Vec::new()) };
            if page.iter().flat_map(|proven| proven.records()).any(|(_, it)| is_wanted(it)) {
                return Ok(page);
            }
        }
        self.check_none_is_away(order.group).await.map(|()| Vec::new())
    }

    /// Where the answer to `id` is, which its group has forgotten. Each member is asked in turn.
    pub(super) async fn find_answer(
        &self,
        id: ActionId,
        action: Option<&Action>,
    ) -> Result<Option<RecordRef>, Error> {
        // A cancel's answer is filed under its order.
        let filed = action.and_then(Action::taken_back).unwrap_or(id);
        let is_it = |record: &Record| record.is_answer() && record.subject() == Some(id);
        self.find_mention(filed, is_it).await
    }

    /// Where a record is that is filed under the order `filed`, and `is_it`.
    pub(super) async fn find_mention(
        &self,
        filed: ActionId,
        is_it: impl Fn(&Record) -> bool,
    ) -> Result<Option<RecordRef>, Error> {
        for from in self.anyone_then_informants() {
            let mut next = Some(1);
            while let Some(height) = next {
                let page = self.mentions((filed.group, Mention::Order(filed)), height, from).await;
                let Some(Reply::Commits(page)) = unless_pruned(page)? else { break };
                let mut records = page.iter().flat_map(|proven| proven.records());
                if let Some((at, _)) = records.find(|(_, record)| is_it(record)) {
                    return Ok(Some(*at));
                }
                next = page.last().and_then(|last| last.header().height.checked_add(1));
            }
        }
        Ok(None)
    }

    /// Fails if older history of `group` is away.
    pub(super) async fn check_none_is_away(&self, group: GroupId) -> Result<(), Error> {
        unless_pruned(self.search_for_nothing(group).await).map(drop)
    }

    /// A search says that older history is not served only when it finds nothing, so this one is for an
    /// action that no group can have admitted.
    pub(super) async fn search_for_nothing(&self, group: GroupId) -> Result<Reply, Error> {
        let mention = Mention::Order(ActionId { admit_by: 0, group, tag: Tag([0; 16]) });
        self.mentions((group, mention), 1, None).await
    }

    /// The record of the request that admitted the order `id`, if history shows it to this reader.
    pub async fn admission(&self, id: ActionId) -> Result<Option<(RecordRef, Arc<Proven>)>, Error> {
        let admits = |record: &Record| Signed::all_in(record).any(|signed| signed.id == id);
        Ok(self.first_mentions(id, admits).await?.into_iter().find_map(|proven| {
            let at = proven.records().iter().find(|(_, record)| admits(record))?.0;
            Some((at, proven))
        }))
    }

    /// A limit order as it was signed, also after it has ended, if history shows it.
    pub async fn order_as_signed(&self, id: ActionId) -> Result<Option<Order>, Error> {
        let Some((at, proven)) = self.admission(id).await? else { return Ok(None) };
        let mut actions = proven.get(at).into_iter().flat_map(Signed::all_in);
        Ok(match actions.find(|signed| signed.id == id).map(|signed| signed.action) {
            Some(Action::Place(order)) => Some(order),
            _ => None,
        })
    }

    /// The size that its last reduction gave an order, if history shows one (O17).
    pub async fn reduced_size(&self, id: ActionId) -> Result<Option<Lots>, Error> {
        let least = std::sync::atomic::AtomicU64::new(Lots::MAX);
        let note = |record: &Record| {
            if let Record::Reduced(it) = record
                && it.order == id
            {
                least.fetch_min(it.size, std::sync::atomic::Ordering::Relaxed);
            }
            false
        };
        self.find_mention(id, note).await?;
        Ok(Some(least.into_inner()).filter(|size| *size < Lots::MAX))
    }

    /// Whether history says what a file with a countersigned answer does (T4). `None` if the
    /// order's answer is not found there.
    pub async fn history_agrees(&self, proved: &Proved) -> Result<Option<bool>, Error> {
        let mut trades = proved.fills.iter().flat_map(|terms| &terms.trades);
        let id = proved.facts.as_ref().map(|facts| facts.id);
        let Some(id) = id.or_else(|| Some(trades.next()?.claimant.order)) else { return Ok(None) };
        let is_its_answer = |record: &Record| record.is_answer() && record.subject() == Some(id);
        let mentions = self.first_mentions(id, is_its_answer).await?;
        let mut records = mentions.iter().flat_map(|proven| proven.records());
        let answer = records.find(|(_, record)| is_its_answer(record));
        let (Some(first), Some(&(at, _))) = (mentions.first(), answer) else { return Ok(None) };
        let signed = proved.facts.as_ref().and_then(|facts| facts.signed.clone());
        let Ok(real) = Answer::assemble(&self.genesis, (id, signed), at, self.evidence(at).await?)
        else {
            return Ok(Some(false));
        };
        // A countersigned answer has the time at which its fill opened. The member that was asked may
        // have pruned the order's first records, so only its receipt shows how early that can be.
        let mut earliest = first.header().time;
        if let Some(receipt) = real.receipt() {
            let Some(receipt) = unless_pruned(self.record(receipt).await)? else { return Ok(None) };
            earliest = earliest.min(receipt.proof.header().time);
        }
        let says_the_same = |facts: &Facts| {
            (earliest..=real.time).contains(&facts.time)
                && *facts == Facts { time: facts.time, ..real.facts.clone() }
        };
        let has_the_fills = real.fills.iter().map(|fill| &fill.terms).eq(&proved.fills);
        Ok(Some(has_the_fills && proved.facts.as_ref().is_none_or(says_the_same)))
    }

    /// Most actions leave their first record just after their request.
    async fn add_request_nearby(&self, answer: &mut Answer) -> Result<(), Error> {
        let first = answer.receipt().unwrap_or(answer.at);
        let (mut end, mut span) = (first.index, LOOK_BACK);
        while answer.admitted.is_none() && end > 0 {
            let start = end.saturating_sub(span);
            let places: Vec<_> = (start..end).map(|index| RecordRef { index, ..first }).collect();
            let select = Select::Among((start..end).collect());
            let asked =
                self.start_fetch(Fetch { group: first.group, height: first.height, select });
            end = start;
            if let Some(Reply::Records(proven)) = unless_private(self.reply(asked.await?).await)? {
                answer.admit(&self.genesis, &proven).map_err(|_| Error::Conflict(answer.id))?;
                let admits = |at: &RecordRef| {
                    proven
                        .get(*at)
                        .and_then(request_in)
                        .is_some_and(|r| r.request.group == at.group)
                };
                end = if places.iter().any(admits) { 0 } else { start };
            }
            span = (span * LOOK_BACK).min(MAX_PAGE);
        }
        Ok(())
    }

    /// The certificate behind a [`harbourline_types::Filled`] record from a history or a trade
    /// feed; `None` for any other record. For one pair's settlement of a wider fill it is the
    /// certificate of the whole fill. A reader who has a share of the fill gets that of its share (A8).
    pub async fn fill(&self, at: RecordRef) -> Result<Option<Fill>, Error> {
        let (at, evidence) = self.whole_or_share(at).await?;
        let Some(Record::Filled(filled)) = evidence.get(at) else { return Ok(None) };
        if filled.stage != FillStage::PairSettled || filled.share.is_some() {
            return self.certify(at, evidence).await;
        }
        let Some(whole) = self.certified_before(at, filled).await? else { return Ok(None) };
        let fill = self.certify(whole, self.evidence(whole).await?).await?;
        Ok(fill.filter(|it| it.terms.is_share() || filled.terms.is_among(&it.terms)))
    }

    /// The certificate of the record `at`, which `evidence` has with all that it references.
    pub async fn certify(&self, at: RecordRef, evidence: Evidence) -> Result<Option<Fill>, Error> {
        match evidence.get(at).and_then(Record::share) {
            Some(_) => self.shared_fill(at, evidence).await,
            None => Ok(Fill::assemble(&self.genesis, at, &evidence)),
        }
    }

    /// The trades of one of [`Answer::fill_places`], with their certificate. This pages through an
    /// order that had too many for its answer to carry.
    pub async fn trades_of_fill(
        &self,
        answer: &Answer,
        at: RecordRef,
    ) -> Result<(Fill, Vec<OwnTrade>), Error> {
        let fill = self.fill(at).await?.ok_or(Error::Nonsense)?;
        let trades = answer.facts.trades_in(&self.genesis, &fill.terms);
        Ok((fill, trades.map_err(|_| Error::Conflict(answer.id))?))
    }

    /// Where the group certified the fill that a pair settled at `at` (F7). Both records are in
    /// the history of every party, and the claimant's is the shorter between them. A maker may
    /// read only its own.
    async fn certified_before(
        &self,
        at: RecordRef,
        settled: &Filled,
    ) -> Result<Option<RecordRef>, Error> {
        let Some(trade) = settled.terms.trades.first() else { return Ok(None) };
        let is_whole = |record: &Record| {
            matches!(record, Record::Filled(whole)
                if (whole.terms.fill, whole.stage) == (settled.terms.fill, FillStage::Certified))
        };
        let (mut found, mut opened) = (None, None);
        let search = |commit: AccountCommit| {
            let time = commit.proven.header().time;
            found = commit.records().find(|(_, record)| is_whole(record)).map(|(at, _)| *at);
            found.is_none() && time >= *opened.get_or_insert(time.saturating_sub(settled.held_ms))
        };
        let mut parties = settled.terms.trades.iter().map(|trade| trade.offer.owner);
        let maker = self.account().filter(|own| parties.any(|party| party == *own));
        let party = maker.unwrap_or(trade.claimant.owner);
        match self.walk_back((at.group, party), at.height, search).await? {
            Some((_, Unserved::Away)) => Err(Unserved::Away.into()),
            _ => Ok(found),
        }
    }

    /// One or more whole commits of a group, from the height `from` on.
    pub async fn commits(
        &self,
        group: GroupId,
        from: Height,
        most: u32,
    ) -> Result<Vec<Arc<Proven>>, Error> {
        let fetch = Fetch { group, height: from, select: Select::Commits(most.max(1)) };
        match self.reply(self.start_fetch(fetch).await?).await? {
            Reply::Commits(commits) => Ok(commits),
            Reply::Records(first) => Ok(vec![self.commit_in_parts(first.extract()).await?]),
            _ => Err(Error::Nonsense),
        }
    }

    /// The whole of a commit that no frame could hold, from its first part.
    async fn commit_in_parts(&self, begun: &Extract) -> Result<Arc<Proven>, Error> {
        let Header { group, height, records: count, .. } = begun.header.header;
        let mut whole = Extract { proof: Vec::new(), ..begun.clone() };
        while whole.records.len() < count as usize {
            let select = Select::Part { first: whole.records.len() as u32 };
            match self.reply(self.start_fetch(Fetch { group, height, select }).await?).await? {
                Reply::Records(part) => whole.records.extend_from_slice(&part.extract().records),
                _ => return Err(Error::Nonsense),
            }
        }
        let verified =
            Verifier::new(self.genesis.clone()).verify(whole).map_err(|_| Error::Nonsense)?;
        Ok(Proven::new(verified, self.genesis.id()))
    }

    /// Up to `most` of an account's commits, back from `from` or else from the present.
    pub async fn history(
        &self,
        asset: GroupId,
        account: Account,
        from: Option<Height>,
        most: u32,
    ) -> Result<HistoryPage, Error> {
        let (height, in_doubt) = match from {
            Some(height) => (height, Vec::new()),
            None => {
                self.balance(asset, account).await.map(|it| (it.value.height, it.in_doubt()))?
            }
        };
        if height == 0 {
            return Ok(HistoryPage { commits: Vec::new(), next: None, in_doubt });
        }
        let select = Select::Account { account, commits: most.clamp(1, ACCOUNT_PAGE) };
        let asked = self.start_fetch(Fetch { group: asset, height, select }).await?;
        let Reply::Account(commits) = self.reply(asked).await? else { return Err(Error::Nonsense) };
        let next = commits.last().map(|last| last.change.previous).filter(|height| *height > 0);
        Ok(HistoryPage { commits, next, in_doubt })
    }

    /// A page of an account's commits that name its `order`, oldest first and within `heights`. It is
    /// found by an index, so nothing proves that it leaves none out.
    pub async fn commits_naming(
        &self,
        (account, order): (Account, ActionId),
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<AccountCommit>, Error> {
        let page = self.mentions((order.group, Mention::Order(order)), *heights.start(), None);
        let Reply::Commits(page) = page.await? else { return Err(Error::Nonsense) };
        let is_own = |it: &&Arc<Proven>| it.records().iter().any(|it| it.1.concerns(&account));
        let mut found = Vec::from_iter(page.iter().filter(is_own).map(|it| it.header().height));
        found.retain(|height| heights.contains(height));
        let mut commits = Vec::new();
        for some in found.chunks(FETCHES_AT_ONCE) {
            let read = |height: &Height| self.history(order.group, account, Some(*height), 1);
            let pages = try_join_all(Vec::from_iter(some.iter().map(read))).await?;
            commits.extend(pages.into_iter().flat_map(|it| it.commits));
        }
        Ok(commits)
    }

    /// The last claim on `offer` up to `height` that its group keeps. Nothing signed names an ended
    /// offer's last claim, so every member is asked.
    pub async fn last_claim(
        &self,
        offer: ActionId,
        height: Height,
    ) -> Result<Option<RecordRef>, Error> {
        self.last_claim_from(None, offer, height).await
    }

    /// The same, for a caller who has been shown the claim at `last`. Later ones may have been left out.
    pub async fn last_claim_from(
        &self,
        mut last: Option<RecordRef>,
        offer: ActionId,
        height: Height,
    ) -> Result<Option<RecordRef>, Error> {
        let mut has_seen_start = false;
        let is_start = |record: &Record| matches!(record, Record::Escrowed(it) if it.id == offer);
        for informant in self.informants().map(Some) {
            let mut from = last.map_or(1, |at| at.height);
            while from <= height {
                let page = self.mentions((offer.group, Mention::Order(offer)), from, informant);
                let Some(Reply::Commits(page)) = unless_pruned(page.await)? else { break };
                let claims =
                    page.iter().flat_map(|proven| proven.records()).filter(|(at, record)| {
                        at.height <= height
                            && matches!(record, Record::Claimed(it) if it.offer == offer)
                    });
                last = claims.map(|(at, _)| *at).chain(last).max();
                has_seen_start |=
                    page.iter().flat_map(|it| it.records()).any(|(_, it)| is_start(it));
                from = page.last().map_or(from, |it| it.header().height).saturating_add(1);
            }
        }
        if last.is_none() && !has_seen_start {
            self.check_none_is_away(offer.group).await?;
        }
        Ok(last)
    }

    /// Up to `most` results of claims on an offer, newest first (C1). They go back from the
    /// record `from`, or else from the last claim if the offer is still open, as far as history
    /// is served. If that cuts them short, the oldest has a `previous`, or there is none for `from`.
    pub async fn claims(
        &self,
        offer: ActionId,
        from: Option<RecordRef>,
        most: usize,
    ) -> Result<Vec<(RecordRef, Certified<Claimed>)>, Error> {
        let mut next = match from {
            Some(from) => Some(from),
            None => self.open_order(offer).await?.and_then(|order| order.last_claim),
        };
        let mut claims = Vec::new();
        while let Some(at) = next.filter(|_| claims.len() < most) {
            let found = if_served(self.record(at).await)?;
            let Some(Certified { value: Record::Claimed(value), proof }) = found else {
                break;
            };
            if value.offer != offer || at.group != offer.group {
                break;
            }
            next = value.previous.filter(|previous| *previous < at);
            claims.push((at, Certified { value, proof }));
        }
        Ok(claims)
    }
}
