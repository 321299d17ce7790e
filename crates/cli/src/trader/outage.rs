//! A command whose read has failed for an outage says which group did not answer.

use harbourline_client::{Client, Error, Unserved};
use harbourline_types::{GroupId, Reason};
use std::sync::OnceLock;
use std::time::Duration;

const ANSWER_WITHIN: Duration = Duration::from_secs(2);

static CLIENT: OnceLock<Client> = OnceLock::new();

/// A command has one connection to the network.
pub fn note(client: &Client) {
    CLIENT.get_or_init(|| client.clone());
}

/// The groups that give no read now. A broker's refusal does not say which one it could not reach.
async fn try_all(client: &Client) -> Vec<GroupId> {
    let mut reads = tokio::task::JoinSet::new();
    for group in client.genesis().groups() {
        let client = client.with_timeout(ANSWER_WITHIN);
        reads.spawn(async move { client.health(group).await.is_err().then_some(group) });
    }
    let mut silent = Vec::from_iter(reads.join_all().await.into_iter().flatten());
    silent.sort_unstable();
    silent
}

pub async fn explain(error: anyhow::Error) -> anyhow::Error {
    let Some(client) = CLIENT.get() else { return error };
    let silent = match error.downcast_ref() {
        Some(Error::Timeout) => client.silent_groups().await,
        Some(Error::Unserved(Unserved::Rejected(Reason::GroupUnreachable))) => {
            try_all(client).await
        }
        _ => return error,
    };
    let genesis = client.genesis();
    let symbols = silent.iter().filter_map(|group| Some(&*genesis.asset(*group)?.symbol));
    match Vec::from_iter(symbols).join(" or ") {
        symbols if symbols.is_empty() => error,
        symbols => error.context(format!("brokers answer, but none reaches the {symbols} group")),
    }
}
