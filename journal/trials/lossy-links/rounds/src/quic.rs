//! quinn-proto with one stream each way: `cubic`, `bbr`, or `open`, which has no congestion control and no pacing.
use crate::{End, far};
use bytes::BytesMut;
use harbourline_link::tls;
use harbourline_types::{Digest, SecretKey};
use quinn_proto::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::*;
use quinn_udp::{RecvMeta, UdpSocketState};
use std::net::UdpSocket;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Instant;

#[derive(Clone)]
struct Open;
impl Controller for Open {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}
    fn on_mtu_update(&mut self, _: u16) {}
    fn window(&self) -> u64 { 1 << 33 }
    fn clone_box(&self) -> Box<dyn Controller> { Box::new(Open) }
    fn initial_window(&self) -> u64 { 1 << 33 }
    fn into_any(self: Box<Self>) -> Box<dyn std::any::Any> { self }
}
impl ControllerFactory for Open {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> { Box::new(Open) }
}

struct Quic {
    socket: UdpSocket,
    state: UdpSocketState,
    endpoint: Endpoint,
    connection: Option<Connection>,
    streams: [Option<StreamId>; 2],
    unsent: Vec<u8>,
    got: usize,
    scratch: Vec<u8>,
    out: Vec<u8>,
}

pub fn pair(control: &str) -> [Box<dyn End>; 2] {
    let mut transport = TransportConfig::default();
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(10u32.into());
    transport.initial_mtu(1452).mtu_discovery_config(None).stream_receive_window((16u32 << 20).into()).ack_frequency_config(Some(acks));
    transport.congestion_controller_factory(match control {
        "cubic" => Arc::new(CubicConfig::default()),
        "bbr" => Arc::new(BbrConfig::default()),
        _ => Arc::new(Open),
    });
    let (transport, network, key) = (Arc::new(transport), Digest([1; 32]), SecretKey::from_seed([1; 32]));
    let mut server = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls::server_config(&network, &key)).unwrap()));
    let mut client = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls::peer_config(&network, &key)).unwrap()));
    server.transport_config(transport.clone());
    client.transport_config(transport);
    let [mut a, b] = [None, Some(Arc::new(server))].map(|server| {
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        let state = UdpSocketState::new((&socket).into()).unwrap();
        state.set_recv_buffer_size((&socket).into(), 4 << 20).unwrap();
        let endpoint = Endpoint::new(Default::default(), server, false, None);
        Quic { socket, state, endpoint, connection: None, streams: [None; 2], unsent: Vec::new(), got: 0, scratch: vec![0; 16 << 16], out: Vec::new() }
    });
    a.connection = Some(a.endpoint.connect(Instant::now(), client, far(b.socket.local_addr().unwrap()), "peer").unwrap().1);
    [Box::new(a), Box::new(b)]
}

impl End for Quic {
    fn send(&mut self, bytes: &[u8]) {
        self.unsent.extend_from_slice(bytes);
    }

    fn turn(&mut self) -> usize {
        let (now, mut metas) = (Instant::now(), [RecvMeta::default(); 16]);
        loop {
            let mut slices: Vec<_> = self.scratch.chunks_mut(1 << 16).map(std::io::IoSliceMut::new).collect();
            let count = self.state.recv((&self.socket).into(), &mut slices, &mut metas).unwrap_or(0);
            for (meta, slice) in metas[..count].iter().zip(&slices) {
                for datagram in slice[..meta.len].chunks(meta.stride) {
                    match self.endpoint.handle(now, meta.addr, None, None, BytesMut::from(datagram), &mut Vec::new()) {
                        Some(DatagramEvent::NewConnection(it)) => self.connection = Some(self.endpoint.accept(it, now, &mut Vec::new(), None).unwrap().1),
                        Some(DatagramEvent::ConnectionEvent(_, event)) => self.connection.as_mut().unwrap().handle_event(event),
                        _ => {}
                    }
                }
            }
            if count < 16 { break; }
        }
        let Some(connection) = &mut self.connection else { return 0 };
        connection.handle_timeout(now);
        while connection.poll().is_some() {}
        self.streams = [self.streams[0].or_else(|| connection.streams().open(Dir::Uni)), self.streams[1].or_else(|| connection.streams().accept(Dir::Uni))];
        if let Some(id) = self.streams[0].filter(|_| !self.unsent.is_empty()) {
            self.unsent.drain(..connection.send_stream(id).write(&self.unsent).unwrap_or(0));
        }
        if let Some(id) = self.streams[1] {
            let mut stream = connection.recv_stream(id);
            let mut chunks = stream.read(true).unwrap();
            while let Ok(Some(chunk)) = chunks.next(usize::MAX) { self.got += chunk.bytes.len(); }
            _ = chunks.finalize();
        }
        while let Some(it) = connection.poll_transmit(now, 44, &mut self.out) {
            let transmit = quinn_udp::Transmit { destination: it.destination, ecn: None, contents: &self.out[..it.size], segment_size: it.segment_size, src_ip: None };
            _ = self.state.try_send((&self.socket).into(), &transmit);
            self.out.clear();
        }
        self.got
    }

    fn wakes(&mut self) -> (Vec<(BorrowedFd<'_>, bool)>, Option<Instant>) {
        (vec![(self.socket.as_fd(), false)], self.connection.as_mut().and_then(Connection::poll_timeout))
    }
}
