//! Accounts that are shown to outsiders, or kept from those who may read them.

use crate::forgery::{Forgery, change};
use crate::runs::run;
use harbourline_checker::log::{Asker, Event};

#[test]
fn a_leak_or_a_wrong_refusal_is_caught() {
    let sound = run("--seed 5 --seconds 6 --rate 8 --private --calm");
    let breaks = |edit: &dyn Fn(&mut Event) -> bool| {
        Forgery(sound.clone()).edit_event(edit).breaks("accounts are private")
    };
    for outsider in [Asker::Public, Asker::Stranger, Asker::Revoked] {
        // What a viewer really saw, so this also shows that the clients notice an account in a reply.
        assert!(breaks(&|event| match event {
            Event::Pried { asker: asker @ Asker::Viewer, shown, .. } if !shown.is_empty() => {
                *asker = outsider;
                true
            }
            _ => false,
        }));
    }
    let refused =
        change!(Event::Pried { asker: asker @ Asker::Revoked, .. } => *asker = Asker::Viewer);
    assert!(breaks(&refused));
}
