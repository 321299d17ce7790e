//! One call's parameters, body and answer.

use crate::error::{Code, Error, Result};
use crate::{app::App, bundle::Bundle, gateway::Read, limits};
use axum::body::Body;
use axum::extract::{FromRequestParts, Query as QueryString, RawPathParams};
use axum::http::{header, request::Parts};
use axum::response::{IntoResponse, Response};
use harbourline_client::{CheckedFile, SavedError};
use harbourline_types::{GroupId, MarketId, Pair, Pass, Query, Tag, limits::MAX_PAGE};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::collections::HashMap;
use std::{fmt::Display, ops::RangeInclusive, str::FromStr, sync::Arc};

/// The query parameters that every call takes.
pub const COMMON_PARAMETERS: [&str; 2] = ["evidence", "nonce"];

/// The word before a pass in the `Authorization` header.
const PASS_SCHEME: &str = "Harbourline";

/// The other query parameters of one call.
#[derive(Clone, Copy)]
pub struct KnownParameters(pub &'static [&'static str]);

impl KnownParameters {
    /// Ignoring a parameter would answer another question than the caller's.
    fn check(self, name: &str) -> Result<()> {
        let known = || self.0.iter().chain(&COMMON_PARAMETERS).copied();
        known().any(|known| known == name).then_some(()).ok_or_else(|| {
            let known = known().collect::<Vec<_>>().join(", ");
            malformed(format!("this call has no parameter `{name:.40}`; it takes {known}"))
        })
    }
}

pub struct Call {
    pub app: Arc<App>,
    pub nonce: Option<Tag>,
    /// Whether the caller wants the evidence.
    pub evidence: bool,
    /// From the path and the query string.
    parameters: HashMap<String, String>,
}

pub fn malformed(message: impl ToString) -> Error {
    Code::Malformed.because(message)
}

pub fn parse<T: FromStr<Err: Display>>(name: &str, text: &str) -> Result<T> {
    text.parse().map_err(|error| malformed(format!("{name}: {error}")))
}

pub fn json_response(text: impl Into<Body>) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], text.into()).into_response()
}

/// Reads a JSON body, whatever its stated type.
pub async fn json_body<T: DeserializeOwned>(body: Body) -> Result<T> {
    let reading = Limited::new(body, limits::BODY_BYTES).collect();
    let bytes = match tokio::time::timeout(limits::STALL, reading).await {
        Ok(Ok(collected)) => collected.to_bytes(),
        Ok(Err(error)) if error.is::<LengthLimitError>() => {
            let message = format!("a body has at most {} bytes", limits::BODY_BYTES);
            return Err(Code::TooLarge.because(message));
        }
        Ok(Err(error)) => return Err(malformed(error)),
        Err(_) => return Err(Code::TooSlow.because("the body took too long to arrive")),
    };
    let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    serde_json::from_slice(json).map_err(|error| malformed(format!("the JSON body: {error}")))
}

/// The header that lists the assets for which a caller should ask for room before it signs.
const CROWDED: &str = "harbourline-crowded";

/// The pass that a call bears. A proxy's own scheme of authorisation is left alone.
fn pass_in(parts: &Parts) -> Result<Option<Pass>> {
    let value = parts.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let words = value.and_then(|value| value.split_once(' '));
    let text = words.filter(|(scheme, _)| scheme.eq_ignore_ascii_case(PASS_SCHEME));
    text.map(|(_, text)| parse("Authorization", text.trim())).transpose()
}

impl FromRequestParts<Arc<App>> for Call {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Call> {
        let QueryString(pairs) =
            QueryString::<Vec<(String, String)>>::try_from_uri(&parts.uri).map_err(malformed)?;
        let known = parts.extensions.get().copied().unwrap_or(KnownParameters(&[]));
        pairs.iter().try_for_each(|(name, _)| known.check(name))?;
        let path = RawPathParams::from_request_parts(parts, app).await.map_err(malformed)?;
        let path = path.iter().map(|(name, value)| (name.to_owned(), value.to_owned()));
        let mut parameters = HashMap::new();
        for (name, value) in pairs.into_iter().chain(path) {
            if parameters.insert(name.clone(), value).is_some() {
                return Err(malformed(format!("{name:.40} is given twice")));
            }
        }
        let call =
            Call { app: app.showing(pass_in(parts)?), nonce: None, evidence: true, parameters };
        let symbols = ["asset", "assets"].iter().filter_map(|name| call.parameters.get(*name));
        for symbol in symbols.flat_map(|list| list.split(',')).collect::<Vec<_>>() {
            app.look_up_asset(symbol).await?;
        }
        let means_all = known.0.contains(&"assets") && call.means_all_assets();
        if means_all && let Ok(client) = app.gateway.client().await {
            client.catch_up().await;
        }
        let evidence = call.optional("evidence")?.unwrap_or(true);
        Ok(Call { nonce: call.optional("nonce")?, evidence, ..call })
    }
}

