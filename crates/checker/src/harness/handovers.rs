//! Gives a seat to a new member, with the operators' commands, and brings retired members back.

use super::layout::{Holder, output, run};
use super::peers::{Peers, Process};
use crate::http::{Http, persist};
use crate::wire::{Key, Member};
use anyhow::{Context, Result};
use serde_json::Value;
use std::{fs, process::Command};

const PATIENCE_S: u64 = 60;
/// What the command says beside a proven liar, once a group's ledger is no longer small.
const ADVICE: &str = "approve again with --allow-pause";

impl Peers {
    /// The firm stops its peer, and starts one with a new key and an empty disk at the same address.
    pub fn change_key(&self, peer: usize, approvers: &[usize]) -> Result<Member> {
        let next =
            self.layout.successor(peer, &self.layout.member(self.layout.holder(peer))?.address)?;
        self.kill(peer)?;
        self.layout.seat(next)?;
        self.start(peer)?;
        self.approve(next, approvers, &self.layout.url(peer))
    }

    /// A newcomer at a new address takes over from a running member. It then restarts, to serve HTTP where that one did.
    pub fn change_member(&self, peer: usize, approvers: &[usize]) -> Result<Member> {
        let next = self.layout.successor(peer, &self.layout.next_address(peer))?;
        let (newcomer, url) = (self.spawn(next)?, self.layout.spare_url(next));
        let member = self.approve(next, approvers, &url)?;
        super::peers::await_ready(&url)?;
        self.kill(peer)?;
        newcomer.stop()?;
        self.layout.seat(next)?;
        self.start(peer)?;
        Ok(member)
    }

    /// An operator whose command fails runs it again as it advises, unless the newcomer at `url` has its seat by then.
    fn approve(&self, next: Holder, approvers: &[usize], url: &str) -> Result<Member> {
        let (layout, http) = (&self.layout, Http::default());
        let seat = layout.seat_name(next.peer)?;
        for approver in approvers {
            let mut approve = self.command(*approver);
            approve.args(["member", "approve"]).arg(layout.folder_of(next).join("member.json"));
            approve
                .args(["--seat", &seat, "--config"])
                .arg(layout.folder(*approver).join("node.toml"));
            persist(PATIENCE_S, || {
                let is_ready = || http.text(&format!("{url}/ready"), None, 3).is_ok();
                let result = run(&mut approve);
                let asks = |error: &anyhow::Error| format!("{error:#}").contains(ADVICE);
                if result.as_ref().is_err_and(asks) {
                    approve.arg("--allow-pause");
                }
                result.or_else(|error| if is_ready() { Ok(()) } else { Err(error) })
            })?;
        }
        layout.member(next)
    }

    /// Starts a retired member at its old address, on the disk that was backed up while it held the seat.
    pub fn revive(&self, retired: Holder) -> Result<Process> {
        self.layout.retire(retired)?;
        self.spawn(retired)
    }

    /// Whether a revived member gives a certified read of its group within a few seconds.
    pub fn speaks_for_group(&self, retired: Holder) -> bool {
        let (http, group) = (Http::default(), retired.peer / 4);
        let url = format!("{}/v1/handovers?asset=A{group}", self.layout.spare_url(retired));
        persist(10, || http.text(&url, None, 3)).is_ok()
    }

    /// An account's free and escrowed balance, as the command line shows them to a trader who has only the genesis
    /// file and asks the address that it gives for `peer` first.
    pub fn glance(&self, account: Key, peer: usize) -> Result<(u64, u64)> {
        let folder = self.layout.plan.dir.join(format!("stranger{peer}"));
        let _ = fs::remove_dir_all(&folder);
        self.layout.hand_out_genesis(&folder)?;
        let mut balances = Command::new(&self.layout.plan.binary);
        balances.args(["balances", "--json", "--account", &format!("{account:?}")]);
        balances.args([
            "--asset",
            &format!("A{}", peer / 4),
            "--broker",
            &self.layout.seat_name(peer)?,
        ]);
        balances.arg("--key").arg(self.layout.auditor_key());
        balances.arg("--genesis").arg(folder.join("genesis.json"));
        let shown: Value = serde_json::from_slice(&output(&mut balances)?)?;
        let amount = |name| shown[0][name].as_str()?.parse().ok();
        amount("free").zip(amount("escrowed")).with_context(|| format!("{balances:?} gave {shown}"))
    }
}
