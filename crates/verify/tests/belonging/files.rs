//! A file is known by what it holds, and a fault in it is named in the terms of its kind.

use crate::corpus::CORPUS;
use base64::prelude::{BASE64_STANDARD, Engine};
use harbourline_types::{FillStage, Filled, Record, codec};
use harbourline_verify::proof::{Kind, Question, SavedProof};
use harbourline_verify::{CheckedFile, Evidence, Form, SavedCertificate};

fn read(bytes: &[u8]) -> Result<Form, String> {
    let (form, text) = Form::of(bytes).map_err(|error| error.to_string())?;
    CheckedFile::read(&CORPUS.genesis, form, text).map(|_| form).map_err(|error| error.to_string())
}

#[test]
fn a_file_reads_as_people_save_it_or_its_fault_is_named() {
    let (genesis, answer) = (&CORPUS.genesis, &CORPUS.case("ioc").answer);
    let mut history = Evidence::default();
    CORPUS.history.iter().for_each(|commit| history.add(CORPUS.proven(commit)));
    let question = Question { kind: Kind::Limit, order: answer.id, claimant: None };
    for (form, text) in [
        (Form::Certificate, SavedCertificate::of(genesis, answer).to_json()),
        (Form::Proof, SavedProof::of(genesis, question, &history).unwrap().to_json()),
    ] {
        let from_windows = format!("\u{feff}\r\n{}", text.replace('\n', "\r\n"));
        assert_eq!(read(from_windows.as_bytes()), Ok(form));
        let with = |field: &str| text.replacen('{', &format!("{{\"{field}\": [],"), 1).into_bytes();
        let foreign = if form == Form::Proof { "fills" } else { "order" };
        let kind = format!("it is not {form}, or has been edited");
        for (bytes, message) in [
            (with("note"), format!("{kind}: unknown field `note`")),
            (with("evidence"), format!("{kind}: unknown field `evidence`")),
            (with(foreign), format!("{kind}: unknown field `{foreign}`")),
            (with("records"), format!("{kind}: duplicate field `records`")),
            (text.replace("network", "Network").into(), format!("{kind}: unknown field `Network`")),
            (
                format!("// mine\n{text}").into(),
                "its JSON is damaged: expected value at line 1".into(),
            ),
            (b"\r\n".into(), "it is empty".into()),
            (text[..text.len() / 2].into(), "its JSON is damaged: EOF".to_owned()),
            (text.encode_utf16().flat_map(u16::to_le_bytes).collect(), "it is not UTF-8".into()),
        ] {
            let error = read(&bytes).unwrap_err();
            assert!(error.starts_with(&message), "{error}");
        }
    }
}

#[test]
fn a_served_fill_with_only_one_pairs_part_is_refused() {
    let answer = &CORPUS.case("sweep").answer;
    let (at, terms) = (answer.at, answer.fills[0].terms.clone());
    let part = Filled::new(terms, Vec::new(), FillStage::PairSettled, 0);
    let evidence = [BASE64_STANDARD.encode(codec::encode(&CORPUS.said(at, Record::Filled(part))))];
    let served =
        serde_json::json!({ "at": at.to_string(), "evidence": evidence, "fill": "", "trades": [] });
    let error = read(served.to_string().as_bytes()).unwrap_err();
    assert!(error.contains("only one pair's part") && error.contains(&at.to_string()), "{error}");
}
