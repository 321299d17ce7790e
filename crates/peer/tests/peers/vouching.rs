//! A group does not say that it cannot vouch for a header which it is about to have again (T4).

use super::*;
use harbourline_types::io::{DiskReply, Event};

/// Also gives the group's word on the commit at height 7, from before all had pruned that.
fn pruned() -> (Net, Reading) {
    let mut net = network();
    (0..20).for_each(|_| _ = rest(&mut net, 0, Side::Sell, 10, 1));
    net.run(1_000);
    let truth = read(&mut net, BASE, Query::Header(7));
    for (peer, number) in (0..4).map(PeerId).zip(0..) {
        let disk = &mut net.disks[number];
        disk.trim_history(disk.history.keys().next_back().unwrap() + 1 - 10);
        net.tell(peer, Event::Disk(DiskReply::HistoryTrimmed { first: 10 }));
    }
    net.run(100);
    (net, truth)
}

fn lose_header(net: &mut Net, members: u16) {
    for peer in (0..members).map(PeerId) {
        net.disks[peer.index()].chronicle.retain(|height, _| *height > 7);
        net.tell(peer, Event::Disk(DiskReply::Chronicle(DiskReply::HistoryLost.into())));
    }
}

#[test]
fn members_vouch_however_long_their_chronicles_take_to_mend() {
    let (mut net, truth) = pruned();
    net.silent.insert(PeerId(3));
    lose_header(&mut net, 3);
    let ticket = net.client.read(net.now(), BASE, Query::Header(7), Options::default());
    net.run(2_500);
    net.silent.clear();
    let Some(Ok(Reply::Reading(word, _))) = net.reply(ticket.unwrap()) else { panic!() };
    assert!(word == truth && truth != Reading::Header(None), "{word:?}");
}

#[test]
#[should_panic(expected = "nobody has the header")]
fn known_issue_a_commit_that_all_pruned_before_chronicles_has_no_voucher() {
    let (mut net, truth) = pruned();
    lose_header(&mut net, 4);
    assert_eq!(read(&mut net, BASE, Query::Header(7)), truth, "nobody has the header");
}
