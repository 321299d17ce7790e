//! A lane's client of the broker's own peer.

use crate::Host;
use crate::error::{Code, Error, Result};
use crate::room::Place;
use harbourline_client::chain::{Delta, End, Link, Width, end_of};
use harbourline_client::proof::{Question, SavedProof};
use harbourline_client::{
    Answer, Client, Config, Error as Failure, Evidence, Fill, Follower, HistoryPage, Options,
    Proven, Reply, Sent, Vigilance,
};
use harbourline_link::roster_file;
use harbourline_types::{
    Account, ActionId, Duplicate, Fetch, Genesis, GroupId, Height, MarketId, Millis, Pass, PeerId,
    Query, Reading, RecordRef, Request, Seen, Select, SignedRequest, SignedSeal, Tag, Topic,
};
use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const READ_PATIENCE: Duration = Duration::from_secs(5);
/// The longest that a caller may wait for an action's outcome. An action is pursued for this long
/// even if its caller leaves sooner.
pub const LONGEST_WAIT_MS: u64 = 30_000;
/// The connection is closed when nothing has been asked for this long.
const HANG_UP_AFTER: Duration = Duration::from_millis(LONGEST_WAIT_MS);
/// Calls are refused at once when the peer has not been ready for this long.
const READY_WITHIN: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_millis(250);
const CHECK_AT_FIRST: Duration = Duration::from_millis(2);
/// A peer answers fetches past its rate as if it lacked the records, so they are kept well under it.
const FETCH_GAP: Duration = Duration::from_micros(250);
const FETCH_BURST: Duration = Duration::from_millis(500);
/// The room for actions is shared out before they get here, and this leaves as much for reads.
const MOST_PENDING: usize = 2 * crate::room::TOTAL;

#[derive(Clone)]
pub struct Gateway {
    genesis: Arc<Genesis>,
    config: Arc<Config>,
    /// What its caller has shown. Custodians judge it, for each read and fetch.
    pub pass: Option<Arc<Pass>>,
    connection: Arc<Mutex<Weak<Connection>>>,
    /// When the fetches so far would be paid for, at one every [`FETCH_GAP`].
    fetches_paid: Arc<tokio::sync::Mutex<Instant>>,
}

struct Connection {
    client: Client,
    used: AtomicBool,
    opened: Instant,
    /// When each peer was last found connected and ready.
    served: Mutex<HashMap<PeerId, Instant>>,
    unready: AtomicBool,
    /// Set once it is known whether a peer is ready.
    greeted: tokio::sync::OnceCell<()>,
}

/// A certified answer to a read.
pub struct Read {
    pub reading: Reading,
    pub at: RecordRef,
    /// What a request says to show that it was signed after this read (O8).
    pub citation: harbourline_types::Citation,
    pub proven: Arc<Proven>,
}

/// A topic's links, in order.
pub struct Feed {
    pub follower: Follower,
    client: Client,
    /// Keeps it open.
    _connection: Arc<Connection>,
}

impl Feed {
    /// Has the follower begin at the present end of `topic`, which it gives.
    pub async fn start(&mut self, topic: Topic) -> Result<End> {
        let end = end_of(&self.client.head(topic).await?.value)?;
        self.follower.start_after(end.0, end).await?;
        Ok(end)
    }
}

impl Connection {
    fn unless_unready(self: Arc<Self>) -> Result<Arc<Self>> {
        let refusal = || Code::CatchingUp.because("this broker's peer is not serving clients");
        (!self.unready.load(Relaxed)).then_some(self).ok_or_else(refusal)
    }

    /// Waits until a peer serves it, or has had time to.
    async fn await_peer(&self) {
        while self.serving().await.is_empty() {
            if !self.is_young() {
                return self.unready.store(true, Relaxed);
            }
            sleep(CHECK_AT_FIRST).await;
        }
    }

