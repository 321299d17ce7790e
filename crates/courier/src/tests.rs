//! Two ends on a made-up clock, with a line between them that loses, delays and queues.

mod changes;
mod choosing;

use super::*;
use crate::stream::REPORT_EVERY;
use crate::wire::Streamed;
use proptest::prelude::*;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, VecDeque};

const MS: Duration = Duration::from_millis(1);
const ONE_WAY: Duration = Duration::from_millis(40);
const SECRETS: [[u8; 32]; 2] = [[1; 32], [2; 32]];

#[derive(Clone, Copy, Debug, Default)]
struct Line {
    loss: f64,
    /// The share of datagrams that come twice, and that come up to 30 ms late.
    copies: f64,
    late: f64,
    /// Whether each end's datagrams are dropped, and whether the stream stands still.
    blocked: [bool; 2],
    is_stalled: bool,
    largest: Option<usize>,
    /// Bytes a second from the first end, and the longest wait for them.
    narrows: Option<(f64, Duration)>,
    /// What the route adds to each way, and the most that is added at random to a datagram.
    detour: Duration,
    jitter: Duration,
    /// The share of TCP's packets that are lost, and what the route adds to each way for datagrams alone.
    tcp_loss: f64,
    udp_detour: Duration,
}

struct End {
    courier: Courier,
    said: Vec<u8>,
    heard: BytesMut,
    /// What is coming to it by the stream. An empty piece is a mark.
    stream: VecDeque<(Instant, Vec<u8>)>,
    /// Its own stream's figures, and when that will have sent what it has been given.
    tcp: Tcp,
    packets_a_trip: f64,
    free_at: Instant,
    /// When each packet leaves, its size, and whether it is lost at first.
    leaving: VecDeque<(Instant, u64, bool)>,
    looked_at: Instant,
    /// The end of each write that has not come through, with its time.
    writes: VecDeque<(usize, Instant)>,
    streamed: usize,
}

struct World {
    ends: [End; 2],
    line: Line,
    /// Whether the ends send datagrams whatever TCP does.
    insists: bool,
    now: Instant,
    random: ChaCha8Rng,
    flying: BTreeMap<(Instant, u64), (usize, Vec<u8>)>,
    free_at: Instant,
    datagrams: u64,
    dropped: u64,
    /// How long each write took.
    waits: Vec<Duration>,
}

impl World {
    fn new(seed: u64, line: Line) -> World {
        World::started(seed, line, true)
    }

    fn started(seed: u64, line: Line, insists: bool) -> World {
        let (now, tcp) = (Instant::now(), Tcp { round_trip: 2 * ONE_WAY, ..Tcp::default() });
        let ends = [0, 1].map(|me| {
            let mut courier = Courier::new(SECRETS.each_ref(), me == 0, tcp, now);
            courier.set_size(1448);
            let (said, heard, stream, leaving, writes, streamed) = Default::default();
            End {
                courier,
                said,
                heard,
                stream,
                tcp,
                packets_a_trip: 300.0,
                free_at: now,
                leaving,
                looked_at: now,
                writes,
                streamed,
            }
        });
        let (flying, datagrams, dropped, waits) = Default::default();
        let (random, free_at) = (ChaCha8Rng::seed_from_u64(seed), now);
        let mut world =
            World { ends, line, insists, now, random, flying, free_at, datagrams, dropped, waits };
        (0..2).for_each(|me| world.look(me));
        world.run(500);
        world.ends.iter_mut().for_each(|end| end.streamed = 0);
        world
    }

    fn look(&mut self, me: usize) {
        let End { courier, tcp, looked_at, leaving, .. } = &mut self.ends[me];
        while let Some((_, size, is_lost)) = leaving.pop_front_if(|it| it.0 <= self.now) {
            (tcp.sent, tcp.lost) = (tcp.sent + size, tcp.lost + u64::from(is_lost));
        }
        (tcp.round_trip, *looked_at) = (2 * (ONE_WAY + self.line.detour), self.now);
        if self.insists {
            courier.insist(self.now)
        } else {
            courier.look(*tcp, self.now)
        }
        self.mark(me);
    }

    fn mark(&mut self, me: usize) {
        if self.ends[me].courier.mark(self.now).is_some() {
            self.stream(me, &[]);
        }
    }

