//! Reading and writing traces.

use harbourline_trace::generate::Generator;
use harbourline_trace::{Error, Reader, Setup, Timed, Writer};
use proptest::prelude::*;

const EXAMPLE: &str = include_str!("../../../examples/one-fill.jsonl");

fn read(bytes: impl AsRef<[u8]>) -> Result<(Setup, Vec<Timed>), Error> {
    let reader = Reader::new(bytes.as_ref())?;
    Ok((reader.setup().clone(), reader.collect::<Result<_, _>>()?))
}

#[test]
fn a_bom_crlf_blank_lines_and_no_final_newline_change_nothing() {
    let saved = format!("\u{feff}{}", EXAMPLE.trim_end().replace('\n', " \r\n\t\r\n"));
    assert_eq!(read(saved).unwrap(), read(EXAMPLE).unwrap());
}

#[test]
fn a_malformed_line_is_named_with_its_cause() {
    let cases = [
        (r#""traders":2"#, r#""traders":1"#, 6, "no trader 1"),
        (r#""symbol":"EUR""#, r#""symbol":"BTC""#, 3, "declared twice"),
        (r#""lot":100000"#, r#""lot":0"#, 4, "above zero"),
        (r#""quote":"EUR""#, r#""quote":"USD""#, 4, "unknown asset \"USD\""),
        (r#""price":6000,"#, "", 7, "`price` is missing"),
        (r#""size":10"#, r#""size":18446744073709551616"#, 7, "expected u64"),
        (r#""size":10"#, r#""size":-1"#, 7, "expected u64"),
        (r#""side":"buy""#, r#""side":"BUY""#, 8, "expected `buy` or `sell`"),
        (r#""id":2"#, r#""id":1"#, 8, "id 1 is used twice"),
        (r#""id":2"#, r#""id":2,"replaces":1"#, 8, "another trader, market or side"),
        (r#""id":2"#, r#""id":2,"replaces":2"#, 8, "2, which is no earlier offer"),
        (r#""offer","id":1"#, r#""offer","id":1,"replaces":2"#, 7, "no earlier offer"),
        (r#""at_us":1000000"#, r#""at_us":4"#, 9, "falls from 500000 to 4"),
        (r#""cancel","id":1}"#, r#""cancel","id":7}"#, 9, "no offer in the trace has id 7"),
        (r#""cancel","id":1}"#, r#""cancel","#, 9, "EOF"),
        (r#""op":"cancel""#, r#""op":"amend""#, 9, "unknown variant `amend`"),
        (r#""op":"cancel""#, r#""op":"fund""#, 9, "before all timed lines"),
        (r#""op":"cancel""#, r#""op":"fault","kind":"lie","peers":[],"for_ms":1"#, 9, "`how`"),
        (r#""op":"cancel""#, r#""op":"fault","kind":"kill","peers":[["EUR",4]]"#, 9, "member 4"),
        (r#"{"op":"network""#, "My trace\n{\"op\":\"network\"", 1, "not a JSON object"),
    ];
    for (good, bad, line, cause) in cases {
        let error = read(EXAMPLE.replace(good, bad)).unwrap_err();
        assert!(error.line == line && error.problem.contains(cause), "{bad} gave {error}");
    }
}

#[test]
fn other_encodings_empty_files_and_endless_lines_are_refused() {
    let utf16 = "\u{feff}".encode_utf16().chain(EXAMPLE.encode_utf16());
    let utf16: Vec<u8> = utf16.flat_map(u16::to_le_bytes).collect();
    assert!(read(utf16).unwrap_err().problem.contains("UTF-8"));
    assert!(read("\n").unwrap_err().problem.contains("empty"));
    assert!(read(vec![b'{'; 2 << 20]).unwrap_err().problem.contains("longer than"));
}

#[test]
fn a_cancel_may_come_before_its_offer() {
    let early = "{\"at_us\":0,\"op\":\"cancel\",\"id\":2}\n{\"at_us\":0,";
    assert_eq!(read(EXAMPLE.replace("{\"at_us\":0,", early)).unwrap().1.len(), 4);
}

#[test]
fn every_kind_of_line_reads_back_as_written() {
    for spec in ["spaced=300", "seconds=3,rate=100,races=cancelled,sweeps=ring,fault=lie"] {
        let mut generator = Generator::new(&spec.parse().unwrap()).unwrap();
        let (lines, setup) = (generator.by_ref().collect::<Vec<_>>(), generator.setup());
        let mut text = Vec::new();
        let mut writer = Writer::new(setup, &mut text).unwrap();
        lines.iter().for_each(|line| writer.write(line).unwrap());
        writer.finish().unwrap();
        assert_eq!(read(text).unwrap(), (setup.clone(), lines));
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn damage_is_blamed_on_a_line_of_the_file(at in 0..EXAMPLE.len(), byte: u8) {
        let mut damaged = EXAMPLE.as_bytes().to_vec();
        damaged[at] = byte;
        let first_damaged = EXAMPLE[..at].matches('\n').count() as u64 + 1;
        if let Err(error) = read(damaged) {
            prop_assert!((first_damaged..=10).contains(&error.line), "{}", error);
        }
    }
}
