//! Links with couriers. Loopback loses nothing, so most of these hosts do not wait for a loss.

use super::*;
use crate::admin::Transport;
use std::cell::Cell;

thread_local! {
    /// For the hosts that this thread makes.
 pub static WANTS_COURIERS: Cell<bool> = const { Cell::new(false) };
}

macro_rules! with_couriers {
    ($($test:ident),* $(,)?) => {$(
        #[test]
        fn $test() {
            WANTS_COURIERS.set(true);
            super::$test();
        }
    )*};
}

with_couriers![
    frames_of_all_sizes_arrive_in_order_by_host_name,
    a_resting_link_is_not_read_and_loses_nothing,
    dials_that_cross_at_any_stage_leave_one_connection_and_lose_nothing,
    a_restarted_peer_is_dialled_again_unasked,
    twins_are_both_heard_and_neither_pushes_the_other_out,
    a_second_run_that_two_mates_refuse_gives_up_and_one_refusal_does_not_stop_it,
    a_peer_that_does_not_read_loses_its_link_and_not_our_memory,
    a_filter_is_silent_and_healing_brings_a_new_link,
];

impl Host {
    fn sends_by(&self, transport: Transport) -> bool {
        self.net.paths().values().map(|path| path.transport).eq([transport])
    }

    fn stream(&mut self) -> &mut Stream {
        &mut self.net.connections.values_mut().next().unwrap().stream
    }
}

fn on_datagrams() -> (Host, Host) {
    WANTS_COURIERS.set(true);
    let (mut a, mut b) = linked();
    until(&mut [&mut a, &mut b], |hosts| hosts.iter().all(|it| it.sends_by(Transport::Udp)));
    (a, b)
}

/// Both send frames of many sizes, with `midway` done among them, and each gets exactly the other's.
fn exchange(a: &mut Host, b: &mut Host, midway: impl Fn(&mut Host)) {
    let frames = Vec::from_iter((0..60).map(|at| vec![at as u8; at * at * 37]));
    for (at, frame) in frames.iter().enumerate() {
        a.send(1, frame);
        if at == 30 {
            midway(a);
        }
        b.send(0, frame);
        a.turn();
        b.turn();
    }
    until(&mut [a, b], |hosts| hosts.iter().all(|it| it.heard.len() >= frames.len()));
    for (host, from) in [(a, 1), (b, 0)] {
        assert!(host.heard.drain(..).eq(frames.iter().map(|it| Frame(from, it.clone()))));
    }
}

#[test]
fn a_link_that_loses_nothing_keeps_to_tcp_and_shows_its_figures() {
    let (mut a, mut b) = linked();
    exchange(&mut a, &mut b, |_| ());
    assert!(a.stream().lossy.is_none() && b.stream().lossy.is_none());
    let path = &a.net.paths()[&PeerId(1)];
    assert!(path.round_trip_us > 0 && path.window_bytes > 0 && path.packets_sent > 0);
}

/// Has the kernel drop one in twenty of the packets that come to a socket. On loopback a parcel's
/// pieces are one packet, so parity is tested only in `courier`.
fn lose_packets_to(socket: &impl std::os::fd::AsFd) {
    use libc::{BPF_ABS, BPF_JGT, BPF_JMP, BPF_LD, BPF_RET, SKF_AD_OFF, SKF_AD_RANDOM};
    let step = |code: u32, skipped, value| socket2::SockFilter::new(code as u16, skipped, 0, value);
    let program = [
        step(BPF_LD | BPF_ABS, 0, (SKF_AD_OFF + SKF_AD_RANDOM) as u32),
        step(BPF_JMP | BPF_JGT, 1, u32::MAX / 20),
        step(BPF_RET, 0, 0),
        step(BPF_RET, 0, u32::MAX),
    ];
    socket2::SockRef::from(socket).attach_filter(&program).unwrap();
}

#[test]
fn a_link_that_loses_packets_changes_to_datagrams_and_back_and_loses_no_frame() {
    let (mut a, mut b) = linked();
    let mut sent = 0u32;
    let mut send_until = |a: &mut Host, b: &mut Host, done: &dyn Fn(&Host) -> bool| {
        let deadline = Instant::now() + PATIENCE;
        while !done(a) {
            assert!(Instant::now() < deadline, "timed out");
            a.send(1, &sent.to_be_bytes().repeat(500));
            sent += 1;
            a.turn();
            b.turn();
        }
    };
    lose_packets_to(&b.stream().socket.tcp);
    send_until(&mut a, &mut b, &|a| a.sends_by(Transport::Udp));
    lose_packets_to(&b.stream().lossy.as_ref().unwrap().udp.as_ref().unwrap().socket);
    send_until(&mut a, &mut b, &|a| {
        a.sends_by(Transport::Udp) && a.net.paths()[&PeerId(1)].packets_lost > 40
    });
    // Now only datagrams are lost.
    socket2::SockRef::from(&b.stream().socket.tcp).detach_filter().unwrap();
    send_until(&mut a, &mut b, &|a| a.sends_by(Transport::Tcp));

    until(&mut [&mut a, &mut b], |hosts| hosts[1].heard.len() >= sent as usize);
    assert!(b.heard.drain(..).eq((0..sent).map(|it| Frame(0, it.to_be_bytes().repeat(500)))));
}

