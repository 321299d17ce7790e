//! One TLS connection to a broker.

use bytes::{Bytes, BytesMut};
use harbourline_link::wire::{Agreement, Mismatch, Notice};
use harbourline_link::{frame, tls};
use harbourline_types::{NetworkId, PublicKey, limits};
use std::io;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio_rustls::{TlsConnector, client::TlsStream};

/// TCP doubles its wait at each try, so a new dial finds a healed link sooner than an old one.
const CONNECT_WITHIN: Duration = Duration::from_secs(4);

/// A session with a broker whose key has been checked.
pub struct Session(Box<TlsStream<TcpStream>>);

/// Who answered a dial.
pub enum Dialled {
    Broker(Session),
    /// A peer with another key than was expected, and the first frame that it sent.
    Stranger(Bytes),
    Unfit(Mismatch),
}

pub async fn dial(
    network: &NetworkId,
    address: &str,
    expected: Option<PublicKey>,
) -> io::Result<Dialled> {
    let socket = tokio::time::timeout(CONNECT_WITHIN, TcpStream::connect(address)).await??;
    socket.set_nodelay(true)?;
    let connector = TlsConnector::from(tls::client_config(network));
    let mut stream = connector.connect(tls::server_name(), socket).await?;
    let (agreement, key) = (Agreement::of(stream.get_ref().1), stream.get_ref().1);
    if let Some(mismatch) = agreement.mismatch() {
        return Ok(Dialled::Unfit(mismatch));
    }
    if agreement != Agreement::Notice && tls::remote_key(key) == expected {
        return Ok(Dialled::Broker(Session(Box::new(stream))));
    }
    let frame = read_frame(&mut stream, &mut BytesMut::new()).await?;
    Ok(match agreement {
        Agreement::Notice => Dialled::Unfit(Notice::read(&frame, network)),
        _ => Dialled::Stranger(frame),
    })
}

impl Session {
    /// Carries frames both ways until either way ends.
    pub async fn converse<F: Future<Output = ()>>(
        self,
        outgoing: mpsc::Receiver<Bytes>,
        pass_on: impl Fn(Bytes) -> F,
    ) -> io::Result<()> {
        let ((mut reader, writer), mut buffer) = (tokio::io::split(*self.0), BytesMut::new());
        let read = async {
            loop {
                pass_on(read_frame(&mut reader, &mut buffer).await?).await;
            }
        };
        tokio::select! {
            result = read => result,
            result = write_frames(writer, outgoing) => result,
        }
    }
}

impl crate::Client {
    /// Opens one more session with a broker that answers, for frames that another client makes and
    /// verifies. Calls with different numbers are spread over those brokers.
    pub async fn open_session(&self, number: usize) -> io::Result<Session> {
        let members = self.answering_members().await;
        self.session_with(members.get(number % members.len().max(1))).await
    }

    /// The same with the holder of a seat.
    pub async fn open_session_at(&self, peer: harbourline_types::PeerId) -> io::Result<Session> {
        self.session_with(self.holder_of(peer).await.as_ref()).await
    }

    async fn session_with(
        &self,
        member: Option<&harbourline_types::Member>,
    ) -> io::Result<Session> {
        let member = member.ok_or(io::ErrorKind::NotConnected)?;
        match dial(self.genesis().id(), &member.address, Some(member.key)).await? {
            Dialled::Broker(session) => Ok(session),
            _ => Err(io::ErrorKind::ConnectionRefused.into()),
        }
    }
}

async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    buffer: &mut BytesMut,
) -> io::Result<Bytes> {
    loop {
        if let Some(frame) =
            frame::take(buffer, limits::MAX_PEER_FRAME).map_err(io::Error::other)?
        {
            return Ok(frame);
        }
        buffer.reserve(16 << 10);
        if reader.read_buf(buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
}

async fn write_frames(
    mut writer: impl AsyncWrite + Unpin,
    mut outgoing: mpsc::Receiver<Bytes>,
) -> io::Result<()> {
    let (mut frames, mut bytes) = (Vec::new(), Vec::new());
    while outgoing.recv_many(&mut frames, 64).await > 0 {
        frames.drain(..).for_each(|next| frame::put(&next, &mut bytes));
        writer.write_all(&bytes).await?;
        writer.flush().await?;
        bytes.clear();
    }
    Ok(())
}