    fn write(&mut self, from: usize, length: usize) {
        if self.now >= self.ends[from].looked_at + 40 * MS {
            self.look(from);
        }
        let mut bytes = vec![0; length];
        self.random.fill_bytes(&mut bytes);
        let End { courier, said, writes, .. } = &mut self.ends[from];
        said.extend_from_slice(&bytes);
        writes.push_back((said.len(), self.now));
        if courier.is_marked() { courier.push(&bytes) } else { self.stream(from, &bytes) }
    }

    /// With losses TCP keeps to a window as Reno does, and with none it takes no time.
    fn stream(&mut self, from: usize, bytes: &[u8]) {
        let (Line { tcp_loss, detour, .. }, end) = (self.line, &mut self.ends[from]);
        let size = if tcp_loss > 0.0 { 1448 } else { self.random.random_range(1..20_000) };
        let mut pieces = Vec::new();
        for piece in bytes.chunks(size).chain(bytes.is_empty().then_some(bytes)) {
            end.free_at = end.free_at.max(self.now);
            let is_lost = tcp_loss > 0.0 && self.random.random_bool(tcp_loss);
            if tcp_loss > 0.0 {
                let window = end.packets_a_trip;
                end.free_at += end.tcp.round_trip.div_f64(window);
                end.packets_a_trip =
                    if is_lost { 0.7 * window } else { window + 0.53 / window }.max(2.0);
            }
            end.leaving.push_back((end.free_at, piece.len() as u64, is_lost));
            pieces.push((end.free_at + ONE_WAY + detour, piece.to_vec()));
        }
        self.ends[1 - from].stream.extend(pieces);
    }

    fn launch(&mut self, from: usize, datagram: &[u8]) {
        let Line { loss, copies, late, blocked, largest, narrows, detour, jitter, .. } = self.line;
        self.datagrams += 1;
        let mut leaves = self.now;
        if let Some((rate, queue)) = narrows.filter(|_| from == 0) {
            if self.free_at > self.now + queue {
                return self.dropped += 1;
            }
            leaves =
                self.free_at.max(self.now) + Duration::from_secs_f64(datagram.len() as f64 / rate);
            self.free_at = leaves;
        }
        if !jitter.is_zero() {
            leaves += jitter.mul_f64(self.random.random());
        }
        if blocked[from]
            || largest.is_some_and(|it| datagram.len() > it)
            || self.random.random_bool(loss)
        {
            return;
        }
        for copy in 0..=u64::from(self.random.random_bool(copies)) {
            let extra = self.random.random_range(0..30) * u32::from(self.random.random_bool(late));
            let turn = (
                leaves + ONE_WAY + detour + self.line.udp_detour + extra * MS,
                2 * self.datagrams + copy,
            );
            self.flying.insert(turn, (1 - from, datagram.to_vec()));
        }
    }

    fn run(&mut self, milliseconds: u32) {
        for _ in 0..milliseconds {
            (0..2).for_each(|me| self.send(me));
            self.now += MS;
            while let Some(first) = self.flying.first_entry().filter(|it| it.key().0 <= self.now) {
                let ((arrived, _), (to, mut datagram)) = first.remove_entry();
                let End { courier, heard, .. } = &mut self.ends[to];
                courier.take_datagram(&mut datagram, arrived, heard).unwrap();
            }
            (0..2).for_each(|me| self.read_stream(me));
        }
    }

    /// It asks the courier only when that has said that it should.
    fn send(&mut self, me: usize) {
        let (now, mut out) = (self.now, Vec::new());
        if self.ends[me].courier.next_wake().is_some_and(|wake| wake <= now) {
            self.ends[me].courier.expire(now);
            self.look(me);
        }
        self.mark(me);
        if self.ends[me].courier.has_datagram(now) || !self.ends[me].writes.is_empty() {
            while let Some(size) = self.ends[me].courier.next_datagrams(now, &mut out) {
                assert!(size <= 1448 && out.len() % size == 0);
                out.chunks(size).for_each(|datagram| self.launch(me, datagram));
            }
        }
        assert!(!self.ends[me].courier.has_datagram(now));
        while self.ends[me].courier.has_for_stream() && self.ends[me].free_at <= now + 100 * MS {
            let mut bytes = BytesMut::new();
            self.ends[me].courier.for_stream(&mut bytes);
            self.ends[me].streamed += bytes.len();
            assert!(!bytes.is_empty());
            self.stream(me, &bytes);
        }
    }

