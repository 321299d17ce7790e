//! Another group's record, whose own certificate is cut only if somebody needs it. Few are.

use harbourline_types::Extract;
use harbourline_types::merkle::PartialTree;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

/// An extract from which single records can be cut, to show to other groups.
#[derive(Debug)]
pub(crate) struct Uncut {
    extract: Extract,
    tree: OnceLock<Option<PartialTree>>,
}

impl Uncut {
    pub fn new(extract: Extract) -> Arc<Uncut> {
        Arc::new(Uncut { extract, tree: OnceLock::new() })
    }
}

/// Its value is its certificate alone, whatever else the extract held.
#[derive(Clone, Debug)]
pub(crate) struct Kept {
    pub from: Option<Arc<Uncut>>,
    pub index: u32,
}

impl Kept {
    pub fn cut(&self) -> Option<Extract> {
        let Uncut { extract, tree } = self.from.as_deref()?;
        if extract.records.len() == 1 {
            return Some(extract.clone());
        }
        extract.part(tree.get_or_init(|| extract.tree()).as_ref()?, &[self.index])
    }
}

impl PartialEq for Kept {
    fn eq(&self, other: &Kept) -> bool {
        self.cut() == other.cut()
    }
}

impl Eq for Kept {}

impl Hash for Kept {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.cut().hash(hasher);
    }
}

impl Serialize for Kept {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.cut().serialize(to)
    }
}

impl<'de> Deserialize<'de> for Kept {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Kept, D::Error> {
        let cut = Option::<Extract>::deserialize(from)?;
        let index = cut.as_ref().and_then(|it| it.records.first()).map_or(0, |(index, _)| *index);
        Ok(Kept { from: cut.map(Uncut::new), index })
    }
}
