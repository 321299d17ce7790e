//! The masks under which members give their parts (J3).
//!
//! A lock has a mask for each context, made of one piece for each of its three holders. A holder
//! knows all three, and gives out only the two that are not its own. So the member that lacks the
//! lock learns nothing until two holders have spoken for one context.

use crate::cipher::{self, Secret};
use harbourline_types::{Digest, MaskedParts, Parts, SEATS, Seat, Tag};

type Pieces = [Tag; SEATS - 1];

/// A member, and what it has given.
pub type Given<'a> = (Seat, &'a Parts);

/// Binds the seals' `names` too, so that no pad can ever serve two seals.
pub fn context(place: &Digest, names: &[Digest]) -> Digest {
    let mut context = blake3::Hasher::new();
    [place].into_iter().chain(names).for_each(|digest| _ = context.update(&digest.0));
    Digest(context.finalize().into())
}

/// The key from which all the pieces of the lock with this `secret` come.
pub fn key(secret: &Secret) -> Secret {
    blake3::derive_key("harbourline/5 mask pieces", secret)
}

/// A mask's first `count` tags: its check, and then a pad for each seal.
fn stream(pieces: &Pieces, count: usize) -> Vec<[u8; 16]> {
    let mut mask = blake3::Hasher::new_keyed(b"harbourline/5 mask of seal parts");
    let mut stream = vec![[0; 16]; count];
    mask.update(pieces.map(|piece| piece.0).as_flattened());
    mask.finalize_xof().fill(stream.as_flattened_mut());
    stream
}

/// Puts a mask on `parts`, or takes it off. Gives its check too.
fn apply(pieces: &Pieces, parts: impl ExactSizeIterator<Item = Tag>) -> (Tag, Vec<Tag>) {
    let stream = stream(pieces, 1 + parts.len());
    let xor = |(part, pad): (Tag, &[u8; 16])| Tag(std::array::from_fn(|at| part.0[at] ^ pad[at]));
    (Tag(stream[0]), parts.zip(&stream[1..]).map(xor).collect())
}

/// Where `seat` comes among the seats other than `without`.
fn place(seat: Seat, without: Seat) -> Option<usize> {
    cipher::held_by(without).iter().position(|other| *other == seat)
}

/// What `holder` gives for `lock`, whose [`key`] this is.
pub fn put_on(
    (holder, lock, key): (Seat, Seat, &Secret),
    context: &Digest,
    parts: impl ExactSizeIterator<Item = Tag>,
) -> MaskedParts {
    let mut all = [[0; 16]; SEATS - 1];
    blake3::Hasher::new_keyed(key).update(&context.0).finalize_xof().fill(all.as_flattened_mut());
    let (all, own) = (all.map(Tag), place(holder, lock).expect("a member lacks its own lock"));
    let (check, parts) = apply(&all, parts);
    MaskedParts { pieces: [0, 1].map(|at| all[at + usize::from(at >= own)]), check, parts }
}

/// The pieces of `lock`'s mask and the parts under it, if two of its holders agree on all that
/// both give.
fn join<'a>(lock: Seat, pair: [Given<'a>; 2]) -> Option<(Pieces, &'a MaskedParts)> {
    let [one, other] =
        pair.map(|(by, given)| Some((place(by, lock)?, &given.locks[place(lock, by)?])));
    let (one, other) = (one?, other?);
    let piece = |(own, given): (usize, &MaskedParts), at: usize| {
        (at != own).then(|| given.pieces[at - usize::from(at > own)])
    };
    let [a, b, c] = [0, 1, 2].map(|at| match (piece(one, at), piece(other, at)) {
        (Some(one), Some(other)) => (one == other).then_some(one),
        (one, other) => one.or(other),
    });
    let is_same = one.1.check == other.1.check && one.1.parts == other.1.parts;
    is_same.then_some(([a?, b?, c?], one.1))
}

/// Whether two holders of `lock` bear each other out. One of them is honest, so the check and the
/// masked parts are then true, and only the true pieces fit that check.
pub fn agree(lock: Seat, pair: [Given; 2]) -> bool {
    join(lock, pair).is_some_and(|(pieces, given)| stream(&pieces, 1)[0] == given.check.0)
}

/// The parts for `lock`, if the two [`agree`].
pub fn lift(lock: Seat, pair: [Given; 2]) -> Option<Vec<Tag>> {
    let (pieces, given) = join(lock, pair)?;
    let (check, parts) = apply(&pieces, given.parts.iter().copied());
    (check == given.check).then_some(parts)
}

/// Whatever might be a part for `lock`, to a liar that heeds no rule: each tag as it is given, and
/// under the mask that the pieces of any two members make.
pub fn guesses(lock: Seat, heard: &[Given]) -> Vec<Tag> {
    let of_lock = |(by, given): &Given| {
        let given = &given.locks[place(lock, *by)?];
        let mut pieces = given.pieces.map(Some).to_vec();
        pieces.insert(place(*by, lock)?, None);
        Some((pieces, given.parts.clone()))
    };
    let heard: Vec<_> = heard.iter().filter_map(of_lock).collect();
    let mut guesses = Vec::new();
    for (ours, parts) in &heard {
        guesses.extend(parts);
        for (theirs, _) in &heard {
            if let [Some(a), Some(b), Some(c)] = [0, 1, 2].map(|at| ours[at].or(theirs[at])) {
                guesses.extend(apply(&[a, b, c], parts.iter().copied()).1);
            }
        }
    }
    guesses.sort_unstable_by_key(|tag| tag.0);
    guesses.dedup();
    guesses
}