#[test]
fn one_end_begins_and_ends_in_the_midst_of_frames_and_the_other_follows() {
    let (mut a, mut b) = linked();
    let is_idle = |host: &Host| {
        let lossy = host.net.connections.values().flat_map(|open| &open.stream.lossy);
        lossy.map(|it| it.courier.is_idle() && it.udp.is_none()).eq([true])
    };
    // Shows a courier a time by which it has forgotten its losses.
    let calm = |host: &mut Host| {
        host.net.settings.wants_couriers = false;
        let (later, id) =
            (host.net.now + 100 * PATIENCE, *host.net.connections.keys().next().unwrap());
        let courier = &mut host.net.writer(id).unwrap().lossy.as_mut().unwrap().courier;
        courier.give_up(later);
        courier.look(Default::default(), later);
    };
    for _ in 0..2 {
        exchange(&mut a, &mut b, |host| {
            host.net.settings.wants_couriers = true;
            host.net.connections.values_mut().for_each(|open| open.deadline = host.net.now);
        });
        until(&mut [&mut a, &mut b], |hosts| hosts[0].sends_by(Transport::Udp));
        assert!(b.stream().lossy.as_ref().unwrap().courier.is_marked());
        calm(&mut b);
        exchange(&mut a, &mut b, calm);
        until(&mut [&mut a, &mut b], |hosts| hosts.iter().all(|it| is_idle(it)));
    }
    exchange(&mut a, &mut b, |_| ());
}

#[test]
fn when_datagrams_stop_passing_tcp_carries_on_and_nothing_is_lost() {
    let (mut a, mut b) = on_datagrams();
    exchange(&mut a, &mut b, |host| host.stream().lossy.as_mut().unwrap().udp = None);
    assert!(a.sends_by(Transport::Tcp) && b.sends_by(Transport::Tcp));
}

#[test]
fn a_link_works_when_no_file_is_left_for_its_udp_socket() {
    WANTS_COURIERS.set(true);
    let (mut a, mut b) = pair();
    b.net.settings.max_udp_sockets = 0;
    a.send(1, b"first");
    until(&mut [&mut a, &mut b], |hosts| hosts[1].has(0, b"first"));
    (a.heard, b.heard) = Default::default();
    exchange(&mut a, &mut b, |_| ());
    assert!(b.stream().lossy.as_ref().unwrap().udp.is_none() && a.sends_by(Transport::Tcp));
}

#[test]
fn a_peer_of_format_7_is_sent_no_mark_whichever_dials() {
    WANTS_COURIERS.set(true);
    for old_dials in [false, true] {
        let (mut a, mut old) = pair();
        // Its own couriers' name is one character shorter.
        Arc::make_mut(&mut old.net.server).alpn_protocols[0].pop();
        Arc::make_mut(&mut old.net.dialler).alpn_protocols[0].pop();
        if old_dials {
            old.send(0, b"first")
        } else {
            a.send(1, b"first")
        }
        until(&mut [&mut a, &mut old], |hosts| hosts[0].heard.len() + hosts[1].heard.len() == 3);
        (a.heard, old.heard) = Default::default();
        exchange(&mut a, &mut old, |_| ());
        assert!(a.stream().lossy.is_none());
    }
}

#[test]
fn what_a_stopping_peer_says_last_arrives_although_its_datagrams_do_not() {
    let (mut a, mut b) = on_datagrams();
    a.stream().lossy.as_mut().unwrap().udp = None;
    a.send(1, b"last");
    a.net.finish();
    drop(a);
    until(&mut [&mut b], |hosts| hosts[0].heard.contains(&Down(0)));
    assert!(b.has(0, b"last"));
}

#[test]
fn a_strangers_datagrams_to_the_port_are_never_read() {
    let (mut a, mut b) = on_datagrams();
    until(&mut [&mut a, &mut b], |hosts| {
        hosts.iter().all(|it| it.net.paths().values().all(|it| it.backlog_bytes == 0))
    });
    let (stranger, read) =
        (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), b.net.counters.bytes_read);
    stranger.send_to(&[0; 30_000], b.address()).unwrap();
    a.send(1, b"after");
    until(&mut [&mut a, &mut b], |hosts| hosts[1].has(0, b"after"));
    assert!(b.net.counters.bytes_read < read + 30_000);
}

#[test]
fn forgeries_from_the_other_ends_address_close_the_udp_socket_and_not_the_link() {
    let (mut a, mut b) = on_datagrams();
    while b.stream().lossy.as_ref().unwrap().udp.is_some() {
        let udp = a.stream().lossy.as_mut().unwrap().udp.as_ref().unwrap();
        (0..100).for_each(|_| drop(udp.socket.send(&[1; 100])));
        b.turn();
        assert!(b.net.counters.bytes_read < 200_000 + (64 << 10) * 4);
    }
    exchange(&mut a, &mut b, |_| ());
}

#[test]
fn a_second_mark_closes_the_link() {
    let (mut a, mut b) = on_datagrams();
    a.net.writer(a.net.last_id).unwrap().push_raw(&harbourline_courier::MARK);
    until(&mut [&mut a, &mut b], |hosts| hosts[1].heard.contains(&Down(0)));
}