    /// The peers that have served it within [`READY_WITHIN`].
    async fn serving(&self) -> Vec<PeerId> {
        let answering = self.client.answering_brokers().await;
        let mut served = self.served.lock().unwrap_or_else(PoisonError::into_inner);
        served.extend(answering.into_iter().map(|peer| (peer, Instant::now())));
        served.retain(|_, at| at.elapsed() <= READY_WITHIN);
        served.keys().copied().collect()
    }

    /// Whether a peer that has not served it may only need more time to connect.
    fn is_young(&self) -> bool {
        self.opened.elapsed() <= READY_WITHIN
    }
}

/// Keeps the connection for as long as it is used, and notes whether any peer serves it.
async fn tend(connection: Arc<Connection>) {
    let mut used_at = Instant::now();
    while used_at.elapsed() < HANG_UP_AFTER {
        sleep(CHECK_EVERY).await;
        let is_unready = connection.serving().await.is_empty() && !connection.is_young();
        connection.unready.store(is_unready, Relaxed);
        if connection.used.swap(false, Relaxed) || Arc::strong_count(&connection) > 1 {
            used_at = Instant::now();
        }
    }
}

impl Read {
    pub fn time(&self) -> Millis {
        self.proven.header().time
    }

    /// The undecided fills that the reading leaves out.
    pub fn in_doubt(&self) -> &[harbourline_types::FillId] {
        let answer = self.proven.get(self.at).and_then(|record| record.reading());
        answer.map_or(&[], |answer| answer.in_doubt)
    }

    /// Finds the record in an extract that may hold other callers' readings too.
    pub fn find(
        genesis: &Genesis,
        reply: Reply,
        is_ours: impl Fn(&ActionId, &Query) -> bool,
    ) -> Result<Read> {
        let Reply::Reading(reading, proven) = reply else { return Err(Error::senseless()) };
        let found = proven.records().iter().find(|(_, record)| {
            record.reading().is_some_and(|it| is_ours(&it.id, it.query) && *it.reading == reading)
        });
        let citation = proven.header().citation(genesis.id());
        Ok(Read { at: found.ok_or_else(Error::senseless)?.0, citation, reading, proven })
    }
}

fn with_tag(nonce: Option<Tag>) -> (Tag, Options) {
    let tag = nonce.unwrap_or_else(|| Tag(rand::random()));
    (tag, Options { nonce: Some(tag), ..Options::default() })
}

impl Gateway {
    /// Nobody is dialled until something is asked.
    pub fn new(
        genesis: Arc<Genesis>,
        brokers: Vec<PeerId>,
        (peer, host): (PeerId, Host),
        roster_file: Option<PathBuf>,
    ) -> Gateway {
        let (local, seeds) = match host {
            Host::Peer(member) => (Some((peer, member)), Vec::new()),
            Host::Seatless { seeds, .. } => (None, seeds),
        };
        let config = Config {
            brokers,
            local,
            seeds,
            roster_file,
            max_pending: MOST_PENDING,
            ..Config::default()
        };
        Gateway {
            genesis,
            config: config.into(),
            pass: None,
            connection: Arc::default(),
            fetches_paid: Arc::new(Instant::now().into()),
        }
    }

    /// Keeps the roster confirmed, so that no call waits for that, and so that a broker which is cut
    /// off has most of a lease left (T3).
    pub async fn keep_lease(self) {
        while self.config.roster_file.is_some() {
            let survey = async { Ok::<_, Error>(self.client().await?.survey().await?) };
            let is_confirmed = survey.await.is_ok_and(|(_, witnesses)| !witnesses.is_empty());
            let renewal = Duration::from_millis(self.genesis.roster_renewal() * 3 / 4);
            sleep(if is_confirmed { renewal } else { CHECK_EVERY }).await;
        }
    }

    pub fn showing(&self, pass: Pass) -> Gateway {
        Gateway { pass: Some(pass.into()), ..self.clone() }
    }

    /// The connection's client, as this caller. Nothing is sent on a new one until its peer is ready.
    pub async fn client(&self) -> Result<Client> {
        let connection = self.connection()?;
        connection.greeted.get_or_init(|| connection.await_peer()).await;
        let client = &connection.unless_unready()?.client;
        Ok(self.pass.clone().map_or_else(|| client.clone(), |pass| client.reading_with(pass)))
    }

