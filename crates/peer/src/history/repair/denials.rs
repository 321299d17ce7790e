//! What a member has said that it lacks (K5). Nothing else shows that: not silence, nor an answer that is
//! of no use.

use harbourline_types::Height;
use std::collections::BTreeMap;
use std::ops::Range;

/// Each stretch's end, by its start. No two touch.
#[derive(Default)]
pub struct Denials(BTreeMap<Height, Height>);

impl Denials {
    pub fn add(&mut self, Range { start, end }: Range<Height>) {
        let start = self.reaching(start).map_or(start, |stretch| stretch.start);
        let joined = self.0.extract_if(start..=end, |_, _| true);
        let end = joined.map(|(_, end)| end).fold(end, Height::max);
        self.0.insert(start, end);
    }

    pub fn join(&mut self, others: Denials) {
        others.0.into_iter().for_each(|(start, end)| self.add(start..end));
    }

    /// The member has `height` after all.
    pub fn retract(&mut self, height: Height) {
        if let Some(stretch) = self.reaching(height).filter(|it| it.contains(&height)) {
            self.0.remove(&stretch.start);
        }
    }

    pub fn cover(&self, gap: &Range<Height>) -> bool {
        self.reaching(gap.start).is_some_and(|stretch| gap.end <= stretch.end)
    }

    /// Forgets all that does not cover one of `gaps`.
    pub fn keep(&mut self, gaps: &[Range<Height>]) {
        self.0 =
            gaps.iter().filter(|gap| self.cover(gap)).map(|gap| (gap.start, gap.end)).collect();
    }

    fn reaching(&self, height: Height) -> Option<Range<Height>> {
        let (start, end) = self.0.range(..=height).next_back()?;
        (height <= *end).then_some(*start..*end)
    }
}

#[test]
fn denials_that_touch_cover_a_gap_together() {
    let mut denials = Denials::default();
    [20..30, 1..10].into_iter().for_each(|heights| denials.add(heights));
    assert!(denials.cover(&(2..10)) && !denials.cover(&(5..25)) && !denials.cover(&(10..11)));
    denials.add(10..20);
    denials.retract(30);
    assert!(denials.cover(&(1..30)) && !denials.cover(&(1..31)));
    denials.keep(&[3..5, 7..9, 29..31]);
    denials.retract(8);
    assert_eq!([3..5, 7..8, 29..30].map(|gap| denials.cover(&gap)), [true, false, false]);
}
