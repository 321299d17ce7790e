//! What is done for every call: its caller is counted, and its answer gets the common headers.

use crate::{addresses::Visitor, error::Result, limits, versions};
use axum::Extension;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;
use std::{sync::Arc, time::Instant};

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";

/// No call depends on a cookie or on who asks, so pages of any origin may make them.
pub async fn around(
    Extension(connection): Extension<Arc<Visitor>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = admit(connection, request, next).await.into_response();
    let should_wait = [StatusCode::TOO_MANY_REQUESTS, StatusCode::SERVICE_UNAVAILABLE];
    let wait = should_wait.contains(&response.status()).then_some(limits::RETRY_AFTER_SECONDS);
    let common = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (header::ACCESS_CONTROL_EXPOSE_HEADERS, "retry-after, harbourline-crowded"),
    ];
    for (name, value) in common.into_iter().chain(wait.map(|wait| (header::RETRY_AFTER, wait))) {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

async fn admit(connection: Arc<Visitor>, mut request: Request, next: Next) -> Result<Response> {
    let now = Instant::now();
    let caller = connection.caller((request.version(), request.headers()), now)?;
    caller.charge(now)?;
    if head_bytes(&request) > limits::HEADER_BYTES {
        return Ok(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE.into_response());
    }
    versions::check(request.headers())?;
    request.extensions_mut().insert(caller.clone());
    // The body keeps the caller counted until it is sent.
    let keep = move |error| (error, &caller).0;
    Ok(next.run(request).await.map(|body| Body::new(body.map_err(keep))))
}

/// The server refuses a head that is still unfinished at the limit, but not a longer one that came
/// in one piece.
fn head_bytes(request: &Request) -> usize {
    let lines = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len() + 4);
    request.uri().path_and_query().map_or(0, |target| target.as_str().len()) + lines.sum::<usize>()
}