    fn connection(&self) -> Result<Arc<Connection>> {
        let mut held = self.connection.lock().unwrap_or_else(PoisonError::into_inner);
        // Only a panic closes a client that is in use.
        if let Some(connection) = held.upgrade().filter(|it| !it.client.is_closed()) {
            connection.used.store(true, Relaxed);
            return connection.unless_unready();
        }
        let client = self.connect().map_err(|error| Code::Unavailable.because(error))?;
        let client = client.with_timeout(READ_PATIENCE);
        let (used, unready, opened) = (true.into(), false.into(), Instant::now());
        let (served, greeted) = Default::default();
        let connection = Arc::new(Connection { client, used, opened, served, unready, greeted });
        *held = Arc::downgrade(&connection);
        tokio::spawn(tend(connection.clone()));
        Ok(connection)
    }

    /// A peer's API can learn again all that its roster file held, so a bad one does not stop it.
    fn connect(&self) -> io::Result<Client> {
        let connect = |config| Client::connect(self.genesis.clone(), config);
        let (config, first) = (&*self.config, connect(Config::clone(&self.config)));
        let (Err(error), Some(path), Some(_)) = (&first, &config.roster_file, &config.local) else {
            return first;
        };
        tracing::warn!(%error, "the roster will be learnt again");
        drop(roster_file::load_or_set_aside(path, &self.genesis));
        connect(config.clone()).or_else(|_| connect(Config { roster_file: None, ..config.clone() }))
    }

    /// Fails if some groups answer, but too few to confirm who the members are (T3).
    pub async fn unless_unconfirmed(&self) -> Result<()> {
        let is_unconfirmed = self.client().await?.is_unconfirmed().await;
        if is_unconfirmed { Err(Failure::Unconfirmed.into()) } else { Ok(()) }
    }

    /// Those of its peers that are up and caught up, as far as they can be reached from here.
    pub async fn answering(&self) -> Result<Vec<PeerId>> {
        let connection = self.connection()?;
        loop {
            let serving = connection.serving().await;
            if serving.len() == self.config.brokers.len() || !connection.is_young() {
                return Ok(serving);
            }
            sleep(CHECK_EVERY).await;
        }
    }

    /// The client, once it is this caller's turn to fetch.
    async fn fetcher(&self) -> Result<Client> {
        let mut paid = self.fetches_paid.lock().await;
        let ahead = paid.saturating_duration_since(Instant::now());
        if ahead > FETCH_BURST {
            sleep(ahead - FETCH_BURST).await;
        }
        *paid = Instant::now().max(*paid) + FETCH_GAP;
        self.client().await
    }

    /// A caller hears of an overload at once, so that it can slow down or turn to another broker.
    async fn sender(&self, place: Place) -> Result<Client> {
        let client = self.client().await?.ending_at_overload().occupying(place);
        Ok(client.with_timeout(Duration::from_millis(LONGEST_WAIT_MS)))
    }

    pub async fn submit(
        &self,
        signed: SignedRequest,
        options: Options,
        place: Place,
    ) -> Result<Vec<Sent>> {
        Ok(self.sender(place).await?.send_signed_with(Arc::new(signed), options).await?)
    }

    pub async fn submit_sealed(
        &self,
        signed: SignedSeal,
        options: Options,
        place: Place,
    ) -> Result<Vec<Sent>> {
        Ok(self.sender(place).await?.send_sealed(Arc::new(signed), options).await?)
    }

    /// Waits until the peer has room for so many `actions`, which are yet to be signed.
    pub async fn room(&self, group: GroupId, actions: usize) -> Result<()> {
        Ok(self.client().await?.room(group, actions).await?)
    }

    /// The groups for which orders wait for room.
    pub fn crowded(&self) -> Vec<GroupId> {
        let connection = self.connection.lock().unwrap_or_else(PoisonError::into_inner).upgrade();
        connection.map(|it| it.client.crowded()).unwrap_or_default()
    }