    fn read_stream(&mut self, me: usize) {
        let (End { courier, heard, stream, .. }, mut carried) = (&mut self.ends[me], 0);
        while let Some((_, bytes)) =
            stream.pop_front_if(|it| it.0 <= self.now && !self.line.is_stalled)
        {
            carried += bytes.len() as u64;
            match courier.hears_mark() {
                _ if bytes.is_empty() => courier.take_mark(self.now).unwrap(),
                true => courier.take_streamed(&bytes, self.now, heard).unwrap(),
                false => heard.extend_from_slice(&bytes),
            }
        }
        let heard = heard.len();
        self.ends[1 - me].tcp.carried += carried;
        while let Some((_, at)) = self.ends[1 - me].writes.pop_front_if(|it| it.0 <= heard) {
            self.waits.push(self.now - at);
        }
    }

    /// Both ends write up to `most` bytes every 40 ms. Gives the writes' waits, least first.
    fn trade(&mut self, rounds: usize, most: usize) -> Vec<Duration> {
        self.waits.clear();
        for _ in 0..rounds {
            for from in 0..2 {
                let length = self.random.random_range(1..=most);
                self.write(from, length);
            }
            self.run(40);
        }
        self.waits.sort();
        self.waits.clone()
    }

    fn assert_all_came_within(&mut self, milliseconds: u32) {
        self.run(milliseconds);
        let [a, b] = &self.ends;
        assert!(a.heard == b.said && b.heard == a.said);
    }

    fn sends_datagrams(&self) -> [bool; 2] {
        self.ends.each_ref().map(|end| end.courier.sends_datagrams())
    }
}

#[test]
fn a_clean_line_has_no_parity_or_waiting_and_hardly_a_report_of_its_own() {
    let mut world = World::new(1, Line::default());
    world.trade(300, 60_000);
    let before = world.datagrams;
    world.trade(100, 1000);
    assert_eq!(world.datagrams - before, 200);
    world.run(5000);
    world.write(0, 200_000);
    world.assert_all_came_within(40);
    world.run(500);
    assert!(world.ends.iter().all(|end| end.streamed == 0 && end.courier.deadline().is_none()));
    assert!(world.ends.iter().all(|end| end.courier.backlog() == 0 && end.courier.resent == 0));
}

#[test]
fn with_random_loss_nearly_every_write_takes_one_way() {
    for (loss, most) in [(0.001, 60_000), (0.01, 60_000), (0.05, 60_000), (0.01, 500), (0.05, 500)]
    {
        let mut world = World::new(2, Line { loss, ..Line::default() });
        world.trade(if most > 1000 { 50 } else { 500 }, most);
        let waits = world.trade(500, most);
        assert_eq!(waits[waits.len() * 98 / 100], ONE_WAY, "{loss} of {most}");
        world.assert_all_came_within(1000);
    }
}

#[test]
fn a_last_write_that_is_lost_is_sent_again_without_the_stream() {
    for (length, milliseconds) in [(100, 260), (100_000, 450)] {
        let mut world = World::new(3, Line::default());
        world.line.blocked = [true; 2];
        world.write(0, length);
        world.run(1);
        world.line = Line::default();
        world.assert_all_came_within(milliseconds);
        assert_eq!(world.ends[0].streamed, 0);
    }
}

#[test]
fn the_stream_serves_while_datagrams_are_blocked_either_way_or_too_large() {
    let lines = [[true, true], [true, false], [false, true]]
        .map(|blocked| Line { blocked, ..Line::default() });
    for line in lines.into_iter().chain([Line { largest: Some(1000), ..Line::default() }]) {
        let mut world = World::new(4, Line::default());
        world.line = line;
        let longest = *world.trade(40, 30_000).last().unwrap();
        assert!(longest < 900 * MS, "{line:?} {longest:?}");
        assert_eq!(world.trade(300, 60_000).last(), Some(&ONE_WAY), "{line:?}");
        assert!(world.ends.iter().all(|end| end.courier.backlog() < 4 * REPORT_EVERY));
        world.line = Line::default();
        world.trade(100, 1000);
        assert_eq!(world.sends_datagrams(), [true; 2]);
        world.assert_all_came_within(40);
    }
}

/// The stream is what finds a link dead, and after a cut it may be silent for long.
#[test]
fn in_a_cut_the_stream_is_tried_and_after_it_datagrams_do_not_wait_for_that() {
    let mut world = World::new(5, Line::default());
    world.line = Line { blocked: [true; 2], is_stalled: true, ..Line::default() };
    world.trade(12, 20_000);
    assert!(world.ends.iter().all(|end| end.streamed > 0));
    world.trade(26, 20_000);
    world.line.blocked = [false; 2];
    world.assert_all_came_within(700);
}

