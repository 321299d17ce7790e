//! The client's protocol, with no I/O. It is told the time, takes input by `handle_*` and by
//! calls, and gives its output from [`Core::poll`].

mod access;
mod barring;
mod broker;
mod citing;
mod clock;
mod delay;
mod denials;
mod feeds;
mod formats;
mod full_disk;
mod jobs;
mod judge;
mod late;
mod members;
mod merging;
mod newcomers;
mod overtaking;
mod pace;
mod pool;
mod random;
mod receive;
mod relaying;
mod resolve;
mod retry;
mod room;
mod sealing;
mod search;
mod session;
mod signing;
mod stale;
mod submit;
mod survey;
mod vouching;

pub use access::{Access, Reader};
pub(crate) use broker::WELCOME_WITHIN;
pub(crate) use citing::HEIGHTS_WITHIN;
pub(crate) use delay::OUT_OF_REACH;
pub(crate) use pool::MOST_URLS;
pub use sealing::may_take;
pub use signing::Wanted;
pub use submit::{admitting_group, marked_number, may_be_repeat};

use crate::GoneOffers;
use crate::{Config, Event, Options, Output, SubmitError, Ticket};
use harbourline_types::{
    ActionId, BrokerMessage, ClientMessage, Fetch, Genesis, GroupId, MarketId, Match, Micros,
    Millis, PeerId, Query, Read, Roster, SignedConsent, Tag, Verifier, io::Now,
};
use hashbrown::HashMap;
use jobs::{Jobs, Purpose, Work};
use pace::Effort;
use random::Random;
use std::sync::Arc;

/// One client for any number of traders.
pub struct Core {
    genesis: Arc<Genesis>,
    config: Config,
    verifier: Verifier,
    roster: Roster,
    roster_has_news: bool,
    next_seed_at: Micros,
    newcomers: newcomers::Newcomers,
    survey: survey::Survey,
    vouching: vouching::Vouching,
    random: Random,
    session: session::Session,
    now: Now,
    clocks: Vec<clock::GroupClock>,
    pool: pool::Pool,
    jobs: Jobs,
    unsigned: submit::Unsigned,
    signatures: signing::Signatures,
    wishes: room::Wishes,
    actions: HashMap<ActionId, resolve::Pending>,
    searches: search::Searches,
    resting: late::Resting,
    feeds: feeds::Feeds,
    gone: GoneOffers,
    sealers: sealing::Sealers,
    formats: formats::Formats,
    stale: stale::Stale,
    inbox: Vec<(PeerId, BrokerMessage)>,
    events: Vec<Event>,
}

impl Core {
    /// `seed` must be secret and never used again, since ids are drawn from it.
    pub fn new(genesis: Arc<Genesis>, config: Config, seed: [u8; 32]) -> Core {
        let mut random = Random::new(seed);
        let mut core = Core {
            newcomers: Default::default(),
            verifier: Verifier::new(genesis.clone()),
            roster: Roster::default(),
            roster_has_news: false,
            next_seed_at: 0,
            survey: Default::default(),
            vouching: Default::default(),
            now: Now::default(),
            clocks: vec![Default::default(); genesis.most_groups()],
            pool: pool::Pool::new(&genesis, &config, random.number() as u16),
            session: session::Session { id: random.number() as u32, ..Default::default() },
            jobs: Jobs::default(),
            unsigned: Default::default(),
            signatures: Default::default(),
            wishes: Default::default(),
            actions: HashMap::new(),
            searches: Default::default(),
            resting: Default::default(),
            feeds: Default::default(),
            gone: GoneOffers::default(),
            sealers: Default::default(),
            formats: Default::default(),
            stale: Default::default(),
            inbox: Vec::new(),
            events: Vec::new(),
            genesis,
            config,
            random,
        };
        core.trust_known_newcomers();
        core
    }

    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// The best estimate of a group's time. It is the wall clock until the group has answered.
    pub fn group_time(&self, now: Now, group: GroupId) -> Millis {
        self.clocks.get(group.index()).map_or(now.wall, |clock| clock.time(now))
    }

