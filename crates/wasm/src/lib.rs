//! A [`Session`] for JavaScript. `clients/typescript/src/embedded.js` is the other side of this.
#![cfg(target_family = "wasm")]

use bytes::Bytes;
use harbourline_calls::Session;
use harbourline_client::{ByUrl, Client, Config, Platform, rt};
use harbourline_types::{Genesis, limits};
use send_wrapper::SendWrapper;
use std::cell::RefCell;
use std::sync::Arc;
use tokio::sync::mpsc;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[derive(Clone, Debug)]
    pub type Host;
    #[wasm_bindgen(method)]
    fn hear(this: &Host, message: &str);
    #[wasm_bindgen(method)]
    fn crash(this: &Host, why: &str);
    #[wasm_bindgen(method, js_name = keptRoster)]
    fn kept_roster(this: &Host) -> Option<String>;
    #[wasm_bindgen(method, js_name = keepRoster)]
    fn keep_roster(this: &Host, text: &str);
    #[wasm_bindgen(method, js_name = whyEnded)]
    fn why_ended(this: &Host, url: &str) -> Option<String>;
    /// `listener` gets each message, and then nothing at the socket's end.
    #[wasm_bindgen(method)]
    fn open(this: &Host, url: &str, listener: &Closure<dyn FnMut(Option<Vec<u8>>)>) -> Socket;

    type Socket;
    #[wasm_bindgen(method)]
    fn send(this: &Socket, frame: &[u8]);
    /// Its listener is not called after this.
    #[wasm_bindgen(method)]
    fn close(this: &Socket);
}

thread_local! {
    /// Whom to tell of a panic, which ends every client of the module.
    static LAST_HOST: RefCell<Option<Host>> = const { RefCell::new(None) };
}

#[derive(Debug)]
struct JavaScript(SendWrapper<Host>);

impl Platform for JavaScript {
    fn open(
        &self,
        url: &str,
        mut outgoing: mpsc::Receiver<Bytes>,
    ) -> mpsc::UnboundedReceiver<Bytes> {
        let (sender, incoming) = mpsc::unbounded_channel();
        let mut open = Some(sender);
        let listener = Closure::new(move |frame: Option<Vec<u8>>| {
            match (frame.filter(|it| it.len() <= limits::MAX_PEER_FRAME), &open) {
                (Some(frame), Some(sender)) => drop(sender.send(frame.into())),
                _ => open = None,
            }
        });
        let socket = self.0.open(url, &listener);
        rt::spawn(async move {
            while let Some(frame) = outgoing.recv().await {
                socket.send(&frame);
            }
            socket.close();
            drop(listener);
        });
        incoming
    }

    fn why_ended(&self, url: &str) -> Option<String> {
        self.0.why_ended(url)
    }

    fn kept_roster(&self) -> Option<String> {
        self.0.kept_roster()
    }

    fn keep_roster(&self, text: String) {
        self.0.keep_roster(&text);
    }
}

/// Freeing it closes the client.
#[wasm_bindgen]
pub struct Core(Session);

#[wasm_bindgen]
impl Core {
    #[wasm_bindgen(constructor)]
    pub fn new(genesis: &str, urls: Vec<String>, host: Host) -> Result<Core, JsError> {
        LAST_HOST.set(Some(host.clone()));
        std::panic::set_hook(Box::new(|panic| {
            LAST_HOST.with_borrow(|host| host.iter().for_each(|it| it.crash(&panic.to_string())));
        }));
        let platform = Arc::new(JavaScript(SendWrapper::new(host.clone())));
        let config = Config { by_url: Some(ByUrl { urls, platform }), ..Config::default() };
        let (session, mut messages) =
            Session::new(Client::connect(Genesis::from_json(genesis)?.into(), config)?);
        rt::spawn(async move {
            while let Some(message) = messages.recv().await {
                host.hear(&message);
            }
        });
        Ok(Core(session))
    }

    pub fn send(&mut self, message: &str) -> Result<(), JsError> {
        Ok(self.0.hear(message)?)
    }
}