/// The bytes that a line of 1 MB a second with such a `queue` carries in 10 s, and the share that it drops.
fn on_a_narrow_line(queue: u32) -> (f64, f64) {
    let narrows = Some((1e6, queue * MS));
    let mut world = World::new(6, Line { narrows, ..Line::default() });
    world.write(0, 16 << 20);
    world.run(4000);
    let counts = |it: &World| [it.ends[1].heard.len() as u64, it.datagrams, it.dropped];
    let before = counts(&world);
    world.run(10_000);
    let [heard, sent, dropped] = [0, 1, 2].map(|at| (counts(&world)[at] - before[at]) as f64);
    assert_eq!(world.ends[0].streamed, 0);
    (heard, dropped / sent)
}

#[test]
fn a_sender_fills_a_narrow_line_and_yields_to_it() {
    for (queue, least, most_dropped) in [(80, 8e6, 0.03), (20, 7e6, 0.08)] {
        let (heard, dropped) = on_a_narrow_line(queue);
        assert!(heard > least && dropped < most_dropped, "{queue}: {heard} {dropped}");
    }
}

/// journal/bugs/datagrams-overfill-a-line.md
#[test]
#[should_panic(expected = "it drops more")]
fn known_issue_a_full_line_drops_over_two_percent_of_datagrams() {
    assert!(on_a_narrow_line(80).1 < 0.02, "it drops more than release 0.7.0 did");
}

#[test]
fn a_window_that_is_full_of_what_the_stream_has_reported_opens_again() {
    let mut world = World::new(9, Line::default());
    world.line.blocked = [true, false];
    world.write(0, 400_000);
    world.run(1);
    let (mut next, End { courier, heard, .. }) = (Vec::new(), &mut world.ends[0]);
    wire::put(&Streamed::Next(courier.outbox.newest_sent().unwrap() + 1), &mut next);
    courier.take_streamed(&next, world.now, heard).unwrap();
    assert!(courier.outbox.oldest().is_none() && !courier.has_datagram(world.now));
    world.run(500);
    assert!(world.ends[0].streamed > 100_000);
}

#[test]
fn a_line_that_loses_a_third_is_left_to_the_stream() {
    let mut world = choosing::on_datagrams(7, 60_000);
    world.line = Line { loss: 0.33, ..Line::default() };
    world.trade(100, 60_000);
    let before = world.datagrams;
    world.trade(500, 60_000);
    // It would take 20,000 with no loss.
    assert!(world.datagrams - before < 4000, "{}", world.datagrams - before);
    world.assert_all_came_within(2000);
}

#[test]
fn a_silent_end_is_sent_no_more_than_it_may_hold() {
    for length in [1, 100_000] {
        let mut world =
            World::new(8, Line { blocked: [true; 2], is_stalled: true, ..Line::default() });
        for _ in 0..if length == 1 { 9000 } else { 100 } {
            world.write(0, length);
            world.run(1);
        }
        assert!(world.ends[0].streamed < world.ends[0].said.len().max(9000 * 5 - 1000));
        world.line.is_stalled = false;
        world.assert_all_came_within(500);
    }
}

fn lines() -> impl Strategy<Value = Line> {
    let share = || prop_oneof![Just(0.0), 0.0..0.1, 0.0..0.6];
    let rarely = || proptest::bool::weighted(0.2);
    let narrows = proptest::option::weighted(0.2, (1e5..1e7, (1..200u32).prop_map(|it| it * MS)));
    let largest = proptest::option::weighted(0.1, 100..1448usize);
    ([share(), share(), share(), share()], [rarely(), rarely()], rarely(), largest, narrows)
        .prop_map(|([loss, copies, late, tcp_loss], blocked, is_stalled, largest, narrows)| Line {
            loss,
            copies,
            late,
            tcp_loss: tcp_loss / 10.0,
            blocked,
            is_stalled,
            largest,
            narrows,
            ..Line::default()
        })
}