    /// Whether the group has told this client the time lately, and no clock here has jumped since.
    /// If not, any read of the group mends that.
    pub fn knows_time(&self, now: Now, group: GroupId) -> bool {
        self.clocks.get(group.index()).is_some_and(|clock| clock.is_fresh(now))
    }

    /// Asks every group for its time, so that later actions do not depend on the wall clock.
    pub fn sync_clocks(&mut self, now: Now) {
        self.now = now;
        self.genesis.groups().for_each(|group| self.sync_clock(group));
    }

    fn sync_clock(&mut self, group: GroupId) {
        if self.jobs.syncing.insert(group) {
            self.ask(group, Query::Health, Purpose::Clock, None);
        }
    }

    /// Whether it has only the brokers that its caller listed, of which no two need include an honest one.
    pub(crate) fn keeps_to_list(&self) -> bool {
        !self.config.roams() && self.config.local.is_none()
    }

    /// Who holds a seat, as far as this client knows.
    pub fn member(&self, peer: PeerId) -> Option<harbourline_types::Member> {
        self.pool.member(peer).cloned()
    }

    /// The brokers that are connected, ready and trusted.
    pub fn sound_brokers(&self) -> impl Iterator<Item = PeerId> {
        self.pool.iter().filter(|(_, broker)| broker.is_sound()).map(|(peer, _)| peer)
    }

    /// The brokers that are connected, have caught up and answer pings, trusted or not.
    pub fn answering_brokers(&self) -> impl Iterator<Item = PeerId> {
        let answers = |broker: &broker::Broker| broker.is_ready() && !broker.is_mute();
        self.pool.iter().filter(move |(_, broker)| answers(broker)).map(|(peer, _)| peer)
    }

    pub(crate) fn unready_brokers(&self) -> impl Iterator<Item = PeerId> {
        self.pool.iter().filter(|(_, broker)| !broker.is_ready()).map(|(peer, _)| peer)
    }

    /// How many actions await their outcome.
    pub fn pending(&self) -> usize {
        self.actions.len()
    }

    /// How many copies have been sent beyond each job's first.
    pub fn resent(&self) -> u64 {
        self.jobs.resent
    }

    fn admit(&mut self, now: Now, group: GroupId) -> Result<(), SubmitError> {
        self.now = now;
        self.genesis.asset(group).ok_or(SubmitError::UnknownGroup)?;
        let has_room =
            self.actions.len().max(self.jobs.len() + self.wishes.len()) < self.config.max_pending;
        has_room.then_some(()).ok_or(SubmitError::TooManyPending)
    }

    /// The admit-by time of something signed now. It is rounded up, so that actions of one turn
    /// can share a signature.
    fn admit_by(&self, group: GroupId) -> Millis {
        let ahead = self.genesis.timings.admit_within(self.config.valid_for_ms);
        self.group_time(self.now, group).saturating_add(ahead) | 0x7f
    }

    fn question_id(&mut self, group: GroupId, nonce: Option<Tag>) -> ActionId {
        let tag = nonce.unwrap_or_else(|| self.random_tag());
        let mut id = ActionId { admit_by: self.admit_by(group), group, tag };
        while self.jobs.questions.contains_key(&id) || nonce.is_some() && !self.jobs.used.add(id) {
            id.admit_by = id.admit_by.wrapping_add(1);
        }
        id
    }

    fn ask(
        &mut self,
        group: GroupId,
        query: Query,
        purpose: Purpose,
        via: Option<PeerId>,
    ) -> Ticket {
        let id = self.question_id(group, None);
        self.jobs.add(group, Work::Read(Read { id, query }, purpose), via)
    }

    /// Asks a group a question through its order, so that the answer is current (R3).
    pub fn read(
        &mut self,
        now: Now,
        group: GroupId,
        query: Query,
        options: Options,
    ) -> Result<Ticket, SubmitError> {
        self.admit(now, group)?;
        let read = Read { id: self.question_id(group, options.nonce), query };
        Ok(self.jobs.add(group, Work::Read(read, Purpose::Caller(options.tag)), options.broker))
    }

