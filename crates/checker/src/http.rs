//! Plain HTTP calls, and trying again.

use crate::log::now_ms;
use anyhow::{Result, ensure};
use std::{thread::sleep, time::Duration};

pub const RETRY_GAP: Duration = Duration::from_millis(200);

/// An HTTP client.
pub struct Http(ureq::Agent);

impl Default for Http {
    fn default() -> Self {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let config = config.timeout_connect(Some(Duration::from_secs(2)));
        Self(config.max_idle_connections(512).max_idle_connections_per_host(8).build().into())
    }
}

impl Http {
    /// Posts `body`, or gets if there is none. Any status but 200 is an error.
    pub fn text(&self, url: &str, body: Option<&str>, patience_s: u64) -> Result<String> {
        self.text_with(url, body, None, patience_s)
    }

    /// The same. A get shows `pass`.
    pub fn text_with(
        &self,
        url: &str,
        body: Option<&str>,
        pass: Option<&str>,
        patience_s: u64,
    ) -> Result<String> {
        let patience = Some(Duration::from_secs(patience_s));
        let mut response = match body {
            Some(body) => {
                let request = self.0.post(url).content_type("application/json");
                request.config().timeout_global(patience).build().send(body)?
            }
            None => {
                let mut request = self.0.get(url);
                if let Some(pass) = pass {
                    request = request.header("Authorization", format!("Harbourline {pass}"));
                }
                request.config().timeout_global(patience).build().call()?
            }
        };
        let text = response.body_mut().with_config().limit(1 << 30).read_to_string()?;
        ensure!(response.status() == 200, "{text}");
        Ok(text)
    }
}

/// Calls `attempt` until it succeeds, or `patience_s` has passed.
pub fn persist<T>(patience_s: u64, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = now_ms() + patience_s * 1000;
    loop {
        match attempt() {
            Err(_) if now_ms() < deadline => sleep(RETRY_GAP),
            result => return result,
        }
    }
}