/// What the holder of the other end's secret may say. Small numbers are the likeliest to be believed.
fn headers() -> impl Strategy<Value = (Header, usize)> {
    let number = || prop_oneof![8 => 0..6u64, 1 => 0..200u64, 1 => any::<u64>()];
    let small = || prop_oneof![8 => 0..4u8, 1 => any::<u8>()];
    let report =
        (number(), number(), number(), any::<u32>()).prop_map(|(next, newest, less, held_us)| {
            Report { next: next / 3, newest, count: newest.saturating_sub(less), held_us }
        });
    let lack =
        (number(), number(), any::<u128>(), 0..128u32).prop_map(|(start, end, held, shift)| {
            wire::Lack { parcels: start..end, held: held >> shift }
        });
    let length = prop_oneof![Just(1201), Just(1202), any::<u16>()];
    let piece = (number(), length, small(), small(), small()).prop_map(
        |(parcel, length, originals, parity, index)| {
            let layout = Layout { length, originals, parity };
            (Body::Piece { parcel, layout, index }, if originals > 0 { layout.size() } else { 0 })
        },
    );
    let body = prop_oneof![
        piece,
        proptest::collection::vec(lack, 0..4).prop_map(|it| (Body::Lacks(it), 0))
    ];
    (report, any::<bool>(), body)
        .prop_map(|(report, urges, (body, size))| (Header { report, urges, body }, size))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(std::env::var("PROPTEST_CASES").map_or(48, |it| it.parse().unwrap())))]

    #[test]
    fn whatever_the_line_does_every_byte_comes_once_and_in_order(
        seed: u64,
        insists: bool,
        spells in proptest::collection::vec((lines(), 0..12_000u32, 1..30usize, prop_oneof![1..300usize, 1..150_000usize], 600..=1448usize), 1..6),
    ) {
        let mut world = World::started(seed, Line::default(), insists);
        for (line, pause, rounds, most, size) in spells {
            world.run(if insists { 0 } else { pause });
            world.line = line;
            world.ends.iter_mut().for_each(|end| end.courier.set_size(size));
            world.trade(rounds, most);
        }
        world.line.is_stalled = false;
        world.line.narrows = None;
        world.line.tcp_loss = 0.0;
        for _ in 0..100 {
            world.run(if world.ends.iter().all(|end| end.writes.is_empty()) { 0 } else { 1000 });
        }
        world.assert_all_came_within(0);
    }

    #[test]
    fn nothing_that_the_other_end_says_makes_this_one_panic(
        said in proptest::collection::vec((headers(), proptest::collection::vec(0..5u8, 0..6), any::<Vec<u8>>()), 1..200),
    ) {
        let (mut now, mut out, mut heard) = (Instant::now(), Vec::new(), BytesMut::new());
        let mut courier = Courier::new(SECRETS.each_ref(), true, Tcp::default(), now);
        let mut liar = Encrypter::new(&SECRETS[1]);
        for ((header, size), streamed, noise) in said {
            now += 20 * MS;
            courier.insist(now);
            courier.mark(now);
            let _ = courier.take_mark(now);
            courier.push(&noise.repeat(40));
            courier.expire(now);
            while courier.next_datagrams(now, &mut out).is_some() {}
            while courier.has_for_stream() {
                courier.for_stream(&mut BytesMut::new());
            }
            liar.put(&mut out, |out| {
                wire::put(&header, out);
                out.resize(out.len() + size, 7);
            });
            let _ = courier.take_datagram(&mut std::mem::take(&mut out), now, &mut heard);
            liar.put(&mut out, |out| out.extend(&noise));
            let _ = courier.take_datagram(&mut out, now, &mut heard);
            let _ = courier.take_streamed(&streamed, now, &mut heard).and_then(|()| courier.take_streamed(&noise, now, &mut heard));
            courier.streamed.clear();
        }
    }
}

#[test]
fn parity_is_used_only_as_often_as_bytes_pay_for_it_and_the_originals_still_serve() {
    let layout = Layout { length: 600, originals: 2, parity: 1 };
    let (pieces, mut inbox, mut out) =
        (layout.cut(&[7; 600], true), Inbox::default(), BytesMut::new());
    let mut restored = 0;
    for parcel in 0..1000 {
        for index in [2, 0, 1] {
            restored += u32::from(inbox.next > parcel);
            inbox
                .take_piece(
                    (parcel, layout, index),
                    &pieces[300 * index as usize..][..300],
                    &mut out,
                )
                .unwrap();
        }
    }
    assert!((32..260).contains(&restored) && out == vec![7; 600_000], "{restored}");
}

#[test]
fn an_end_that_runs_too_far_ahead_is_found_out() {
    let (mut out, parcel) = (BytesMut::new(), [0; wire::MAX_PARCEL]);
    assert!(Inbox::default().take_whole(wire::MAX_PARCELS_AHEAD, &[0], &mut out).is_err());
    let mut inbox = Inbox::default();
    let kept = (1..).take_while(|number| inbox.take_whole(*number, &parcel, &mut out).is_ok());
    assert_eq!(kept.count(), wire::MAX_BYTES_AHEAD / wire::MAX_PARCEL);
}