    /// Tells a market's groups that two resting offers cross (M1).
    pub fn match_offers(
        &mut self,
        now: Now,
        market: MarketId,
        (buy, sell): (ActionId, ActionId),
        options: Options,
    ) -> Result<Ticket, SubmitError> {
        let pair = self.genesis.market(market).ok_or(SubmitError::UnknownMarket)?;
        let home = pair.base.min(pair.quote);
        self.admit(now, home)?;
        let hint = Match { id: self.question_id(home, options.nonce), market, buy, sell };
        Ok(self.jobs.add(home, Work::Match(hint, Purpose::Caller(options.tag)), options.broker))
    }

    /// Asks for certified history.
    pub fn fetch(
        &mut self,
        now: Now,
        fetch: Fetch,
        options: Options,
    ) -> Result<Ticket, SubmitError> {
        self.admit(now, fetch.group)?;
        Ok(self.jobs.add(
            fetch.group,
            Work::Fetch(fetch, Purpose::Caller(options.tag)),
            options.broker,
        ))
    }

    /// The broker through which the member of `group` in `seat` is asked, at this `turn` of asking each.
    pub(crate) fn broker_for(
        &self,
        (group, seat): (GroupId, harbourline_types::Seat),
        turn: usize,
    ) -> Option<PeerId> {
        match self.config.roams() {
            true => self.genesis.asset(group).map(|_| PeerId::new(group, seat)),
            false => self.pool.named(turn).filter(|_| self.keeps_to_list()),
        }
    }

    /// Gives up on a read, a match, a fetch or an unopened seal. No event follows.
    pub fn forget(&mut self, ticket: Ticket) {
        self.jobs.remove(ticket.0);
    }

    /// Gives a member's consent to a replacement to every broker that is ready. It has no answer;
    /// the group's epoch shows the result.
    pub fn approve(&mut self, consent: &SignedConsent) {
        self.tell_ready_brokers(&ClientMessage::Approve(consent.clone()));
    }

    /// The same for a member's motion. The group's [`Query::Listings`] show the result.
    pub fn put_motion(&mut self, motion: &harbourline_types::SignedMotion) {
        self.tell_ready_brokers(&ClientMessage::Motion(motion.clone().into()));
    }

    fn tell_ready_brokers(&mut self, message: &ClientMessage) {
        let ready: Vec<_> =
            self.pool.iter().filter(|(_, b)| b.is_ready()).map(|(peer, _)| peer).collect();
        for peer in ready {
            self.pool.send(peer, message.clone());
        }
    }

    /// The connection to `peer` broke, or could not be made.
    pub fn handle_closed(&mut self, now: Now, peer: PeerId) {
        self.pool.closed(peer, now.monotonic);
    }

    /// Does one turn's work: one batch of signature checks, the signing, and one frame for each
    /// broker. Call it after each batch of calls and frames, and at [`Core::next_wake`].
    pub fn poll(&mut self, now: Now, out: &mut Vec<Output>) {
        self.now = now;
        self.tend_survey();
        self.tend_newcomers();
        self.read_inbox();
        if self.vouching.has_news {
            self.read_inbox();
        }
        self.sign(now.monotonic);
        self.pool.tick(now.monotonic, self.jobs.patience.of(Effort::Plain), out);
        self.tend_wishes();
        self.retry();
        if self.pool.has_undialled {
            self.pool.tick(now.monotonic, self.jobs.patience.of(Effort::Plain), out);
        }
        self.ask_broker_for_locks();
        self.stop_following_gone();
        self.place_feeds();
        self.pool.flush(now.monotonic, out);
        out.extend(self.events.drain(..).map(Output::Event));
    }

    /// The monotonic time at which to poll, if nothing else happens first.
    pub fn next_wake(&self) -> Option<Micros> {
        let pool = self.pool.next_wake(self.now.monotonic, self.jobs.patience.of(Effort::Plain));
        let others = [
            self.newcomers.next_wake(),
            self.wishes.next_wake(),
            self.jobs.next_wake(),
            self.survey.next_wake(),
            self.unsigned.next_wake(),
        ];
        others.into_iter().flatten().chain(pool).min()
    }
}
