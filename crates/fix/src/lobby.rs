//! Connections that have yet to log on. They are few, so that strangers cannot use up the open files.

use harbourline_link::address::subscriber;
use std::collections::HashMap;
use std::net::IpAddr;
use tokio::task::JoinHandle;

const MOST_WAITING: usize = 128;

/// Each connection's address and task, oldest first.
#[derive(Default)]
pub struct Lobby(Vec<(IpAddr, JoinHandle<()>)>);

impl Lobby {
    /// Past the limit, the address with the most connections has lost its oldest when this returns.
    pub async fn add(&mut self, from: IpAddr, task: JoinHandle<()>) {
        self.0.retain(|(_, task)| !task.is_finished());
        self.0.push((subscriber(from), task));
        if self.0.len() <= MOST_WAITING {
            return;
        }
        let mut counts = HashMap::<IpAddr, usize>::new();
        self.0.iter().for_each(|(from, _)| *counts.entry(*from).or_default() += 1);
        if let Some(at) = (0..self.0.len()).rev().max_by_key(|at| counts[&self.0[*at].0]) {
            let (_, task) = self.0.remove(at);
            task.abort();
            drop(task.await);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;

    #[tokio::test]
    async fn idle_strangers_hold_few_sockets_and_push_out_only_their_own() {
        let (mut lobby, sockets) = (Lobby::default(), [Arc::new(()), Arc::new(())]);
        for host in [0].into_iter().chain([1; 1100]) {
            let socket = sockets[usize::from(host)].clone();
            let task = tokio::spawn(async move {
                std::future::pending::<()>().await;
                drop(socket);
            });
            lobby.add([127, 0, 0, host].into(), task).await;
        }
        assert_eq!(sockets.each_ref().map(|it| Arc::strong_count(it) - 1), [1, MOST_WAITING - 1]);
    }
}
