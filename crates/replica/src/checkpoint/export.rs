//! The last format's export, as this format's first checkpoint (V3).

use harbourline_types::{Digest, Export, Rules, SignedExport};

use super::manifest::{Manifest, Offer};
use crate::order::Position;

impl Manifest {
    /// What its members signed in its place, if it is the one that follows from an export.
    pub(super) fn as_export(&self) -> Option<Export> {
        let Manifest { group, position, chunks } = self;
        let export = (self.number() == Export::checkpoint_for(Rules::NEWEST)).then(|| Export {
            group: *group,
            rules: Rules::NEWEST,
            lineage: position.lineage.clone(),
            height: position.height,
            previous: position.previous,
            time: position.time.now(),
            rows: Export::digest_of(chunks),
            mark: Export::WHOLE.into(),
        });
        export.filter(|export| Position::after(export) == *position)
    }
}

impl Offer {
    /// `None` unless `signed` names these chunks.
    pub fn of_export(signed: SignedExport, chunks: Vec<Digest>) -> Option<Offer> {
        let SignedExport { export, signatures: [first, second, _] } = signed;
        let manifest = Manifest { group: export.group, position: Position::after(&export), chunks };
        (manifest.as_export() == Some(export))
            .then_some(Offer { manifest, signatures: [first, second] })
    }
}
