//! Opens the data directory as the config says.

use crate::handle::{Handle, Message};
use crate::{Config, space};
use anyhow::Result;
use harbourline_store::{Archive, IsGenuine, Options, Store};
use harbourline_types::io::{DiskReply, Event, Recovered};
use harbourline_types::{
    Genesis, GroupId, PeerId, PublicKey, SignedExport, StoredCommit, Verifier, codec,
};
use std::sync::Arc;

/// Whatever the disk has to say goes to `handle`.
pub fn open(
    config: &Config,
    genesis: &Arc<Genesis>,
    peer: PeerId,
    key: PublicKey,
    handle: &Handle,
) -> Result<(Store, Recovered)> {
    let bytes = |mb: u32| u64::from(mb) << 20;
    let archive = |directory| Archive { directory, local_bytes: bytes(config.history_local_mb) };
    let options = Options {
        key: Some(key),
        history_retention: config.history_retention_mb.map(bytes),
        history_archive: config.history_archive.clone().map(archive),
        reserve: config.disk_reserve_mb.map(bytes),
        is_genuine: is_genuine(genesis.clone(), peer.group()),
        is_busy: true,
        ..Options::new(config.data_dir.clone(), *genesis.id(), peer)
    };
    let (replies, readings) = (handle.clone(), handle.clone());
    let event = |reply| Message::Event(Event::Disk(reply));
    let (store, recovered) = Store::open(&options, move |reply| {
        replies.send(reply.map_or_else(Message::DiskFailed, event))
    })?;
    if recovered.damaged {
        tracing::warn!(
            "the disk may lack something that this peer signed; the group will be asked"
        );
    }
    let report = move |space| readings.send(event(DiskReply::Space(space)));
    space::watch(config.data_dir.clone(), options.reserve, report)?;
    Ok((store, recovered))
}

/// The commits before an upgrade, newest first, if the group has had no checkpoint since.
pub fn ending(store: &Store, recovered: &Recovered) -> impl Iterator<Item = StoredCommit> + use<> {
    let is_of_rows = recovered.checkpoint.as_ref().is_some_and(|it| it.manifest.is_empty());
    let export = recovered.export.as_ref().filter(|_| is_of_rows);
    let last = export
        .and_then(|it| codec::decode::<SignedExport>(it).ok())
        .map_or(0, |it| it.export.height);
    let mut history = store.inspector().lookup();
    (1..=last).rev().map_while(move |height| codec::decode(&history.read(height, 1, 0).pop()?).ok())
}

fn is_genuine(genesis: Arc<Genesis>, group: GroupId) -> IsGenuine {
    Arc::new(move |height, bytes| {
        codec::decode(bytes).is_ok_and(|StoredCommit { header: signed, .. }| {
            (signed.header.group, signed.header.height) == (group, height)
                && Verifier::new(genesis.clone()).all_valid([&signed])
        })
    })
}
