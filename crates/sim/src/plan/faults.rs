//! What goes wrong. Anyone may crash, pause or be cut off, but only one member of a group lies or
//! loses its past, unless that group is the plan's over-faulted one.

use super::{ALWAYS, CLIENTS, Plan, pick, some_of};
use crate::{MILLISECOND, Rng, SECOND};
use harbourline_types::{GroupId, Micros, PeerId, SEATS, Seat, io::Lie};
use rand::{Rng as _, seq::SliceRandom};

#[derive(Clone, Debug)]
pub enum Fault {
    Pause(Vec<PeerId>),
    /// The peers lose power, and start again at the end.
    Crash(Vec<PeerId>, DiskFate),
    /// Each of the peer's syncs takes this much longer.
    SlowDisk(PeerId, Micros),
    /// The peer finds parts of its history damaged.
    Rot(PeerId),
    /// Once all is at rest, each member is wiped as soon as the one before is ready again.
    Rebuild(GroupId),
    Cut(Cut),
    /// The peers' frames take up to this much longer.
    Slow(Vec<PeerId>, Micros),
    /// This share of all frames is lost, each with its connection.
    Loss(f64),
    /// Many stream messages of these kinds take seconds to arrive.
    Ambush(Vec<Stage>),
    Lie(PeerId, Lie),
    /// A copy of each peer runs beside it, and they reach only each other. Each other peer hears
    /// the first, the copy or both. Copies of a whole group fork its history.
    Twins(Vec<PeerId>),
    /// The group certifies whatever it likes.
    Forge(GroupId),
    /// The peers' wall clocks are off by this many milliseconds.
    Clock(Vec<PeerId>, i64),
    ClientClock(usize, i64),
    /// The others approve a new key for the seat from the start. Its holder takes over, on an empty
    /// disk, at the end.
    Replace(PeerId),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFate {
    Kept,
    Wiped,
    /// Back to how it was at this time.
    RolledBack(Micros),
    Corrupted,
}

/// A kind of message in a fill or an appeal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Funded,
    Granted,
    Ready,
    GiveUp,
    Noted,
    Mark,
    Accepted,
    Decided,
}

/// A partition between `inside` and `outside`.
#[derive(Clone, Debug)]
pub struct Cut {
    pub inside: Vec<PeerId>,
    /// `None` for everyone else, clients included.
    pub outside: Option<Vec<PeerId>>,
    pub blocks_in: bool,
    pub blocks_out: bool,
}

/// A family of faults.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Kind {
    /// One member is out for a while, or for good.
    Member,
    /// One member loses some or all of its disk.
    Amnesia,
    /// One member restarts again and again, each time on any kind of disk.
    Relapse,
    /// One member runs in turns from two copies of its disk. Drawn only when named.
    Copies,
    /// One member of each group lies.
    Liars,
    /// One member has a twin with its key.
    Twin,
    /// A whole group is out.
    Group,
    /// Part of a group is out.
    Split,
    /// Two groups are cut off from each other.
    Between,
    /// Every peer loses power.
    PowerCut,
    /// Frames are lost.
    Loss,
    /// Clocks are wrong.
    Clock,
    /// A member is replaced.
    Replace,
    /// One member's syncs are slow.
    SlowDisk,
    /// Any member's history rots.
    Rot,
    /// A group's members are wiped in turn.
    Rebuild,
    /// All of a group's members are replaced, and their keys come back. Drawn only when named, alone.
    Succession,
}

struct Saboteur<'a> {
    plan: &'a mut Plan,
    rng: &'a mut Rng,
    traded: u16,
    /// The seat in each group that may be faulty.
    seats: Vec<Seat>,
}

pub(super) fn draw(plan: &mut Plan, rng: &mut Rng, traded: u16, only: &[Kind]) {
    use Kind::*;
    let seats = (0..plan.groups()).map(|_| pick(rng, &Seat::ALL)).collect();
    let all = [
        Member, Amnesia, Relapse, Liars, Twin, Group, Group, Split, Between, PowerCut, Loss, Clock,
        Replace, SlowDisk, Rot, Rebuild,
    ];
    let kinds = if only.is_empty() { some_of(rng, &all, 0.25) } else { only.to_vec() };
    let mut saboteur = Saboteur { plan, rng, traded, seats };
    for _ in 0..pick(saboteur.rng, &[0, 1, 1, 2, 2, 3, 4, 6]).max(only.len()) {
        let kind = pick(saboteur.rng, &kinds);
        saboteur.add(kind);
    }
    if !only.is_empty() {
        return;
    }
    if saboteur.rng.random_bool(if saboteur.plan.groups() >= 4 { 0.3 } else { 0.05 }) {
        saboteur.ambush();
    }
    if saboteur.plan.groups() >= 4 && saboteur.rng.random_bool(0.3) {
        saboteur.over_fault();
    }
}

pub(super) fn draw_ambush(plan: &mut Plan, rng: &mut Rng, traded: u16) {
    Saboteur { plan, rng, traded, seats: Vec::new() }.ambush();
}

pub fn members(group: GroupId) -> Vec<PeerId> {
    Seat::ALL.map(|seat| PeerId::new(group, seat)).into()
}