impl Call {
    pub fn optional<T: FromStr<Err: Display>>(&self, name: &str) -> Result<Option<T>> {
        self.parameters.get(name).map(|text| parse(name, text)).transpose()
    }

    pub fn required<T: FromStr<Err: Display>>(&self, name: &str) -> Result<T> {
        self.optional(name)?.ok_or_else(|| malformed(format!("the parameter {name} is missing")))
    }

    pub fn number(&self, name: &str, range: RangeInclusive<u64>) -> Result<Option<u64>> {
        match self.optional(name)? {
            Some(number) if !range.contains(&number) => {
                Err(malformed(format!("{name} must be from {} to {}", range.start(), range.end())))
            }
            number => Ok(number),
        }
    }

    pub fn limit(&self) -> Result<u32> {
        Ok(self.number("limit", 1..=MAX_PAGE.into())?.unwrap_or(100) as u32)
    }

    pub fn height(&self) -> Result<Option<u64>> {
        self.number("height", 1..=(1 << 53) - 1)
    }

    pub fn asset(&self) -> Result<GroupId> {
        Ok(self.app.genesis.find_asset(&self.required::<String>("asset")?)?.0)
    }

    pub fn means_all_assets(&self) -> bool {
        !self.parameters.contains_key("assets")
    }

    /// The groups named, each once, or else all that are known.
    pub fn assets(&self) -> Result<Vec<GroupId>> {
        let genesis = &self.app.genesis;
        let Some(list) = self.parameters.get("assets") else {
            return Ok(genesis.groups().collect());
        };
        let mut groups = Vec::new();
        for symbol in list.split(',') {
            let (group, _) = genesis.find_asset(symbol)?;
            if !groups.contains(&group) {
                groups.push(group);
            }
        }
        Ok(groups)
    }

    pub fn market(&self) -> Result<(MarketId, Pair)> {
        Ok(self.app.genesis.find_market(&self.required::<String>("market")?)?)
    }

    /// The same call, about `market` whatever its name comes to mean.
    pub fn about(&self, market: MarketId) -> Call {
        let mut parameters = self.parameters.clone();
        parameters.insert("market".to_owned(), format!("id:{market}"));
        Call { app: self.app.clone(), parameters, ..*self }
    }

    /// A certified read under the caller's nonce (R3).
    pub async fn read(&self, group: GroupId, query: Query) -> Result<Read> {
        self.app.gateway.read(group, query, self.nonce).await
    }

    pub fn plain(&self, answer: Value) -> Result<Response> {
        self.respond(self.app.text(&answer)?)
    }

    /// A file as the command line saves it. It goes without the word of a group that is out of reach.
    pub async fn file(
        &self,
        file: std::result::Result<CheckedFile, SavedError>,
    ) -> Result<Response> {
        let (mut file, mut text) = (file.map_err(|_| Error::senseless())?, Vec::new());
        let client = self.app.gateway.client().await?;
        _ = tokio::time::timeout(limits::PAGE_TIME, client.vouch_for(&mut file)).await;
        file.write(client.genesis(), &mut text).map_err(|_| Error::senseless())?;
        self.respond(self.app.count(text)?)
    }

    fn respond(&self, text: impl Into<Body>) -> Result<Response> {
        let mut response = json_response(text);
        let crowded =
            self.app.gateway.crowded().into_iter().filter_map(|it| self.app.genesis.asset(it));
        let symbols = Vec::from_iter(crowded.map(|asset| asset.symbol.as_str())).join(",");
        if !symbols.is_empty()
            && let Ok(value) = symbols.try_into()
        {
            response.headers_mut().insert(CROWDED, value);
        }
        Ok(response)
    }

    pub async fn proven(&self, mut answer: Value, bundle: Bundle) -> Result<Response> {
        bundle.attach(&self.app.gateway, &mut answer, self.evidence).await;
        self.plain(answer)
    }
}
