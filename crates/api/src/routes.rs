//! Which call serves which path, and what is done for all of them.

use crate::calls::{accounts, actions, candles, claims, fills, groups, markets, network, peer};
use crate::lanes::{self, Lane, Lanes};
use crate::{
    addresses::Visitor, app::App, call::KnownParameters, error::Code, page, stream, versions,
};
use axum::extract::Request;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Extension, Router};
use std::{sync::Arc, time::Instant};

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";

/// Each path with its call, and the query parameters that the call takes.
type Routes = Vec<(&'static str, MethodRouter<Arc<App>>, &'static [&'static str])>;

const ACCOUNT_PAGE: &[&str] = &["asset", "height", "records", "certificates", "limit"];

fn order_calls() -> Routes {
    vec![
        ("/v1/prepare", post(actions::prepare), &[]),
        ("/v1/requests", post(actions::submit), &["wait_ms", "early"]),
        ("/v1/openapi.yaml", get(network::openapi), &[]),
        ("/v1/status", get(peer::status), &[]),
        ("/health", get(peer::health), &[]),
        ("/ready", get(peer::ready), &[]),
        ("/metrics", get(peer::metrics), &[]),
    ]
}

fn read_calls() -> Routes {
    vec![
        ("/v1/network", get(network::network), &[]),
        ("/v1/matches", post(actions::match_offers), &[]),
        ("/v1/actions/{id}", get(actions::fate), &[]),
        ("/v1/balances", get(accounts::balances), &["accounts", "assets"]),
        (
            "/v1/accounts/{account}/orders",
            get(accounts::orders),
            &["asset", "after", "limit", "details", "id", "client_id", "signer"],
        ),
        ("/v1/depth", get(markets::depth), &["market", "limit", "bids_after", "asks_after"]),
        ("/v1/groups", get(groups::health), &["assets", "roll_call"]),
        ("/v1/stream", get(stream::open), &[]),
    ]
}

fn history_calls() -> Routes {
    vec![
        ("/v1/genesis", get(network::genesis), &[]),
        ("/v1/opening", get(network::opening), &[]),
        ("/v1/demo-traders", get(network::demo_traders), &[]),
        ("/v1/accounts/{account}/history", get(accounts::history), ACCOUNT_PAGE),
        ("/v1/accounts/{account}/fills", get(accounts::fills), ACCOUNT_PAGE),
        ("/v1/trades", get(markets::trades), &["market", "from", "limit"]),
        ("/v1/candles", get(candles::candles), &["market", "interval_ms", "from", "limit"]),
        ("/v1/offers/{id}/claims", get(claims::claims), &["height", "limit"]),
        ("/v1/fills/{at}", get(fills::certificate), &[]),
        ("/v1/records/{at}", get(groups::record), &[]),
        ("/v1/commits", get(groups::commits), &["asset", "height", "limit", "records"]),
    ]
}

pub fn router(lanes: &Lanes) -> Router {
    let serve = |lane: &Lane, routes: Routes| -> Router {
        let router = routes.into_iter().fold(Router::new(), |router, (path, methods, known)| {
            router.route(path, methods.route_layer(Extension(KnownParameters(known))))
        });
        router.method_not_allowed_fallback(other_method).with_state(lane.app.clone())
    };
    let elsewhere = |lane: &Lane, routes| {
        serve(lane, routes)
            .layer(middleware::from_fn_with_state(lane.runtime.clone(), lanes::cross))
    };
    let files = page::routes().map(|(path, methods)| (path, methods, &[][..]));
    serve(&lanes.orders, order_calls().into_iter().chain(files).collect())
        .merge(elsewhere(&lanes.reads, read_calls()))
        .merge(elsewhere(&lanes.history, history_calls()))
        .fallback(async || Code::NotFound.because("there is no such call; see /v1/openapi.yaml"))
        .layer(middleware::from_fn(around))
}

/// Answers a browser's preflight, and refuses any other method.
async fn other_method(method: Method) -> Response {
    if method != Method::OPTIONS {
        return Code::MethodNotAllowed.because("this path takes another method").into_response();
    }
    let allowed = [(header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type")];
    (StatusCode::NO_CONTENT, allowed).into_response()
}

/// Charges each call and sets its headers. No call depends on a cookie or on who asks, so pages of
/// any origin may make them.
async fn around(
    Extension(visitor): Extension<Arc<Visitor>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response =
        match visitor.charge(Instant::now()).and(versions::check(request.headers(), request.uri()))
        {
            Ok(()) => next.run(request).await,
            Err(error) => error.into_response(),
        };
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

#[cfg(test)]
mod tests {
    use crate::call::COMMON_PARAMETERS;
    use serde_json::Value;
    use std::collections::{BTreeMap, BTreeSet};

    /// The tests on a real network check each path's methods and answers.
    #[test]
    fn the_description_has_exactly_the_routes_and_their_parameters() {
        let document: Value = serde_norway::from_str(crate::calls::network::OPENAPI).unwrap();
        let own_parameters = |path: &Value| -> BTreeSet<String> {
            let operation = path.get("get").unwrap_or(&path["post"]);
            let listed = operation["parameters"].as_array().into_iter().flatten();
            let spelt_out = listed.map(|parameter| match parameter["$ref"].as_str() {
                Some(shared) => document.pointer(&shared[1..]).unwrap(),
                None => parameter,
            });
            let in_query = spelt_out.filter(|parameter| parameter["in"] == "query");
            let names = in_query.map(|parameter| parameter["name"].as_str().unwrap());
            names.filter(|name| !COMMON_PARAMETERS.contains(name)).map(str::to_owned).collect()
        };
        let paths = document["paths"].as_object().unwrap();
        let described = paths.iter().map(|(name, path)| (name.as_str(), own_parameters(path)));
        let routes = [super::order_calls(), super::read_calls(), super::history_calls()].concat();
        let served = routes.iter().map(|(path, _, known)| {
            (*path, known.iter().map(|name| name.to_string()).collect::<BTreeSet<_>>())
        });
        assert_eq!(described.collect::<BTreeMap<_, _>>(), served.collect());
    }
}