impl Saboteur<'_> {
    /// A time just after some call, when its fill is at one step or another.
    fn moment(&mut self) -> Micros {
        let call = self.plan.calls[self.rng.random_range(0..self.plan.calls.len())].0;
        call + self.some_hops(&[4, 20, 60])
    }

    /// A time of up to one of these numbers of message delays.
    fn some_hops(&mut self, most: &[u64]) -> Micros {
        let hop = self.plan.conditions.latency + self.plan.conditions.jitter / 2 + MILLISECOND;
        let hops = pick(self.rng, most);
        self.rng.random_range(0..hops * hop)
    }

    /// Mostly one that trades; the others only sit on panels and broker.
    fn group(&mut self) -> GroupId {
        let groups = if self.rng.random_bool(0.85) { self.traded } else { self.plan.groups() };
        GroupId(self.rng.random_range(0..groups))
    }

    fn suspect(&self, group: GroupId) -> PeerId {
        PeerId::new(group, self.seats[group.index()])
    }

    fn faulty(&mut self, group: GroupId) -> PeerId {
        self.plan.faulty.insert(self.suspect(group));
        self.suspect(group)
    }

    fn add(&mut self, kind: Kind) {
        let (from, group) = (self.moment(), self.group());
        let length = pick(self.rng, &[30, 300, 2_000, 3_500, 14_000]) * MILLISECOND;
        let mut until = from + self.rng.random_range(length / 2..=length);
        let everyone: Vec<_> = self.plan.network.genesis.peers().collect();
        let fault = match kind {
            Kind::Member if self.rng.random_bool(0.15) => {
                until = Micros::MAX;
                Fault::Crash(vec![self.faulty(group)], DiskFate::Kept)
            }
            Kind::Member => self.outage(vec![self.suspect(group)]),
            Kind::Amnesia => {
                let old = DiskFate::RolledBack(self.rng.random_range(0..from));
                let fate = pick(self.rng, &[DiskFate::Wiped, DiskFate::Corrupted, old]);
                Fault::Crash(vec![self.faulty(group)], fate)
            }
            Kind::Relapse => return self.relapse(group, from, until),
            Kind::Copies if self.rng.random() => return self.unheard_copy(group, from),
            Kind::Copies => return self.copies(group, from),
            Kind::Liars => return self.liars(from, until),
            Kind::Twin => Fault::Twins(vec![self.faulty(group)]),
            Kind::Group => {
                self.plan.disturb(group, from..until);
                self.outage(members(group))
            }
            Kind::Split => {
                let mut half = members(group);
                half.shuffle(self.rng);
                half.truncate(self.rng.random_range(1..SEATS));
                self.plan.disturb(group, from..until);
                self.outage(half)
            }
            Kind::Between => {
                let other = self.group();
                self.plan.part((group, other), from..until);
                Fault::Cut(self.cut(members(group), Some(members(other))))
            }
            Kind::PowerCut => {
                self.plan.disturb_all(from..until);
                Fault::Crash(everyone, DiskFate::Kept)
            }
            Kind::Loss => {
                self.plan.disturb_all(from..until);
                Fault::Loss(pick(self.rng, &[0.005, 0.03, 0.15]))
            }
            Kind::Replace if self.plan.replaces(self.suspect(group)) => return,
            Kind::Replace => Fault::Replace(self.faulty(group)),
            Kind::SlowDisk => Fault::SlowDisk(
                self.suspect(group),
                pick(self.rng, &[40, 200, 6_000]) * MILLISECOND,
            ),
            Kind::Rot => Fault::Rot(pick(self.rng, &members(group))),
            Kind::Rebuild => Fault::Rebuild(group),
            Kind::Succession => return,
            Kind::Clock => return self.clock(group, from, until),
        };
        self.plan.faults.push((from, until, fault));
    }

    /// Each restart meets the recovery from the one before at some step. An old disk may be a copy
    /// from the middle of such a recovery.
    fn relapse(&mut self, group: GroupId, mut from: Micros, mut until: Micros) {
        let peer = self.faulty(group);
        for _ in 0..self.rng.random_range(2..=5) {
            let long_ago = self.rng.random_range(0..from);
            let lately = from.saturating_sub(1 + self.some_hops(&[4, 60, 300]));
            let [old, recent] = [long_ago, lately].map(DiskFate::RolledBack);
            let fates = [DiskFate::Kept, DiskFate::Wiped, DiskFate::Corrupted, old, recent];
            self.plan.faults.push((from, until, Fault::Crash(vec![peer], pick(self.rng, &fates))));
            from = until + 1 + self.some_hops(&[4, 20, 60, 300]);
            until = from + 1 + self.some_hops(&[4, 60]);
        }
    }

    /// Each restart is on the disk that the crash before last left behind, and the first on a slightly old one.
    fn copies(&mut self, group: GroupId, mut from: Micros) {
        let peer = self.faulty(group);
        let mut other = from.saturating_sub(1 + self.some_hops(&[2, 4, 20]));
        for _ in 0..self.rng.random_range(2..=6) {
            let until = from + 1 + self.some_hops(&[1, 4]);
            let fault = Fault::Crash(vec![peer], DiskFate::RolledBack(other));
            self.plan.faults.push((from, until, fault));
            (other, from) = (from, until + 1 + self.some_hops(&[4, 8, 20, 60]));
        }
    }

    /// With a neighbour down, the group needs this member's block, which nobody hears. It signs that round
    /// again from an older copy. Then it is back on the first, and the neighbour asks for all that it has.
    fn unheard_copy(&mut self, group: GroupId, first_ends: Micros) {
        let peer = self.faulty(group);
        let neighbour = Seat::wrapping(peer.seat().index() + self.rng.random_range(1..SEATS));
        let copied = first_ends.saturating_sub(1 + self.some_hops(&[20, 60]));
        let second_ends = first_ends + SECOND + self.some_hops(&[20, 60]);
        let back = second_ends + self.some_hops(&[4, 60, 300]);
        let mute = Cut { inside: vec![peer], outside: None, blocks_in: false, blocks_out: true };
        let restart = |at, disk| (at, at + 1, Fault::Crash(vec![peer], DiskFate::RolledBack(disk)));
        self.plan.disturb(group, copied..back);
        self.plan.faults.extend([
            (copied, back, Fault::Crash(vec![PeerId::new(group, neighbour)], DiskFate::Kept)),
            (copied, first_ends, Fault::Cut(mute)),
            restart(first_ends, copied),
            restart(second_ends, first_ends - 1),
        ]);
    }

    fn outage(&mut self, peers: Vec<PeerId>) -> Fault {
        match self.rng.random_range(0..5) {
            0 => Fault::Pause(peers),
            1 => Fault::Crash(peers, DiskFate::Kept),
            2 => Fault::Slow(peers, pick(self.rng, &[20, 200, 2_000]) * MILLISECOND),
            _ => Fault::Cut(self.cut(peers, None)),
        }
    }

    fn cut(&mut self, inside: Vec<PeerId>, outside: Option<Vec<PeerId>>) -> Cut {
        let ways = [(true, true), (true, true), (true, false), (false, true)];
        let (blocks_in, blocks_out) = pick(self.rng, &ways);
        Cut { inside, outside, blocks_in, blocks_out }
    }

    /// One liar in every group. Some never stop.
    fn liars(&mut self, from: Micros, until: Micros) {
        use Lie::*;
        let lies =
            some_of(self.rng, &[Equivocate, Censor, Delay, Forge, Replay, StaleBook, Flood], 0.2);
        let (from, lasting) =
            if self.rng.random() { (0, self.rng.random()) } else { (from, false) };
        for group in self.plan.network.genesis.groups() {
            let lie = pick(self.rng, &lies);
            let (from, until) = match lie {
                // A flood costs the simulator as much as it costs the peers.
                Flood => (until - 15 * MILLISECOND, until),
                _ => (from, if lasting { Micros::MAX } else { until }),
            };
            let lie = if lie == Flood && (self.plan.seed + u64::from(group.0)).is_multiple_of(3) {
                Bloat
            } else {
                lie
            };
            let liar = self.faulty(group);
            self.plan.faults.push((from, until, Fault::Lie(liar, lie)));
        }
    }

    fn clock(&mut self, group: GroupId, from: Micros, until: Micros) {
        let error = pick(self.rng, &[700, 4_000, 30_000, 200_000]) * pick(self.rng, &[1, -1]);
        let fault = match self.rng.random_range(0..3) {
            0 => Fault::ClientClock(self.rng.random_range(0..CLIENTS), error),
            1 => Fault::Clock(vec![self.faulty(group)], error),
            _ => Fault::Clock(members(group), error),
        };
        let (from, until) = pick(self.rng, &[(0, Micros::MAX), (from, Micros::MAX), (from, until)]);
        self.plan.faults.push((from, until, fault));
    }

    fn ambush(&mut self) {
        use Stage::*;
        let mut stages = some_of(self.rng, &[Funded, Ready, Noted, Mark, Accepted, Decided], 0.5);
        stages.extend([Granted, GiveUp].into_iter().filter(|_| self.rng.random_bool(0.85)));
        let last_call =
            self.plan.calls.iter().map(|(at, _)| *at).filter(|at| *at < 10 * SECOND).max();
        let until = last_call.unwrap_or(0) + 9 * SECOND;
        self.plan.disturb_all(0..until);
        self.plan.faults.push((0, until, Fault::Ambush(stages)));
    }

    /// One group forks or forges. If it only sits on panels, a cut gives them something to decide.
    fn over_fault(&mut self) {
        let among = pick(self.rng, &[self.traded, self.plan.groups()]);
        let group = GroupId(self.rng.random_range(0..among));
        self.plan.over_faulted = Some(group);
        self.plan.disturb(group, ALWAYS);
        self.plan.faulty.extend(members(group));
        let (from, fault) = match self.rng.random() {
            true => (self.moment(), Fault::Twins(members(group))),
            false => (0, Fault::Forge(group)),
        };
        self.plan.faults.push((from, Micros::MAX, fault));
        if group.0 >= self.traded {
            self.add(Kind::Between);
        }
    }
}
