//! Members that give less of history than was asked for.

use crate::*;
use harbourline_fuzz::Wire;
use harbourline_peer::wire::{PeerMessage, decode_frame};
use harbourline_types::{BrokerMessage, ClientMessage, Fetch, Select, codec, fixture::trader_key};

/// Has `liar` take every fetch for one of its commit's last public record.
fn mislead(net: &mut Net, liar: PeerId) {
    net.tap = Box::new(move |wire, frame| {
        if !matches!(wire, Wire::Peers { to, .. } if to == liar) {
            return vec![frame];
        }
        let change = |mut message| {
            if let PeerMessage::Fetch { fetch, .. } = &mut message {
                fetch.select = Select::Public { claims_on: None };
            }
            codec::encode(&message)
        };
        vec![decode_frame(&frame).unwrap().into_iter().flat_map(change).collect()]
    });
}

#[test]
fn a_broker_turns_from_a_member_that_sends_another_part_of_the_commit() {
    for liar in (0..4).map(PeerId) {
        let mut net = network();
        let (answer, _) = act(&mut net, 0, order(limit(0, Side::Sell, 10, 1), TimeInForce::Gtc));
        net.run(300);
        mislead(&mut net, liar);
        let select = Select::Account { account: trader_key(0).public(), commits: 4 };
        let fetch = Fetch { group: BASE, height: answer.at.height, select };
        let session = net.connect(BROKER);
        net.say(BROKER, session, &[ClientMessage::Fetch { token: 1, fetch }]);
        net.run(300);
        let fetched = net.heard[&session].iter().find_map(|message| match message {
            BrokerMessage::Fetched { extracts, .. } => extracts.first(),
            _ => None,
        });
        assert!(fetched.unwrap().decoded().any(|(at, _)| at == answer.at), "{liar}");
    }
}

/// Once a signer of a saved file is replaced, a stranger needs this word to believe it.
#[test]
fn members_vouch_for_a_commit_that_they_have_pruned() {
    let mut net = network();
    let (answer, _) = act(&mut net, 0, order(limit(0, Side::Sell, 10, 1), TimeInForce::Gtc));
    let question = Query::Header(answer.at.height);
    net.run(300);
    let vouched = read(&mut net, BASE, question.clone());
    assert!(matches!(vouched, Reading::Header(Some(_))));
    net.run(300);
    net.disks[..4].iter_mut().for_each(|disk| disk.trim_history(1));
    assert!(read(&mut net, BASE, question) == vouched, "nobody vouches for a pruned commit");
}
