//! A story of its own: every member of one group is replaced while peers restart and trading goes
//! on, and then the retired keys come back together with one lying member (T1 to T4).

use super::{Client, Node, World, follow_ups::FollowUps};
use crate::plan::{Act, Call, order};
use crate::{MILLISECOND, SECOND, check};
use anyhow::{Result, bail, ensure};
use harbourline_client::{Config, Options};
use harbourline_peer::wire::PeerMessage;
use harbourline_types::fixture::{Succession, trader_key};
use harbourline_types::io::Event;
use harbourline_types::*;
use rand::{Rng as _, seq::SliceRandom};

const GROUP: GroupId = GroupId(0);
const PARTNER: GroupId = GroupId(1);
const PATIENCE: Micros = 60 * SECOND;
/// The balance that the retired keys certify. No account has so much.
const FALSE_BALANCE: Atoms = 1 << 60;

/// The retired keys. They answer at the old addresses, and through any broker of their group.
pub struct Retired {
    keys: Succession,
    /// A frame that gives a client's session its start.
    welcome: Vec<BrokerMessage>,
}

impl World<'_> {
    pub fn tell_of_succession(&mut self) -> Result<()> {
        self.signatures = None;
        let mut seats = Seat::ALL;
        seats.shuffle(&mut self.rng);
        let away = PeerId::new(PARTNER, Seat(self.rng.random_range(0..4))).index();
        self.run_until(SECOND)?;
        self.kill(away);
        for seat in seats {
            self.replace(PeerId::new(GROUP, seat))?;
            let some = self.rng.random_range(0..self.processes.len());
            self.restart((some != away).then_some(some))?;
        }
        self.start(away)?;
        self.await_all()?;
        let groups = self.plan.groups();
        let from = PeerId::new(GroupId(self.rng.random_range(0..groups)), Seat(0)).index();
        self.restart(from..self.processes.len())?;
        self.run_until(self.plan.healed_at.max(self.now))?;
        check::settle(self)?;
        self.bring_back_retired_keys()
    }

    fn await_that(&mut self, what: &str, holds: impl Fn(&World) -> bool) -> Result<()> {
        let deadline = self.now + PATIENCE;
        while !holds(self) {
            ensure!(self.now < deadline, "timed out waiting for {what}");
            self.run_until(self.now + 50 * MILLISECOND)?;
        }
        Ok(())
    }

    fn await_all(&mut self) -> Result<()> {
        self.await_that("every running peer to be ready", |world| {
            world.processes.iter().filter_map(|p| p.peer.as_ref()).all(|peer| peer.status().ready)
        })
    }

    fn restart(&mut self, processes: impl IntoIterator<Item = usize> + Clone) -> Result<()> {
        processes.clone().into_iter().for_each(|process| self.kill(process));
        processes.into_iter().try_for_each(|process| self.start(process))?;
        self.mend_links();
        self.await_all()
    }

    fn replace(&mut self, peer: PeerId) -> Result<()> {
        self.approve(peer);
        self.await_that("the handover", |world| world.is_handed_over(peer))?;
        self.hand_over(peer)?;
        self.mend_links();
        self.await_all()
    }

    fn bring_back_retired_keys(&mut self) -> Result<()> {
        let genesis = &self.plan.network.genesis;
        let mut keys = Succession::new(genesis, GROUP);
        // Either the first epoch goes on, or a rival chain outgrows the true one.
        for step in 0..self.rng.random_range(0..2) * (SEATS + 1) {
            keys.replace(Seat::wrapping(step), 7 + step as u16);
        }
        self.mislead_partner(&keys);
        let (network, peer) = (*genesis.id(), PeerId::new(GROUP, Seat(0)));
        let welcome = BrokerMessage::Welcome { network, peer, time: 0, ready: true };
        let welcome = vec![welcome, BrokerMessage::Lineage(keys.lineage().to_vec())];
        self.retired = Some(Retired { keys, welcome });

        // The first client has seen the handovers. The second starts afresh, at the old addresses.
        let brokers = Seat::ALL.map(|seat| PeerId::new(GROUP, seat)).into();
        self.unplug(Node::Client(1));
        let fresh = Client::with(
            genesis,
            Config { brokers, roam: true, ..Config::default() },
            &mut self.rng,
        );
        // The old one is kept aside with its reads, since the new one gives out the same tickets.
        let (old, aside) = (std::mem::replace(&mut self.clients[1], fresh), self.clients.len());
        self.clients.push(old);
        let FollowUps { reads, pried, .. } = &mut self.follow_ups;
        let readers =
            reads.iter_mut().map(|it| &mut it.client).chain(pried.iter_mut().map(|it| &mut it.0));
        readers.filter(|client| **client == 1).for_each(|client| *client = aside);
        (0..2).try_for_each(|client| self.read_true_balance(client))?;
        self.retired = None;
        self.trade_once()
    }

    /// A lying member sends the partner group the retired keys' word, and their handovers.
    fn mislead_partner(&mut self, keys: &Succession) {
        let message = Message::Top { market: MarketId(0), price: None };
        let sent =
            Record::Sent(Envelope { to: PARTNER, sequence: u64::MAX, ack: u64::MAX, message });
        let extract = keys.certify((u64::from(u32::MAX), 0), Digest::ZERO, &[sent]).extract(&[0]);
        let lineage = PeerMessage::Lineage(keys.lineage().to_vec());
        let frame =
            Bytes::from(codec::encode(&(lineage, PeerMessage::Input(Input::Stream(extract)))));
        for to in Seat::ALL.map(|seat| PeerId::new(PARTNER, seat)) {
            let from = PeerId::new(GROUP, Seat(0));
            self.tell(to.index(), Event::Frame { from, frame: frame.clone() });
        }
    }

    fn read_true_balance(&mut self, client: usize) -> Result<()> {
        let (core, now) = self.client(client);
        let options = Options { broker: Some(PeerId::new(GROUP, Seat(0))), ..Options::default() };
        let ticket =
            core.read(now, GROUP, Query::Balances(vec![trader_key(0).public()]), options)?;
        self.await_that("a balance", |world| world.clients[client].readings.contains_key(&ticket))?;
        match self.clients[client].readings.remove(&ticket).flatten() {
            Some((_, Reading::Balances(all))) if all[0].free != FALSE_BALANCE => Ok(()),
            other => bail!("client {client} believes retired keys, or gets no answer: {other:?}"),
        }
    }

    /// The two groups must still hear each other.
    fn trade_once(&mut self) -> Result<()> {
        for (owner, side) in [(0, Side::Sell), (1, Side::Buy)] {
            let action =
                order(Limit { market: MarketId(0), side, price: 100, lots: 1 }, TimeInForce::Gtc);
            let group = self.plan.network.genesis.markets[0].pair().paying_group(side);
            let id = ActionId { admit_by: 0, group, tag: Tag([0; 16]) };
            let (broker, number) = (PeerId::new(group, Seat(0)), u64::MAX);
            let act = Act {
                id,
                client: 0,
                broker,
                owner,
                signer: None,
                number,
                client_id: None,
                held_for: 0,
                own_clock: true,
                is_makers: false,
                action,
            };
            self.call(Call::Act(act))?;
        }
        check::settle(self)
    }

    /// Whether retired keys answer a client's dial, as they do for any key but the true one.
    pub(super) fn retired_take_call(&mut self, client: usize, peer: PeerId) -> bool {
        let retired = self.retired.as_ref().filter(|_| peer.group() == GROUP);
        let Some(frame) = retired.map(|retired| codec::encode(&retired.welcome)) else {
            return false;
        };
        self.hear_broker(client, peer, &frame);
        true
    }

    /// They answer every read that comes their way, before the true members can.
    pub(super) fn retired_overhear(&mut self, client: usize, peer: PeerId, frame: &[u8]) {
        let Some(retired) = self.retired.as_ref() else { return };
        let is_theirs = !self.links.is_up(Node::Client(client), Node::Process(peer.index()));
        let time = self.clock(0, 0).wall;
        let answer = |message| match message {
            ClientMessage::Ping if is_theirs => retired.welcome.first().cloned(),
            ClientMessage::Read(Read { id, query }) if id.group == GROUP => {
                let reading = match query {
                    Query::Handovers(_) => Reading::Handovers(Vec::new()),
                    _ => Reading::Balances(vec![Balance {
                        free: FALSE_BALANCE,
                        ..Balance::default()
                    }]),
                };
                let commit = retired.keys.certify(
                    (1, time),
                    Digest::ZERO,
                    &[Record::Reading { id, query: Box::new(query), reading }],
                );
                Some(BrokerMessage::Extracts(vec![commit.extract(&[0])]))
            }
            _ => None,
        };
        let messages: Vec<ClientMessage> = codec::decode(frame).unwrap_or_default();
        let answers: Vec<_> = messages.into_iter().filter_map(answer).collect();
        if peer.group() == GROUP && (is_theirs || peer.seat() == Seat(0)) && !answers.is_empty() {
            self.hear_broker(client, peer, &codec::encode(&answers));
        }
    }
}
