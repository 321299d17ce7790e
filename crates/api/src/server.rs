//! Accepts connections and speaks HTTP/1.1 on them, within the limits.

use crate::addresses::{Addresses, Visitor};
use crate::{error::Error, limits};
use axum::Router;
use hyper_util::rt::{TokioIo, TokioTimer};
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream};
use tower_service::Service;

pub async fn serve(listener: TcpListener, addresses: Arc<Addresses>, router: Router) {
    loop {
        match listener.accept().await {
            Ok((socket, from)) => match addresses.admit(from.ip(), Instant::now()) {
                Ok(visitor) => drop(tokio::spawn(converse(socket, visitor, router.clone()))),
                Err(error) => drop(turn_away(socket, &error)),
            },
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }
    }
}

/// Says why, without waiting for anything.
fn turn_away(socket: TcpStream, error: &Error) -> std::io::Result<()> {
    let (mut socket, body) = (socket.into_std()?, error.body());
    // Closing with unread bytes sends a reset, which could overtake the answer.
    let _ = socket.read(&mut [0; 4096]);
    let (length, wait) = (body.len(), limits::RETRY_AFTER_SECONDS);
    let answer = format!(
        "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\nretry-after: {wait}\r\n\
         content-type: application/json\r\ncontent-length: {length}\r\n\r\n{body}"
    );
    socket.write_all(answer.as_bytes())
}

async fn converse(socket: TcpStream, visitor: Visitor, router: Router) {
    let _ = socket.set_nodelay(true);
    let mut socket = tokio_io_timeout::TimeoutWriter::new(socket);
    socket.set_timeout(Some(limits::STALL));
    // A WebSocket outlives this function, and keeps its own share of the visitor.
    let visitor = Arc::new(visitor);
    let service = hyper::service::service_fn(|mut request: hyper::Request<_>| {
        request.extensions_mut().insert(visitor.clone());
        router.clone().call(request)
    });
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(limits::STALL)
        .max_buf_size(limits::HEADER_BYTES)
        .serve_connection(TokioIo::new(Box::pin(socket)), service);
    if let Err(error) = connection.with_upgrades().await {
        tracing::trace!(%error, "an HTTP connection ended");
    }
}
