//! The checker's own verifier agrees with the published vectors, so it rejects what is forged.

use harbourline_checker::certificate::Certificate;
use harbourline_checker::evidence::{Certified, Verifier};
use harbourline_checker::request::Extra;
use harbourline_checker::signing::{action_id, encode};
use harbourline_checker::wire::{Bytes, Extract, Message, Record, Request, Step, Terms};
use serde_json::Value;

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../docs/protocol/vectors.json")).unwrap()
}

fn verifier() -> Verifier {
    Verifier::new(serde_json::from_value(vectors()["genesis"].take()).unwrap())
}

fn encoded(vector: &Value) -> Vec<u8> {
    hex::decode(vector["encoded"].as_str().unwrap()).unwrap()
}

/// Whether a certificate is valid once `edit` has changed its verified records.
fn certifies(vector: &Value, edit: impl Fn(&mut Certified)) -> bool {
    let (terms, extracts): (Terms, Vec<Extract>) = postcard::from_bytes(&encoded(vector)).unwrap();
    let verifier = verifier();
    let mut records: Vec<_> =
        extracts.iter().flat_map(|it| verifier.open(&encode(it)).unwrap()).collect();
    records.iter_mut().for_each(edit);
    let (genesis, network) = (&verifier.genesis, verifier.network);
    Certificate { genesis, network, terms: &terms, evidence: records.iter().collect() }.is_valid()
}

#[test]
fn only_valid_extracts_open() {
    let vectors = vectors();
    assert_eq!(vectors["network"], format!("{:?}", verifier().network));
    // One verifier sees them all, so that what it remembers of a valid one cannot excuse another.
    let (verifier, mut verdicts) = (verifier(), Vec::new());
    for extract in vectors["extracts"].as_array().unwrap() {
        let opened = verifier.open(&encoded(extract));
        assert_eq!(extract["valid"], opened.is_ok(), "{}: {opened:?}", extract["about"]);
        verdicts.push(opened.is_ok());
    }
    assert!(verdicts.contains(&true) && verdicts.contains(&false));
}

#[test]
fn requests_of_each_form_encode_as_they_decode() {
    for vector in vectors()["requests"].as_array().unwrap() {
        let signed: (Request, Bytes<64>) = postcard::from_bytes(&encoded(vector)).unwrap();
        assert_eq!(encode(&signed), encoded(vector));
        assert_eq!(vector["ids"][0], format!("{:?}", action_id(&signed.0)));
    }
}

#[test]
fn the_client_id_of_a_barred_try_decodes() {
    let extra = postcard::from_bytes(&encoded(&vectors()["try_under"]));
    assert_eq!(extra, Ok(Extra::TryUnder("quote-17".into())));
}

#[test]
fn only_valid_certificates_certify() {
    for vector in vectors()["certificates"].as_array().unwrap() {
        assert_eq!(vector["valid"], certifies(vector, |_| {}), "{}", vector["about"]);
    }
}

#[test]
fn a_panels_certificate_needs_the_pledges_for_its_trades() {
    let vectors = vectors();
    let all = vectors["certificates"].as_array().unwrap();
    let vector = all.iter().find(|it| it["about"] == "decided by the panel").unwrap();
    let edits: [fn(&mut Step); 5] = [
        |step| {
            if let Step::Open(_) = step {
                *step = Step::GiveUp
            }
        },
        |step| {
            if let Step::Open(open) = step {
                open.legs.all[0].limit.lots = 0
            }
        },
        |step| {
            if let Step::Open(open) = step {
                open.legs.all[0].claimant.owner.0[0] ^= 1
            }
        },
        |step| {
            if let Step::Granted(trades) = step {
                trades[0].lots += 1
            }
        },
        |step| {
            if let Step::Decided { terms } = step {
                *terms = None
            }
        },
    ];
    for (number, edit) in edits.into_iter().enumerate() {
        let edit = |found: &mut Certified| {
            if let Record::Sent { message: Message::Fill(_, step), .. } = &mut found.record {
                edit(step);
            }
        };
        assert!(!certifies(vector, edit), "edit {number}");
    }
}
