//! A certificate proves its own terms and no others, and needs every part (F5, P3).

use crate::network::Network;
use harbourline_types::{
    Bench, CertificateError, Digest, FillCertificate, GroupId, Message, PanelStep, Record,
    Verifier, fixture,
};

fn certificate(by_panel: bool, bench: Bench) -> (Network, FillCertificate) {
    let mut network = Network::new(12, 0);
    network.set_bench(bench);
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
    // By the panel: Open, Funded, two Granted, Decided, and five Accepted of 8 or eight of 12.
    let (drawn, full) = (Bench::Drawn, Bench::Full);
    for (by_panel, bench, parts) in [(false, full, 2), (true, drawn, 10), (true, full, 13)] {
        let (network, whole) = certificate(by_panel, bench);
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
fn acceptances_count_only_from_the_panel_and_in_one_ballot() {
    [Bench::Drawn, Bench::Full].into_iter().for_each(change_an_acceptance);
}

fn change_an_acceptance(bench: Bench) {
    let (network, whole) = certificate(true, bench);
    // Every group is in the full panel, but none counts twice.
    let other = whole.evidence[1].header.header.group;
    let stranger = if bench == Bench::Drawn { GroupId(0) } else { other };
    let (at, Record::Sent(accepted)) = whole.evidence[0].decoded().next().unwrap() else {
        panic!()
    };
    for (signer, raise, valid) in [(at.group, 0, true), (at.group, 1, false), (stranger, 0, false)]
    {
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
