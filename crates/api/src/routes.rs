//! Which call serves which path.

use crate::calls::{
    accounts, actions, candles, claims, fills, groups, listings, markets, members, network, past,
    peer,
};
use crate::directory::by_market;
use crate::lanes::{self, Lane, Lanes};
use crate::{app::App, call::KnownParameters, door, error::Code, stream};
use axum::http::{Method, StatusCode, header};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Extension, Router, middleware};
use std::sync::Arc;

/// A path with its call, and the query parameters that the call takes.
type Route = (&'static str, MethodRouter<Arc<App>>, &'static [&'static str]);
type Routes = Vec<Route>;

const ACCOUNT_PAGE: &[&str] = &["asset", "height", "records", "certificates", "requests", "limit"];

fn order_calls() -> Routes {
    vec![
        ("/v1/prepare", post(actions::prepare), &[]),
        (
            "/v1/requests",
            post(actions::submit),
            &["wait_ms", "records", "early", "quote", "cancels"],
        ),
        ("/v1/room", get(actions::room), &["asset", "actions"]),
        ("/v1/session", get(crate::session::open), &[]),
        ("/v1/openapi.yaml", get(network::openapi), &[]),
    ]
}

/// HAProxy's default check asks with OPTIONS, and would take a preflight's answer for a yes.
fn probes() -> Routes {
    vec![
        ("/health", get(peer::health).options(peer::health), &[]),
        ("/ready", get(peer::ready).options(peer::ready), &[]),
    ]
}

/// What only the operator should see.
fn admin_calls() -> Routes {
    vec![("/v1/status", get(peer::status), &[]), ("/metrics", get(peer::metrics), &[])]
}

fn read_calls() -> Routes {
    vec![
        ("/v1/network", get(network::network), &[]),
        ("/v1/markets", get(listings::markets), &["assets"]),
        ("/v1/newcomers", get(listings::newcomers), &["known"]),
        ("/v1/matches", post(actions::match_offers), &[]),
        ("/v1/actions/{id}", get(actions::fate), &[]),
        ("/v1/balances", get(accounts::balances), &["accounts", "assets"]),
        (
            "/v1/accounts/{account}/orders",
            get(accounts::orders),
            &["asset", "after", "limit", "details", "records", "id", "client_id", "signer"],
        ),
        ("/v1/accounts/{account}/keys", get(accounts::keys), &["asset", "viewing"]),
        ("/v1/accounts/{account}/grants", get(accounts::grants), &["asset"]),
        (
            "/v1/depth",
            get(|call| by_market(call, markets::depth)),
            &["market", "limit", "bids_after", "asks_after"],
        ),
        ("/v1/groups", get(groups::health), &["assets", "roll_call"]),
        ("/v1/handovers", get(members::handovers), &["asset", "known"]),
        ("/v1/header", get(members::header), &["asset", "height"]),
        ("/v1/ticker", get(|call| by_market(call, candles::ticker)), &["market"]),
        ("/v1/watermark", get(|call| by_market(call, markets::watermark)), &["market"]),
        ("/v1/locks", get(members::locks), &["asset"]),
        ("/v1/stream", get(stream::open), &[]),
    ]
}

fn history_calls() -> Routes {
    vec![
        ("/v1/genesis", get(network::genesis), &[]),
        ("/v1/opening", get(network::opening), &["asset"]),
        ("/v1/demo-traders", get(network::demo_traders), &[]),
        ("/v1/accounts/{account}/history", get(accounts::history), ACCOUNT_PAGE),
        ("/v1/accounts/{account}/fills", get(accounts::fills), ACCOUNT_PAGE),
        ("/v1/trades", get(|call| by_market(call, markets::trades)), &["market", "from", "limit"]),
        (
            "/v1/candles",
            get(|call| by_market(call, candles::candles)),
            &["market", "interval_ms", "from", "since", "before", "limit"],
        ),
        ("/v1/offers/{id}/claims", get(claims::claims), &["height", "limit"]),
        ("/v1/proofs/{kind}/{id}", get(claims::proof), &["claimant"]),
        ("/v1/fills/{at}", get(fills::certificate), &[]),
        ("/v1/fills/{at}/certificate", get(fills::file), &[]),
        ("/v1/actions/{id}/request", get(past::request), &[]),
        ("/v1/actions/{id}/receipt", get(past::receipt), &["wait_ms"]),
        ("/v1/times", get(past::times), &["asset", "heights"]),
        ("/v1/records/{at}", get(groups::record), &[]),
        ("/v1/commits", get(groups::commits), &["asset", "height", "limit", "records"]),
    ]
}

fn serve(lane: &Lane, routes: impl IntoIterator<Item = Route>) -> Router {
    let router = routes.into_iter().fold(Router::new(), |router, (path, methods, known)| {
        router.route(path, methods.route_layer(Extension(KnownParameters(known))))
    });
    router.method_not_allowed_fallback(other_method).with_state(lane.app.clone())
}

fn enclose(router: Router) -> Router {
    let unknown = async || Code::NotFound.because("there is no such call; see /v1/openapi.yaml");
    router.fallback(unknown).layer(middleware::from_fn(door::around))
}

pub fn router(lanes: &Lanes) -> Router {
    let home = get(async || Html(include_str!("home.html")));
    with_page(lanes, Router::new().route("/", home), probes())
}

/// For the trader's own program, which has no peer to probe.
pub fn own_router(lanes: &Lanes, page: Router) -> Router {
    with_page(lanes, page, Vec::new())
}

fn with_page(lanes: &Lanes, page: Router, probes: Routes) -> Router {
    let elsewhere = |lane: &Lane, routes| {
        serve(lane, routes)
            .layer(middleware::from_fn_with_state(lane.runtime.clone(), lanes::cross))
    };
    let router = serve(&lanes.orders, order_calls().into_iter().chain(probes))
        .merge(page)
        .merge(elsewhere(&lanes.reads, read_calls()))
        .merge(elsewhere(&lanes.history, history_calls()));
    enclose(router)
}

pub fn admin_router(lanes: &Lanes) -> Router {
    enclose(serve(&lanes.orders, admin_calls().into_iter().chain(probes())))
}

/// Answers a browser's preflight, and refuses any other method.
async fn other_method(method: Method) -> Response {
    if method != Method::OPTIONS {
        return Code::MethodNotAllowed.because("this path takes another method").into_response();
    }
    let allowed = [(header::ACCESS_CONTROL_ALLOW_HEADERS, "content-type, authorization")];
    (StatusCode::NO_CONTENT, allowed).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;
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
        let routes =
            [order_calls(), read_calls(), history_calls(), admin_calls(), probes()].concat();
        let served = routes.iter().map(|(path, _, known)| {
            (*path, known.iter().map(|name| name.to_string()).collect::<BTreeSet<_>>())
        });
        assert_eq!(described.collect::<BTreeMap<_, _>>(), served.collect());
    }
}