    /// The time of `group`, from its certified headers. `None` while the members are unconfirmed.
    pub async fn time(&self, group: GroupId) -> Result<Option<Millis>> {
        match self.client().await?.time(group).await {
            Err(Failure::Unconfirmed) => Ok(None),
            time => Ok(Some(time?)),
        }
    }

    /// The heights that `request` should cite, from a fresh read.
    pub async fn seen(&self, request: &Request) -> Result<Seen> {
        Ok(self.client().await?.seen(request).await?)
    }

    /// How the action that `retry`, the record of `answer`, repeats has ended; `None` if the peer cannot be asked.
    pub async fn first_answer(
        &self,
        answer: &Answer,
        retry: &Duplicate,
    ) -> Option<std::result::Result<Answer, Failure>> {
        let ask = async |gateway: &Gateway| {
            let client = gateway.client().await.ok()?;
            let client = client.with_timeout(Duration::from_millis(LONGEST_WAIT_MS));
            Some(client.answer_to_retry(answer, retry).await)
        };
        match ask(self).await? {
            // The `Duplicate` opens that answer (A2), so a pass that does not hold must not bar it.
            Err(Failure::Unresolved(_)) if self.pass.is_some() => {
                ask(&Gateway { pass: None, ..self.clone() }).await
            }
            first => Some(first),
        }
    }

    /// Has `answer` tell what its request asked, if that can be found.
    pub async fn add_request(&self, answer: &mut Answer) -> Result<()> {
        Ok(self.fetcher().await?.add_request(answer).await?)
    }

    /// Has `answer` tell which own offers its order cancelled, as far as that can be proved.
    pub async fn await_own_offers(&self, answer: &mut Answer) {
        if !answer.facts.own_offers_ending.is_empty()
            && let Ok(client) = self.fetcher().await
        {
            client.await_own_offers(answer).await;
        }
    }

    /// The record of the request that admitted `order`.
    pub async fn admission(&self, order: ActionId) -> Result<Option<(RecordRef, Arc<Proven>)>> {
        Ok(self.fetcher().await?.admission(order).await?)
    }

    pub async fn receipt(&self, order: ActionId) -> Result<Option<Arc<Proven>>> {
        Ok(self.fetcher().await?.receipt(order).await?.map(|receipt| receipt.proof))
    }

    /// The certificate of the fill that the record `at` lists all or part of.
    pub async fn fill(&self, at: RecordRef) -> Result<Option<Fill>> {
        Ok(self.fetcher().await?.fill(at).await?)
    }

    /// The record `at`, which `proven` holds, with all that it references.
    pub async fn evidence(&self, at: RecordRef, proven: &Arc<Proven>) -> Result<Evidence> {
        let mut evidence = Evidence::default();
        evidence.add(proven.clone());
        Ok(self.fetcher().await?.complete(at, evidence).await?)
    }

    /// The certificate of the share at `at`, which `proven` holds.
    pub async fn shared_fill(&self, at: RecordRef, proven: &Arc<Proven>) -> Result<Option<Fill>> {
        let mut evidence = Evidence::default();
        evidence.add(proven.clone());
        Ok(self.fetcher().await?.certify(at, evidence).await?)
    }

    /// The outer error is this broker's own.
    pub async fn prove(
        &self,
        question: Question,
    ) -> Result<std::result::Result<SavedProof, harbourline_client::Error>> {
        Ok(self.fetcher().await?.prove(question).await)
    }

    /// As [`Client::last_claim_from`].
    pub async fn last_claim_from(
        &self,
        shown: Option<RecordRef>,
        offer: ActionId,
        height: Height,
    ) -> Result<Option<RecordRef>> {
        Ok(self.fetcher().await?.last_claim_from(shown, offer, height).await?)
    }

    pub async fn follow(&self, topic: Topic, vigilance: Vigilance) -> Result<Feed> {
        let (_connection, client) = (self.connection()?, self.client().await?);
        Ok(Feed { follower: client.follow(topic, vigilance).await?, client, _connection })
    }

