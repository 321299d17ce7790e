//! Three threads, each with its own connection to the peer, so that no amount of reading holds up
//! an order or uses up the rate that the peer allows for orders.

use crate::error::{Code, Result};
use crate::{Setup, app::App};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use std::{cell::Cell, io, panic::AssertUnwindSafe, sync::Arc};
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

thread_local!(static IS_OURS: Cell<bool> = const { Cell::new(false) });

/// Whether this is a thread of the API. It shares no state with the peer, and a panic there fails
/// only the calls that it touches.
pub fn contains_panics() -> bool {
    IS_OURS.get()
}

/// Has a panic in `work` end it with an error, for a task whose silence would leave others waiting.
pub async fn unless_it_panics<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let ended = AssertUnwindSafe(work).catch_unwind().await;
    ended.unwrap_or_else(|_| {
        Err(Code::Unavailable.because("this broker has met a fault of its own"))
    })
}

/// Starts a thread that sleeps until it is given work. A nicer one gives way to the peer's.
fn thread(name: &str, niceness: i32) -> io::Result<Handle> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.on_thread_start(|| IS_OURS.set(true));
    let runtime = builder.enable_all().max_blocking_threads(4).build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        IS_OURS.set(true);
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
        reads.runtime.spawn(reads.app.gateway.clone().keep_lease());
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
