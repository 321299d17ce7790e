//! Gathers the steps of appeals that one commit sends to one group (P6).

use harbourline_types::{Appeal, Appeals, Case, MAX_BUNDLED_CASES, Message, PanelStep};
use std::collections::HashMap;

#[derive(Clone, Debug, Default)]
pub(crate) struct Bundles {
    /// In the order in which the steps first came.
    all: Vec<(PanelStep, Vec<Case>)>,
    positions: HashMap<PanelStep, usize>,
}

impl Bundles {
    pub fn add(&mut self, Appeal { case, step }: Appeal) {
        let position = *self.positions.entry(step).or_insert_with_key(|step| {
            self.all.push((step.clone(), Vec::new()));
            self.all.len() - 1
        });
        self.all[position].1.push(case);
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Marks are safe in any order, but a step after a Forget would open its case again (P5).
    pub fn into_messages(mut self) -> Vec<Message> {
        self.all.sort_by_key(|(step, _)| *step == PanelStep::Forget);
        let chunks = self.all.iter().flat_map(|(step, cases)| {
            cases.chunks(MAX_BUNDLED_CASES).map(|cases| (step.clone(), cases))
        });
        let message = |(step, cases): (PanelStep, &[Case])| match cases {
            [case] => Message::Panel(Box::new(Appeal { case: case.clone(), step })),
            _ => Message::Appeals(Box::new(Appeals { step, cases: cases.to_vec() })),
        };
        chunks.map(message).collect()
    }
}
