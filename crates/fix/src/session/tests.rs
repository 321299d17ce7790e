//! The session protocol, from the bytes that come to the bytes that go.

use super::*;
use crate::framing::{frame, take_frame};
use crate::message::time_text;
use crate::state::State;
use harbourline_types::{Digest, PublicKey};

const LOGON_1: &str = "35=A|34=1|98=0|108=30";
const ORDER: &str = "11=a|55=X|54=1|60=20270101-00:00:00|40=2";

/// A message with a standard header. Fields of `text` with the same tags take the place of its own.
pub fn frame_of(text: &str) -> Frame {
    let field =
        |text: &str| text.split_once('=').map(|(tag, it)| (tag.parse().unwrap(), it.into()));
    let mut fields: Vec<(u32, String)> = text.split('|').filter_map(field).collect();
    let kind = fields.remove(0).1;
    let header = [(49, "desk".into()), (56, "us".into()), (52, time_text(wall_clock()))];
    let header = header.into_iter().filter(|own| fields.iter().all(|given| given.0 != own.0));
    let header = Message { kind: String::new(), fields: header.collect() };
    let bytes = frame(&Message { kind, fields }, &header);
    take_frame(&mut bytes.as_bytes()).unwrap().unwrap()
}

pub fn connected(state: State, logon: &str) -> Session {
    let mut session = Session::new(Wire::new(state, ("us", "desk")), false);
    session.connect(&frame_of(logon), crate::outlet::open().0);
    session
}

/// Asserts that the messages sent since the last call are valid, and have these fields.
#[track_caller]
pub fn assert_sent(wire: &mut Wire, expected: &[&str]) {
    let bytes: String = wire.unsent.drain(..).map(|run| run.frames.text.clone()).collect();
    let (mut rest, shown) = (bytes.as_bytes(), bytes.replace('\x01', "|").replace("8=FIX", "\n"));
    let sent: Vec<_> = std::iter::from_fn(|| take_frame(&mut rest)).map(Result::unwrap).collect();
    assert_eq!(sent.len(), expected.len(), "{shown}");
    for (frame, expected) in sent.iter().zip(expected) {
        assert_eq!(frame.flaw, None, "{shown}");
        for (tag, value) in expected.split('|').filter_map(|field| field.split_once('=')) {
            let found = frame.message.get(tag.parse().unwrap()).unwrap_or_default();
            assert_eq!(found, value, "tag {tag} of {expected} in {shown}");
        }
    }
}

fn blank() -> State {
    State::new(Digest::ZERO, PublicKey([1; 32]))
}

fn logged_on() -> Session {
    let mut session = connected(blank(), LOGON_1);
    assert_sent(&mut session.wire, &["35=A|34=1|108=30"]);
    session
}

/// Gives the numbers of the requests that reach the application.
#[track_caller]
fn says(session: &mut Session, text: &str, answers: &[&str]) -> Vec<u64> {
    session.receive(frame_of(text));
    let requests: Vec<_> = std::iter::from_fn(|| session.next_request()).collect();
    assert_sent(&mut session.wire, answers);
    requests.iter().map(|request| request.number(MSG_SEQ_NUM).unwrap()).collect()
}

fn seconds_off(seconds: i64) -> String {
    time_text(wall_clock().strict_add_signed(seconds * 1000))
}

#[test]
fn an_order_from_the_wrong_party_or_time_is_rejected_and_ends_the_connection() {
    for (header, reason) in [
        ("49=other".into(), 9),
        ("56=other".into(), 9),
        (format!("52={}", seconds_off(-3600)), 10),
        (format!("52={}", seconds_off(130)), 10),
        (format!("43=Y|122={}", seconds_off(10)), 10),
    ] {
        let (mut session, reject) = (logged_on(), format!("35=3|45=2|373={reason}"));
        let order = format!("35=D|34=2|{header}|{ORDER}");
        assert!(says(&mut session, &order, &[&reject, "35=5"]).is_empty());
        assert_eq!((session.is_connected(), session.wire.state.next_in), (false, 3));
    }
}

