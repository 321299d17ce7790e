//! A drop copy that reads history before or after the session whose orders it names.

use super::*;
use harbourline_types::Reduced;

#[test]
fn a_fill_has_the_name_of_its_time_whichever_session_reads_the_reduction_first() {
    for is_copy_ahead in [false, true] {
        let ((mut rig, order), mut copy) = (Rig::resting(), Rig::new());
        let [change] = rig.ask(&replace("b", "a", "0.5", 60)).sign(BASE);
        let (id, owner, order) = (change.1, rig.wire.state.account, order.1);
        let reduced = Reduced { id, owner, order, size: 5, counted: 0, filled: 0, released: 5 };
        let reduced = Record::Reduced(reduced.into());
        if !is_copy_ahead {
            rig.record(reduced.clone()).expect(&["150=5|11=b"]);
        }
        let names = [Names::of(&rig.restart().wire.state)];
        let name_at = |copy: &Rig, height| {
            let at = RecordRef { group: BASE, height, index: 0 };
            drop_copy::label(&copy.wire.state, &names, order, at).unwrap().1
        };
        assert_eq!(name_at(&copy, 0), "a");
        drop_copy::note_record(&mut copy.wire, &names, &reduced);
        drop_copy::forget_reductions(&mut copy.wire, &names, Millis::MAX);
        assert_eq!(name_at(copy.restart(), 2), "b");
        if is_copy_ahead {
            rig.record(reduced);
        }
        drop_copy::forget_reductions(&mut copy.wire, &names, Millis::MAX);
        assert_eq!((name_at(&copy, 2), copy.wire.state.reductions.len()), ("b".into(), 0));
    }
}
