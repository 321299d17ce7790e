//! Three threads, each with its own connection to the peer, so that no amount of reading holds up
//! an order or uses up the rate that the peer allows for orders.

use crate::{Setup, app::App, error::Code};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use std::{io, sync::Arc};
use tokio::{runtime::Handle, sync::Semaphore};
use tokio_util::task::AbortOnDropHandle;

#[derive(Clone)]
pub struct Lane {
    pub runtime: Handle,
    pub app: Arc<App>,
}

pub struct Lanes {
    /// Sockets, orders, and calls that need no group.
    pub orders: Lane,
    /// Current state, and streams.
    pub reads: Lane,
    pub history: Lane,
}

/// Starts a thread that sleeps until it is given work. A nicer one gives way to the peer's.
fn thread(name: &str, niceness: i32) -> io::Result<Handle> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().max_blocking_threads(4).build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        // On Linux this concerns the calling thread alone.
        if let Err(error) = rustix::process::nice(niceness) {
            tracing::warn!(%error, "cannot lower an HTTP thread's priority");
        }
        runtime.block_on(std::future::pending::<()>())
    })?;
    Ok(handle)
}

impl Lanes {
    pub fn start(setup: &Setup) -> io::Result<Lanes> {
        let unsent_kib = Arc::new(Semaphore::new(usize::from(setup.limits.unsent_mib) << 10));
        let slowest = thread("http-history", 10)?;
        let lane =
            |runtime| Lane { runtime, app: App::new(setup, unsent_kib.clone(), slowest.clone()) };
        let (orders, reads) = (lane(thread("http", 0)?), lane(thread("http-reads", 5)?));
        Ok(Lanes { orders, reads, history: lane(slowest.clone()) })
    }
}

/// Runs a whole call on another lane's thread.
pub async fn cross(State(runtime): State<Handle>, request: Request, next: Next) -> Response {
    finish_on(&runtime, next.run(request)).await
}

/// Runs the rest of a call on another lane's thread, until it ends or its caller leaves.
pub async fn finish_on(
    runtime: &Handle,
    rest: impl Future<Output = Response> + Send + 'static,
) -> Response {
    let answer = AbortOnDropHandle::new(runtime.spawn(rest)).await;
    answer.unwrap_or_else(|error| Code::Unavailable.because(error).into_response())
}