#[test]
fn a_flawed_message_is_rejected_with_its_tag_and_uses_its_number() {
    let mut session = logged_on();
    let flaws = [
        ("43=Y|{}", 122, 1),
        ("{}|5001=x", 5001, 0),
        ("11=a|55=X|54=1|40=2", 60, 1),
        ("{}|112=x", 112, 2),
        ("{}|44=", 44, 4),
        ("{}|18=6 ?", 18, 5),
        ("{}|44=1e3", 44, 6),
        ("{}|38=1/2", 38, 6),
        ("{}|126=2027111-0:0:0", 126, 6),
        ("{}|44=1|44=2", 44, 13),
        ("{}|97=Y", 97, 14),
        ("{}|448=x", 448, 14),
        ("{}|453=2|448=x|452=1", 453, 16),
    ];
    for (number, (fields, tag, reason)) in (2..).zip(flaws) {
        let order = format!("35=D|34={number}|{}", fields.replace("{}", ORDER));
        let reject = format!("35=3|45={number}|371={tag}|372=D|373={reason}");
        assert!(says(&mut session, &order, &[&reject]).is_empty());
    }
    let sound = format!("35=D|34=15|{ORDER}|453=2|448=x|802=1|523=s|452=1|448=y|38=02.|44=.5");
    assert_eq!(says(&mut session, &sound, &[]), [15]);
    says(&mut session, "35=0|34=16|115=hub|116=s|55=X", &["35=3|128=hub|129=s|371=55"]);
}

#[test]
fn what_comes_beyond_a_gap_waits_for_its_turn_and_runs_once() {
    let (mut session, copy) = (logged_on(), format!("43=Y|122={}", seconds_off(-1)));
    assert!(says(&mut session, &format!("35=D|34=4|{ORDER}"), &["35=2|7=2|16=0"]).is_empty());
    says(&mut session, "35=1|34=5|112=late", &[]);
    assert_eq!(says(&mut session, &format!("35=D|34=2|{copy}|{ORDER}"), &[]), [2]);
    assert_eq!(says(&mut session, "35=4|34=3|43=Y|123=Y|36=4", &["35=0|112=late"]), [4]);
    assert!(says(&mut session, &format!("35=D|34=4|{copy}|{ORDER}"), &[]).is_empty());
    says(&mut session, &format!("35=D|34=4|43=Y|{ORDER}"), &["35=3|371=122"]);
    let too_low = "35=5|58=MsgSeqNum too low, expecting 6 but received 4";
    assert!(says(&mut session, &format!("35=D|34=4|{ORDER}"), &[too_low]).is_empty());
}

#[test]
fn a_gap_that_stays_open_is_asked_for_again() {
    let (mut session, start) = (logged_on(), Instant::now());
    says(&mut session, "35=0|34=4", &["35=2|7=2"]);
    says(&mut session, "35=0|34=2", &[]);
    for (seconds, sent) in [(1, &[][..]), (10, &[]), (12, &["35=2|7=3"])] {
        session.tick(start + Duration::from_secs(seconds));
        assert_sent(&mut session.wire, sent);
    }
}

#[test]
fn reports_are_sent_again_and_the_rest_is_skipped() {
    let mut session = logged_on();
    says(&mut session, "35=0|34=2|55=X", &["35=3|34=2"]);
    says(&mut session, "35=1|34=3|112=x", &["35=0|34=3"]);
    let again = ["35=4|34=1|36=2|123=Y", "35=3|34=2|43=Y", "35=4|34=3|36=4"];
    says(&mut session, "35=2|34=4|7=1|16=0", &again);
    says(&mut session, "35=2|34=5|7=3|16=2", &["35=3|371=16|373=5"]);
    says(&mut session, "35=4|34=0|36=2", &["35=3|373=5"]);
    says(&mut session, "35=A|34=1|98=0|108=30|141=Y", &["35=A|34=1|141=Y"]);
    says(&mut session, "35=5|34=2", &["35=5|34=2"]);
}

