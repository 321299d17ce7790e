//! A status is current, or says that it is not known.

use super::*;

const STATUS: &str = "35=H|11=a|55=A0/A1|54=2";

impl Rig {
    #[track_caller]
    fn start_read(&mut self) -> &mut Rig {
        assert_eq!(self.trading.questions.start_reads(), [BASE]);
        self
    }

    fn head(&mut self, head: Head) -> &mut Rig {
        self.trading.take(&mut self.wire, News::Head(BASE, head)).unwrap();
        self
    }
}

#[test]
fn a_status_waits_for_the_changes_that_its_group_had_when_it_was_asked() {
    let (mut rig, sent) = Rig::resting();
    rig.only_ask(STATUS).start_read().head(Ok(7)).wait(1).expect(&[]);
    rig.fill(&sent, 4, 600).wire.change(Change::Cursor(BASE, 7));
    rig.wait(1).expect(&["150=F", "150=I|39=1|14=0.4"]);
}

#[test]
fn a_read_that_began_before_a_question_does_not_answer_it() {
    let (mut rig, _) = Rig::resting();
    rig.only_ask(&format!("{STATUS}|790=1")).start_read().only_ask(&format!("{STATUS}|790=2"));
    assert_eq!(rig.trading.questions.start_reads(), []);
    rig.head(Ok(0)).expect(&["150=I|790=1"]);
    rig.start_read().head(Ok(0)).expect(&["150=I|790=2"]);
}

#[test]
fn a_status_that_cannot_be_learnt_is_said_to_be_unknown() {
    let (mut rig, sent) = Rig::resting();
    let unknown = "58=the order's present status is not known: it is away";
    rig.only_ask(STATUS).start_read().head(Err("it is away".into()));
    rig.expect(&[&format!("35=j|372=H|379=a|380=4|45=2|{unknown}")]);
    rig.only_ask(STATUS).start_read().head(Ok(7)).wait(6).expect(&["35=j|379=a"]);

    rig.fill(&sent, 10, 600).only_ask(STATUS).expect(&["150=F", "150=I|39=2"]);
}

#[test]
fn an_order_that_is_sent_again_gets_no_status_until_that_is_certain() {
    let (mut rig, sent) = Rig::resting();
    rig.only_ask(&with_header(&order("a", 2, "1", 60), "97=Y")).start_read();
    rig.head(Err("it is away".into())).expect(&[]).wait(1).start_read();
    rig.head(Ok(7)).wait(6).expect(&[]).wait(1).start_read();
    rig.fill(&sent, 4, 600).wire.change(Change::Cursor(BASE, 7));
    rig.head(Ok(7)).expect(&["150=F", "150=I|11=a|39=1|14=0.4"]);
}