    /// The links of `topic` after a number and up to an end, oldest first.
    pub async fn missed(&self, topic: Topic, gap: (u64, End), widest: Width) -> Result<Vec<Link>> {
        Ok(self.fetcher().await?.missed(topic, gap, widest).await?)
    }

    /// One or more of `market`'s deltas from `at` back, out of at most `commits`.
    pub async fn deltas(
        &self,
        market: MarketId,
        at: RecordRef,
        commits: u32,
    ) -> Result<Vec<Delta>> {
        let (fetch, via) = (Fetch::deltas(market, at, commits), self.fetcher().await?);
        match via.request(|core, now| core.fetch(now, fetch, Options::default())).await? {
            Reply::Deltas(deltas) => Ok(deltas),
            _ => Err(Error::senseless()),
        }
    }

    pub async fn read(&self, group: GroupId, query: Query, nonce: Option<Tag>) -> Result<Read> {
        let ((tag, options), asked, via) = (with_tag(nonce), query.clone(), self.client().await?);
        let reply = via.request(move |core, now| core.read(now, group, asked, options));
        Read::find(&self.genesis, reply.await?, |id, answered| id.tag == tag && *answered == query)
    }

    pub async fn match_offers(
        &self,
        market: MarketId,
        offers: (ActionId, ActionId),
        nonce: Option<Tag>,
    ) -> Result<Read> {
        let ((tag, options), via) = (with_tag(nonce), self.client().await?);
        let reply = via.request(move |core, now| core.match_offers(now, market, offers, options));
        Read::find(&self.genesis, reply.await?, |id, _| id.tag == tag)
    }

    /// An extract with the records at `places`, which must be of one commit and ascending. `known`
    /// may have those that cite them.
    pub async fn records(&self, places: &[RecordRef], known: &Evidence) -> Result<Arc<Proven>> {
        let first = places.first().ok_or_else(Error::senseless)?;
        let select = Select::Records(places.iter().map(|at| at.index).collect());
        let fetch = Fetch { group: first.group, height: first.height, select };
        Gateway::extract(self.fetcher().await?.citing(known.citing(&fetch)), fetch).await
    }

    /// A commit's header with public records: all its claims on an offer, if it has any.
    pub async fn public(
        &self,
        (group, height): (GroupId, Height),
        claims_on: Option<ActionId>,
    ) -> Result<Arc<Proven>> {
        let fetch = Fetch { group, height, select: Select::Public { claims_on } };
        Gateway::extract(self.fetcher().await?, fetch).await
    }

    async fn extract(via: Client, fetch: Fetch) -> Result<Arc<Proven>> {
        match via.request(|core, now| core.fetch(now, fetch, Options::default())).await? {
            Reply::Records(proven) => Ok(proven),
            _ => Err(Error::senseless()),
        }
    }

    /// From 1 to `most` whole commits, from `height` upward.
    pub async fn commits(
        &self,
        group: GroupId,
        height: Height,
        most: u32,
    ) -> Result<Vec<Arc<Proven>>> {
        Ok(self.fetcher().await?.commits(group, height, most).await?)
    }

    /// The `count` whole commits from `top` downward, or all that there are.
    pub async fn commits_down(
        &self,
        group: GroupId,
        top: Height,
        count: u32,
    ) -> Result<Vec<Arc<Proven>>> {
        let count = top.min(count.into());
        let mut commits = Vec::new();
        while let left @ 1.. = count - commits.len() as u64 {
            commits.extend(self.commits(group, top - left + 1, left as u32).await?);
        }
        commits.reverse();
        Ok(commits)
    }

    /// From 1 to `most` of an account's commits, from `height` back along its chain.
    pub async fn account(
        &self,
        (group, account): (GroupId, Account),
        height: Height,
        most: u32,
    ) -> Result<HistoryPage> {
        Ok(self.fetcher().await?.history(group, account, Some(height), most).await?)
    }
}