#[test]
fn silence_is_tested_and_then_ends_the_connection() {
    let (mut session, start) = (logged_on(), Instant::now());
    for (seconds, sent) in [(29, &[][..]), (31, &["35=0"]), (900, &["35=1"]), (929, &[])] {
        session.tick(start + Duration::from_secs(seconds));
        assert_sent(&mut session.wire, sent);
        assert!(session.is_connected());
    }
    session.tick(start + Duration::from_secs(930));
    assert!(!session.is_connected());
}

#[test]
fn a_logon_that_cannot_be_honoured_is_told_why() {
    for (fields, tag) in [("98=1|108=30", 98), ("98=0|108=-1", 108), ("98=0|108=3601", 108)] {
        let mut session = connected(blank(), &format!("35=A|34=1|{fields}"));
        let why = Defect::OutOfRange.at(tag);
        assert_sent(&mut session.wire, &[&format!("35=5|58=The Logon is refused. {why}")]);
        assert!(!session.is_connected());
    }
}

#[test]
fn a_logon_for_a_test_or_for_what_cannot_be_sent_is_refused_with_its_tag() {
    for (field, tag) in [("464=Y", 464), ("789=2", 789), ("383=100", 383)] {
        let mut session = connected(blank(), &format!("{LOGON_1}|{field}"));
        let why = Defect::OutOfRange.at(tag);
        assert_sent(&mut session.wire, &[&format!("35=5|58=The Logon is refused. {why}")]);
    }
    let session = connected(blank(), &format!("{LOGON_1}|464=N|789=1|383=4096"));
    let of = |bytes| Message::new(HEARTBEAT).with(TEXT, "x".repeat(bytes));
    assert!(
        session.is_connected() && session.wire.fits(&of(3000)) && !session.wire.fits(&of(4096))
    );
}

#[test]
fn a_logon_that_names_the_next_number_gets_what_it_missed() {
    let mut session = logged_on();
    says(&mut session, "35=0|34=2|55=X", &["35=3|34=2"]);
    let mut session = connected(session.wire.state, "35=A|34=3|98=0|108=30|789=2");
    assert_sent(&mut session.wire, &["35=A|34=3", "35=3|34=2|43=Y", "35=4|34=3|36=4"]);
}

fn unsent_bytes(wire: &Wire) -> usize {
    wire.unsent.iter().map(|run| run.frames.text.len()).sum()
}

/// The Text of each message that the client reads, until nothing more comes.
fn read_all(wire: &mut Wire) -> Vec<String> {
    let mut texts = Vec::new();
    while !wire.unsent.is_empty() {
        assert!(unsent_bytes(wire) < 300 << 10);
        let bytes: String = wire.unsent.drain(..).map(|run| run.frames.text.clone()).collect();
        let fields = bytes.split('\x01').filter_map(|field| field.strip_prefix("58="));
        texts.extend(fields.map(String::from));
        wire.catch_up();
    }
    texts
}

fn with_held(reports: usize) -> State {
    let mut state = blank();
    (0..reports).for_each(|n| state.apply(Change::Held(Message::new(REJECT).with(TEXT, n))));
    state
}

#[test]
fn a_reset_gives_up_no_report_that_was_still_waiting_for_the_client_to_read() {
    let mut first = connected(with_held(20_000), LOGON_1);
    first.wire.report(Message::new(REJECT).with(TEXT, 20_000));
    let sent = first.wire.state.kept.len();
    assert!(unsent_bytes(&first.wire) < 300 << 10);
    let mut second = connected(first.wire.state, &format!("{LOGON_1}|141=Y"));
    assert!(read_all(&mut second.wire).into_iter().eq((sent..=20_000).map(|n| n.to_string())));
}

#[test]
fn a_resend_is_made_as_the_client_reads_however_often_it_is_asked_for() {
    let mut session = connected(with_held(20_000), LOGON_1);
    read_all(&mut session.wire);
    for number in 2..100 {
        session.receive(frame_of(&format!("35=2|34={number}|7=2|16=0")));
    }
    let texts = read_all(&mut session.wire);
    assert!(texts.len() < 30_000 && texts.ends_with(&["19998".into(), "19999".into()]));
}

