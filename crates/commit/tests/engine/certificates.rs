//! A certificate proves its own terms and no others, and needs every part (F5, P3).

use crate::network::Network;
use harbourline_types::{
    CertificateError, Digest, FillCertificate, Message, PanelStep, Record, Verifier, fixture,
};

fn certificate(by_panel: bool) -> (Network, FillCertificate) {
    let mut network = Network::new(12, 0);
    network.sweep(&[(0, 1), (1, 0)]);
    network.run(if by_panel { 50 } else { 1_000 });
    network.cut_off(1);
    network.run(5_000);
    let filled = network.ledgers[0].stories.values().next().unwrap().certified.clone().unwrap();
    let certificate = network.certificate(&filled);
    (network, certificate)
}

fn verify(network: &Network, certificate: &FillCertificate) -> Result<(), CertificateError> {
    certificate.verify(&mut Verifier::new(network.genesis.clone()))
}

#[test]
fn every_part_is_needed() {
    // By the panel: Open, Funded, two Granted, Decided, and eight Accepted of 12.
    for (by_panel, parts) in [(false, 2), (true, 13)] {
        let (network, whole) = certificate(by_panel);
        assert_eq!((verify(&network, &whole), whole.evidence.len()), (Ok(()), parts));
        for part in 0..parts {
            let mut short = whole.clone();
            short.evidence[part] = whole.evidence[(part + 1) % parts].clone();
            assert_eq!(verify(&network, &short), Err(CertificateError::Unproven));
        }
        let mut other = whole.clone();
        other.terms.trades[0].lots -= 1;
        assert_eq!(verify(&network, &other), Err(CertificateError::Unproven));
    }
}

#[test]
fn acceptances_count_once_for_each_group_and_only_for_one_mark() {
    let (network, whole) = certificate(true);
    let twice = whole.evidence[1].header.header.group;
    let (at, Record::Sent(accepted)) = whole.evidence[0].decoded().next().unwrap() else {
        panic!()
    };
    for (signer, raise, valid) in [(at.group, 0, true), (at.group, 1, false), (twice, 0, false)] {
        let mut envelope = accepted.clone();
        let Message::Panel(appeal) = &mut envelope.message else { panic!() };
        let PanelStep::Accepted(ballot, _) = &mut appeal.step else { panic!() };
        ballot.number += raise;
        let commit = fixture::certify(
            &network.genesis,
            (signer, 1, 0),
            Digest::ZERO,
            &[Record::Sent(envelope)],
        );
        let mut changed = whole.clone();
        changed.evidence[0] = commit.extract(&[0]);
        assert_eq!(verify(&network, &changed).is_ok(), valid);
    }
}