#[test]
fn a_client_that_reads_nothing_or_leaves_a_gap_costs_a_bounded_number_of_bytes() {
    let (mut session, long) = (logged_on(), "x".repeat(60_000));
    for number in 3..200 {
        session.receive(frame_of(&format!("35=1|34={number}|112={long}")));
    }
    assert!(session.queue.len() < 80);
    let mut session = logged_on();
    for number in 2..700 {
        session.receive(frame_of(&format!("35=1|34={number}|112={long}")));
        assert!(session.next_request().is_none());
    }
    assert!(!session.is_connected() && unsent_bytes(&session.wire) < 33 << 20);
}

#[test]
fn no_report_repeats_a_long_field() {
    let (mut session, long) = (logged_on(), "x".repeat(20_000));
    let request = frame_of(&format!("35=H|34=2|115={long}|11={long}|55=X|54=1")).message;
    session.wire.reject(&request, crate::terms::check_lengths(&request).unwrap_err());
    assert!(unsent_bytes(&session.wire) < 300);
    assert_sent(&mut session.wire, &["35=3|371=11|373=5"]);
    assert_eq!(
        crate::terms::check_lengths(&frame_of(&format!("35=D|34=2|{ORDER}|58={long}")).message),
        Ok(())
    );
}

const FILL: &str = "35=8|37=o|17=e|150=F|39=1|55=X|54=1|151=1|14=1|6=1";

fn report(session: &mut Session, exec_id: &str) {
    let mut fill = frame_of(FILL).message.but_with(EXEC_ID, exec_id);
    fill.fields
        .retain(|(tag, _)| ![MSG_TYPE, SENDER_COMP_ID, TARGET_COMP_ID, SENDING_TIME].contains(tag));
    session.wire.report(fill);
    assert_sent(&mut session.wire, &[&format!("17={exec_id}|97=")]);
}

/// Lets time pass until the client is asked how far it has read, and gives the TestReqID.
fn question(session: &mut Session) -> String {
    [0, 3].into_iter().for_each(|it| session.tick(Instant::now() + Duration::from_secs(it)));
    let reading::Reading::Asked(_, id) = &session.reading else { panic!("it was not asked") };
    assert_sent(&mut session.wire, &[&format!("35=1|112={id}")]);
    id.clone()
}

#[test]
fn a_reset_sends_again_the_reports_that_the_client_has_not_shown_it_has_read() {
    let mut session = logged_on();
    report(&mut session, "read");
    let id = question(&mut session);
    report(&mut session, "unread");
    says(&mut session, &format!("35=0|34=2|112={id}"), &[]);
    question(&mut session);
    says(&mut session, &format!("35=0|34=3|112={id}"), &[]);
    says(&mut session, "35=0|34=4|55=X", &["35=3"]);
    session.disconnect();
    session.wire.report(Message::new(REJECT).with(REF_SEQ_NUM, 1).with(TEXT, "held"));
    for later in [&["58=held"][..], &[]] {
        session = connected(session.wire.state, &format!("{LOGON_1}|141=Y"));
        let again = [&["35=A|34=1", "34=2|17=unread|97=Y"], later].concat();
        assert_sent(&mut session.wire, &again);
    }

    let session = connected(session.wire.state, "35=A|34=2|98=0|108=30|789=3");
    let mut session = connected(session.wire.state, &format!("{LOGON_1}|141=Y"));
    assert_sent(&mut session.wire, &["35=A"]);
}

#[test]
fn a_question_that_a_gap_has_swallowed_is_asked_again() {
    let mut session = logged_on();
    report(&mut session, "a");
    let first = question(&mut session);
    says(&mut session, "35=2|34=2|7=3|16=0", &["35=4|34=3|36=4"]);
    assert_ne!(question(&mut session), first);
}
